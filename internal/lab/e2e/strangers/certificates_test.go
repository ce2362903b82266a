package strangers

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

// unfinished leaves out the end of a long flight: the proof that the caller has the certificate's key.
type unfinished struct{ net.Conn }

func (c unfinished) Write(p []byte) (int, error) {
	if len(p) < 20_000 {
		return c.Conn.Write(p)
	}
	_, err := c.Conn.Write(p[:len(p)-100])
	return len(p), err
}

// showCertificates needs no secret. It shows the peer port the node's own certificate, which every handshake
// gives away, followed by one with 15,000 empty URIs. Each of those is 2 bytes, and over 150 once parsed.
func showCertificates(ctx context.Context, t *testing.T, n *lab.Node, connections int) {
	probe, err := tls.Dial("tcp", n.Addr, &tls.Config{InsecureSkipVerify: true})
	e2e.NoError(t, err)
	public := probe.ConnectionState().PeerCertificates[0].Raw
	probe.Close()

	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	e2e.NoError(t, err)
	names, err := asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Repeat([]byte{0x86, 0}, 15_000)})
	e2e.NoError(t, err)
	template := &x509.Certificate{ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: names}}}
	bloated, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	e2e.NoError(t, err)
	config := &tls.Config{
		InsecureSkipVerify: true, DynamicRecordSizingDisabled: true, CurvePreferences: []tls.CurveID{tls.X25519},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &tls.Certificate{Certificate: [][]byte{public, bloated}, PrivateKey: key}, nil
		},
	}
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 66)}}
	var all sync.WaitGroup
	for range connections {
		all.Go(func() {
			for pause.For(ctx, 10*time.Millisecond) {
				if conn, err := dialer.DialContext(ctx, "tcp", n.Peer); err == nil {
					stop := context.AfterFunc(ctx, func() { conn.Close() })
					io.Copy(io.Discard, tls.Client(unfinished{conn}, config))
					stop()
					conn.Close()
				}
			}
		})
	}
	all.Wait()
}

// Strangers are to get about 96 MiB. The collector is made eager, so that what is resident is what is held.
func TestStrangersPassTheirAllowanceOfMemory(t *testing.T) {
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 1, Groups: 2, Secure: true, Prepare: func(n *lab.Node) { n.Env = []string{"GOGC=25"} }})
	n := c.Nodes[0]
	before := n.PeakMemoryBytes()
	ctx, stop := context.WithTimeout(t.Context(), 15*time.Second)
	defer stop()
	showCertificates(ctx, t, n, 115)
	if taken := (n.PeakMemoryBytes() - before) >> 20; taken > 96*3/2 {
		t.Errorf("strangers took %d MiB", taken)
	}
}
