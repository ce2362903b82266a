package security

import (
	"context"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newSet(t *testing.T) (Set, *Node) {
	s := Set(filepath.Join(t.TempDir(), "credentials"))
	must(t, s.Create("*.db.example.com", "10.0.0.7"))
	n, err := OpenNode(s.NodeDir())
	must(t, err)
	return s, n
}

// shake returns what each side made of a handshake.
func shake(t *testing.T, server func(net.Conn) (net.Conn, error), client func(net.Conn) net.Conn) (serverErr, clientErr error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	raw, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer raw.Close()
	accepted, err := listener.Accept()
	must(t, err)
	defer accepted.Close()
	type shaker interface{ HandshakeContext(context.Context) error }
	result := make(chan error)
	go func() { result <- client(raw).(shaker).HandshakeContext(t.Context()) }()
	_, err = server(accepted)
	return err, <-result
}

func serving(config *tls.Config) func(net.Conn) (net.Conn, error) {
	return (&Port{config: func() *tls.Config { return config }}).Secure
}

func as(config *tls.Config) func(net.Conn) net.Conn {
	return func(c net.Conn) net.Conn { return tls.Client(c, config) }
}

func TestOnlyNodesArePeers(t *testing.T) {
	s, ours := newSet(t)
	_, foreign := newSet(t)
	must(t, errors.Join(shake(t, ours.PeerPort().Secure, ours.ToPeer)))

	authority, err := tls.LoadX509KeyPair(filepath.Join(string(s), authorityFile), filepath.Join(string(s), authorityKeyFile))
	must(t, err)
	signed := func(name string, expires time.Duration) *tls.Certificate {
		certificate, key, err := issue(&x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(expires)}, &authority)
		must(t, err)
		pair, err := tls.X509KeyPair(certificate, key)
		must(t, err)
		return &pair
	}
	for name, certificate := range map[string]*tls.Certificate{
		"no certificate":        {},
		"another cluster's":     &foreign.current.Load().toPeers.Certificates[0],
		"ours, but not a node":  signed("laptop.example.com", time.Hour),
		"ours, for a wildcard":  signed("*.tappet.invalid", time.Hour),
		"a node's, but expired": signed(peerName, -time.Hour),
	} {
		err, _ := shake(t, ours.PeerPort().Secure, as(&tls.Config{InsecureSkipVerify: true,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }}))
		if err == nil {
			t.Errorf("%s was let in", name)
		}
		if _, err = shake(t, serving(&tls.Config{Certificates: []tls.Certificate{*certificate}}), ours.ToPeer); err == nil {
			t.Errorf("%s was taken for a peer", name)
		}
	}
	if verify([]*x509.Certificate{signed("*.tappet.invalid", time.Hour).Leaf}, ours.current.Load().toPeers.RootCAs, time.Now()) == nil {
		t.Error("a node would start with a certificate that its peers refuse")
	}
}

func TestAChainIsFollowedOnlyFromTheAuthority(t *testing.T) {
	// chain returns a node's certificate, so many intermediates, and their root.
	chain := func(intermediates int) (chain []*x509.Certificate) {
		var parent *tls.Certificate
		for i := range intermediates + 2 {
			template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
			if template.Subject.CommonName = "alike"; i > intermediates {
				template.DNSNames = []string{peerName}
			}
			certificate, key, err := issue(template, parent)
			must(t, err)
			pair, err := tls.X509KeyPair(certificate, key)
			must(t, err)
			parent, chain = &pair, slices.Insert(chain, 0, pair.Leaf)
		}
		return chain
	}
	ours, foreign, authority := chain(3), chain(20), x509.NewCertPool()
	authority.AddCert(ours[4])
	must(t, errors.Join(verify(ours, authority, time.Now()), verify(ours[:4], authority, time.Now())))
	if verify(ours[:3], authority, time.Now()) == nil {
		t.Error("a chain with a gap passed")
	}

	// A check would crash on a key that is not one.
	for _, c := range foreign {
		c.PublicKey = (*ecdsa.PublicKey)(nil)
	}
	if verify(foreign, authority, time.Now()) == nil {
		t.Error("a foreign chain passed")
	}
}

func TestAChainEndsWithItsFirstCertificateToExpire(t *testing.T) {
	now := time.Now().Truncate(time.Second)
	for short, name := range []string{"authority", "intermediate", "node"} {
		var parent *tls.Certificate
		var chain []*x509.Certificate
		for i := range 3 {
			template := &x509.Certificate{NotAfter: now.AddDate(1, 0, 0), IsCA: true, BasicConstraintsValid: true, DNSNames: []string{peerName}}
			if template.Subject.CommonName = fmt.Sprint(i); i == short {
				template.NotAfter = now.Add(time.Hour)
			}
			certificate, key, err := issue(template, parent)
			must(t, err)
			pair, err := tls.X509KeyPair(certificate, key)
			must(t, err)
			parent, chain = &pair, slices.Insert(chain, 0, pair.Leaf)
		}
		authority := x509.NewCertPool()
		authority.AddCert(chain[2])
		if end, err := validUntil(chain[:2], authority, now); err != nil || !end.Equal(now.Add(time.Hour)) {
			t.Errorf("the %s has an hour left, but the chain ends at %v: %v", name, end, err)
		}
		if err := verify(chain[:2], authority, now.Add(2*time.Hour)); !strings.Contains(fmt.Sprint(err), "expired") {
			t.Errorf("the %s has expired, but the error is: %v", name, err)
		}
	}
}

// A node may show a certificate that only its own ca.crt vouches for, or that has expired since it read its files.
// But a stranger's would take memory for as long as the proof of the key is put off.
func TestASpareCertificateIsNeitherRefusedNorKept(t *testing.T) {
	ours, called := newSet(t)
	theirs, _ := newSet(t)
	spare, err := os.ReadFile(filepath.Join(theirs.NodeDir(), authorityFile))
	must(t, err)
	for _, name := range []string{authorityFile, identityFile} {
		own, err := os.ReadFile(filepath.Join(ours.NodeDir(), name))
		must(t, errors.Join(err, write(ours.NodeDir(), name, append(own, spare...))))
	}
	caller, err := OpenNode(ours.NodeDir())
	must(t, err)
	must(t, errors.Join(meet(caller, called), meet(called, caller)))

	config := called.current.Load().forPeers
	var secure *tls.Conn
	serverErr, clientErr := shake(t, func(c net.Conn) (net.Conn, error) {
		secure = tls.Server(c, config)
		return secure, secure.Handshake()
	}, caller.ToPeer)
	must(t, errors.Join(serverErr, clientErr))
	if kept := secure.ConnectionState().PeerCertificates; len(kept) != 2 || kept[1] != nil {
		t.Errorf("TLS has kept %v", kept)
	}
}

func TestRenewalKeepsTheHostsAndIsTakenUp(t *testing.T) {
	s, n := newSet(t)
	login, err := OpenClient(s.LoginDir("app"))
	must(t, err)
	port := n.ClientPort().Secure
	reachable := func(host string) bool {
		_, err := shake(t, port, as(&tls.Config{RootCAs: login.TLS.RootCAs, ServerName: host}))
		return err == nil
	}
	must(t, s.Renew("new.example.com"))
	if reachable("new.example.com") {
		t.Error("the host was known before the reload")
	}
	_, err = n.reload()
	must(t, err)
	for _, host := range []string{"new.example.com", "n1.db.example.com", "10.0.0.7", "localhost"} {
		if !reachable(host) {
			t.Errorf("%s is not in the certificate", host)
		}
	}
}

func TestBadFilesLeaveTheCredentialsInUse(t *testing.T) {
	other, _ := newSet(t)
	foreign, err := os.ReadFile(filepath.Join(other.NodeDir(), identityFile))
	must(t, err)
	for _, bad := range [][2]string{
		{identityFile, string(foreign)}, {identityFile, ""}, {authorityFile, "x"},
		{usersFile, ""}, {usersFile, "ann admin hunter2"}, {usersFile, "ann hunter2 x"}, {usersFile, "hunter2"},
	} {
		s, n := newSet(t)
		before := n.current.Load()
		must(t, write(s.NodeDir(), bad[0], []byte(bad[1])))
		if _, err := n.reload(); err == nil || strings.Contains(err.Error(), "hunter2") || n.current.Load() != before {
			t.Errorf("%s holding %.20q gave %v", bad[0], bad[1], err)
		}
	}
}

func TestUsers(t *testing.T) {
	s, n := newSet(t)
	for name, role := range map[string]Role{"admin": Admin, "app": ReadWrite, "reader": ReadOnly} {
		c, err := OpenClient(s.LoginDir(name))
		must(t, err)
		for login, want := range map[Login]Role{
			NewLogin(c.Username, c.Password): role, NewLogin(name, ""): Nobody, NewLogin("", c.Password): Nobody, {name: "eve"}: Nobody,
		} {
			if got := n.Users().RoleOf(login); got != want {
				t.Errorf("%s is %s, not %s", login.name, got, want)
			}
		}
		if strings.Contains(string(n.usersText), c.Password) {
			t.Error("nodes hold a password")
		}
	}
	if s.Create() == nil || s.AddUser("../x", Admin) == nil || s.Renew("host:7001") == nil {
		t.Error("bad input was accepted")
	}
	filepath.WalkDir(string(s), func(path string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("others can see %s", path)
		}
		return nil
	})
}
