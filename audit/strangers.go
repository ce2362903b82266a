package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// strangerCases have no password.
func strangerCases() []trial {
	return []trial{
		{"B31 strangers show bloated certificates", quiet("tls", 1, 2, (*attack).bloatedCertificates)},
		{"B32 four addresses knock at a busy node", quiet("tls", 1, 2, (*attack).knockAtClients)},
		{"B32 eight addresses knock between two of three", quiet("tls", 3, 3, (*attack).knockAtPeers)},
	}
}

// unfinished leaves out the end of a long flight, which would prove that the caller has the certificate's key.
type unfinished struct{ net.Conn }

func (c unfinished) Write(p []byte) (int, error) {
	if len(p) < 20_000 {
		return c.Conn.Write(p)
	}
	_, err := c.Conn.Write(p[:len(p)-100])
	return len(p), err
}

// bloatedCertificates shows a node its own certificate, and then one with 15,000 names. Strangers are allowed about 96 MiB.
func (a *attack) bloatedCertificates(n []*node) {
	kill(n...)
	n[0].wrapper = []string{"env", "GOGC=25"} // so what is resident is what is held
	start(n...)
	w := a.leader("k")
	own := w.Conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Raw
	w.Close()
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	names := must(asn1.Marshal(asn1.RawValue{Tag: asn1.TagSequence, IsCompound: true, Bytes: bytes.Repeat([]byte{0x86, 0}, 15_000)}))
	template := &x509.Certificate{ExtraExtensions: []pkix.Extension{{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: names}}}
	chain := &tls.Certificate{Certificate: [][]byte{own, must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}, PrivateKey: key}
	config := &tls.Config{InsecureSkipVerify: true, DynamicRecordSizingDisabled: true, CurvePreferences: []tls.CurveID{tls.X25519},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return chain, nil }}
	before, dialer := n[0].peakBytes(), net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 66)}}
	crowd(115, 15*time.Second, func() {
		if conn, err := dialer.Dial("tcp", n[0].flag("--peer")); err == nil {
			_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
			_, _ = io.Copy(io.Discard, tls.Client(unfinished{conn}, config))
			conn.Close()
			bounded.faults.Add(1)
		}
		time.Sleep(10 * time.Millisecond)
	})
	taken := (n[0].peakBytes() - before) >> 20
	bounded.expect(taken <= 96*3/2, "%s: they took %d MiB", a.doing, taken)
}

// knock connects and resets for a time, from each of so many addresses for half a second in turn. It returns once that has built up.
func knock(target string, addresses int64, length time.Duration) {
	to := netip.MustParseAddrPort(target)
	go crowd(3, length, func() {
		socket := must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
		defer unix.Close(socket)
		check(unix.SetsockoptInt(socket, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1))
		check(unix.SetsockoptLinger(socket, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
		check(unix.Bind(socket, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 66 + byte(time.Now().UnixMilli()/500%addresses)}}))
		_ = unix.Connect(socket, &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())})
	})
	bounded.faults.Add(addresses)
	time.Sleep(3 * time.Second)
}

// knockAtClients requires that three logins in four, from another address, take under 3 s.
func (a *attack) knockAtClients(n []*node) {
	defer starve(n[0])()
	knock(n[0].addr, 4, 14*time.Second)
	var logins sync.WaitGroup
	late := make(chan error, 30)
	for range cap(late) {
		logins.Go(func() {
			bounded.ops.Add(1)
			from := time.Now()
			w, err := a.dial(n[0], 3*time.Second)
			if err == nil {
				w.Close()
			}
			if err != nil || time.Since(from) > 3*time.Second {
				late <- err
			}
		})
		time.Sleep(230 * time.Millisecond)
	}
	logins.Wait()
	bounded.expect(len(late) <= cap(late)/4, "%s: %d logins of %d were late", a.doing, len(late), cap(late))
}

func (a *attack) knockAtPeers(n []*node) {
	kill(n[1:]...)
	defer starve(n[0])()
	knock(n[0].flag("--peer"), 8, 20*time.Second)
	start(n[1])
	a.reached(n[:2])
}
