package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// A bubble's clock says 2000, as a machine's may after its battery has died.
func TestANodeWithAWrongClockLoadsItsCredentials(t *testing.T) {
	set, before := newSet(t)
	_, foreign := newSet(t)
	must(t, set.Renew())
	for _, clock := range []time.Time{{}, time.Now().Add(-48 * time.Hour), time.Now().AddDate(3, 0, 0), time.Now().AddDate(100, 0, 0)} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(clock))
			after, err := OpenNode(set.NodeDir())
			must(t, err)
			must(t, errors.Join(meet(before, after), meet(after, before)))
			if meet(foreign, after) == nil || meet(after, foreign) == nil {
				t.Errorf("in %d, another cluster's node is a peer", time.Now().Year())
			}
		})
	}
}

// meet is a handshake that a bubble can wait for.
func meet(caller, called *Node) error {
	near, far := net.Pipe()
	defer near.Close()
	defer far.Close()
	limit := time.Now().Add(time.Second) // an alert may have no reader
	near.SetDeadline(limit)
	far.SetDeadline(limit)
	result := make(chan error)
	go func() { result <- tls.Client(near, caller.current.Load().toPeers).Handshake() }()
	return errors.Join(tls.Server(far, called.current.Load().forPeers).Handshake(), <-result)
}

func TestAnExpiredCertificateReplacesNoNewerOne(t *testing.T) {
	set, n := newSet(t)
	authority, err := tls.LoadX509KeyPair(filepath.Join(string(set), authorityFile), filepath.Join(string(set), authorityKeyFile))
	must(t, err)
	certificate, key, err := issue(&x509.Certificate{DNSNames: []string{peerName}, NotAfter: time.Now().Add(-time.Hour)}, &authority)
	must(t, errors.Join(err, write(set.NodeDir(), identityFile, append(certificate, key...))))
	if changed, err := n.reload(); changed || err == nil {
		t.Errorf("it was taken up: %v, %v", changed, err)
	}
}
