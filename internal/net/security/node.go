// Package security keeps out whoever does not belong: it makes, reads and
// reloads a cluster's certificates and users. A set of credentials is laid out so:
//
//	ca.crt, ca.key                          the authority; needed only to renew
//	node/{ca.crt, node.pem, users}          for every node
//	logins/NAME/{ca.crt, username, password}  for one user's programs
package security

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/typed/textfile"
)

const (
	authorityFile = "ca.crt"
	// A node's certificate and key share a file, so that a reload never sees one without the other.
	identityFile = "node.pem"
	usersFile    = "users"

	// peerName is in the certificate of every node, and of nothing else that the
	// authority signs. Peers check it instead of host names, which change.
	peerName = "node.tappet.invalid"

	reloadEvery  = time.Second
	expiryNotice = 30 * 24 * time.Hour
)

// Node is a node's credentials, as its directory last held them whole. The users are read apart from the
// certificates, so that damage to one never holds up a change to the other.
type Node struct {
	dir       string
	current   atomic.Pointer[loaded]
	users     atomic.Pointer[Users]
	usersText []byte // Only reload uses it.
}

type loaded struct {
	files                         [][]byte
	expires                       time.Time
	forClients, forPeers, toPeers *tls.Config
}

// OpenNode reads a node's directory.
func OpenNode(dir string) (*Node, error) {
	n := &Node{dir: dir}
	if _, err := n.reload(); err != nil {
		return nil, fmt.Errorf("credentials in %s: %w; give the directory 'node' that 'tappet credentials new' makes", dir, err)
	}
	return n, nil
}

// Watch takes up changes to the files until ctx ends. Open connections keep
// the certificate with which they began.
func (n *Node) Watch(ctx context.Context, log *slog.Logger) {
	var complaint string
	var warned time.Time
	for pause.For(ctx, reloadEvery) {
		changed, err := n.reload()
		if changed {
			log.Info("reloaded the credentials", "expires", n.Expires())
		}
		if err != nil && err.Error() != complaint {
			log.Error("cannot reload the credentials; keeping those in use", "dir", n.dir, "reason", err)
		}
		complaint = fmt.Sprint(err)
		if time.Until(n.Expires()) < expiryNotice && time.Since(warned) > time.Hour {
			log.Warn("the certificate must be renewed, with 'tappet credentials renew'", "expires", n.Expires())
			warned = time.Now()
		}
	}
}

func (n *Node) reload() (changed bool, err error) {
	newUsers, usersErr := n.reloadUsers()
	newCertificates, err := n.reloadCertificates()
	return newUsers || newCertificates, cmp.Or(err, usersErr)
}

func (n *Node) reloadUsers() (changed bool, err error) {
	files, err := readFiles(n.dir, usersFile)
	if err != nil || n.Users() != nil && bytes.Equal(files[0], n.usersText) {
		return false, err
	}
	users := new(Users)
	if err := users.UnmarshalText(files[0]); err != nil {
		return false, fmt.Errorf("%s: %w", usersFile, err)
	}
	if len(users.byName) == 0 { // as it is halfway through a copy
		return false, fmt.Errorf("%s: there are none", usersFile)
	}
	n.usersText = files[0]
	n.users.Store(users)
	return true, nil
}

func (n *Node) reloadCertificates() (changed bool, err error) {
	files, err := readFiles(n.dir, authorityFile, identityFile)
	if err != nil {
		return false, err
	}
	old := n.current.Load()
	if old != nil && slices.EqualFunc(old.files, files, bytes.Equal) {
		return false, nil
	}
	next, err := load(files)
	if err != nil {
		return false, err
	}
	if old != nil && next.expires.Before(old.expires) && next.expires.Before(time.Now()) {
		return false, fmt.Errorf("%s expired on %s", identityFile, next.expires.Format(time.DateOnly))
	}
	n.current.Store(next)
	return true, nil
}

func load(files [][]byte) (*loaded, error) {
	authority, err := parseAuthority(authorityFile, files[0])
	if err != nil {
		return nil, err
	}
	var chain []*x509.Certificate
	var expires time.Time
	identity, err := parseIdentity(files[1])
	if err == nil {
		chain, err = x509.ParseCertificates(bytes.Join(identity.Certificate, nil))
	}
	if err == nil {
		expires, err = validUntil(chain, authority, believedTime(chain[0]))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", identityFile, err)
	}

	forClients := configForClients(identity)
	toPeers := forClients.Clone()
	toPeers.MinVersion, toPeers.RootCAs, toPeers.ServerName = tls.VersionTLS13, authority, peerName
	toPeers.InsecureSkipVerify = true // TLS's own check goes by the wall clock; this one takes its place
	toPeers.VerifyConnection = func(s tls.ConnectionState) error {
		// Anyone can show a node's certificate, and after it one that parses to 80 times its size.
		// TLS would keep them all while it waits for proof of the key, for which it needs only the first.
		defer clear(s.PeerCertificates[1:])
		return verify(s.PeerCertificates, authority, believedTime(identity.Leaf))
	}
	forPeers := toPeers.Clone()
	forPeers.ClientCAs, forPeers.ClientAuth = authority, tls.RequireAnyClientCert
	return &loaded{files, expires, forClients, forPeers, toPeers}, nil
}

// believedTime is the wall clock's, unless that is outside the dates of the node's own certificate.
// The clock may then be far wrong, and all that is sure is that the certificate has been issued.
func believedTime(own *x509.Certificate) time.Time {
	if now := time.Now(); now.After(own.NotBefore) && now.Before(own.NotAfter) {
		return now
	}
	return own.NotBefore
}

// requirePeerName wants the name itself. TLS's own check would let a wildcard stand for it.
func requirePeerName(c *x509.Certificate) error {
	if !slices.ContainsFunc(c.DNSNames, func(name string) bool { return strings.EqualFold(name, peerName) }) {
		return fmt.Errorf("the certificate is not a node's, as it lacks the name %s", peerName)
	}
	return nil
}

// verify takes only a node's certificate, followed by those that lead from it to the authority, and ignores any others.
// None is too new: that would only show that this clock is behind.
func verify(chain []*x509.Certificate, authority *x509.CertPool, now time.Time) error {
	_, err := validUntil(chain, authority, now)
	return err
}

// validUntil is verify, and also returns the earliest end of a certificate on the way to the authority.
func validUntil(chain []*x509.Certificate, authority *x509.CertPool, now time.Time) (expires time.Time, err error) {
	for _, c := range chain {
		if c.NotBefore.After(now) {
			now = c.NotBefore
		}
	}
	// From the authority down, so that no signature is checked with a key that a stranger chose.
	// Left to itself, Verify would try a hundred.
	options := x509.VerifyOptions{Roots: authority, Intermediates: x509.NewCertPool(), CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	var expired error
	for _, intermediate := range slices.Backward(chain[1:]) {
		if _, err := intermediate.Verify(options); err == nil {
			options.Intermediates.AddCert(intermediate)
		} else if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
			expired = fmt.Errorf("a certificate of the chain expired on %s", invalid.Cert.NotAfter.Format(time.DateOnly))
		}
	}
	var ways [][]*x509.Certificate
	options.DNSName = peerName
	for _, use := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{use}
		if ways, err = chain[0].Verify(options); err != nil {
			return expires, errors.Join(expired, err)
		}
	}
	for _, way := range ways { // One way is enough, so the one that lasts longest counts.
		if first := slices.MinFunc(way, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }); first.NotAfter.After(expires) {
			expires = first.NotAfter
		}
	}
	return expires, requirePeerName(chain[0])
}

// Users returns the users now. The pointer changes when their file does.
func (n *Node) Users() *Users { return n.users.Load() }

// Expires returns the end of the certificate in use, or of an intermediate or the authority if that comes first.
func (n *Node) Expires() time.Time { return n.current.Load().expires }

// Covers fails unless a client that dials the HOST:PORT would take the certificate in use.
func (n *Node) Covers(addr string) error {
	host, _, _ := net.SplitHostPort(addr)
	return n.current.Load().forClients.Certificates[0].Leaf.VerifyHostname(host)
}

// ClientPort is for clients, who go on to prove themselves with a password.
func (n *Node) ClientPort() *Port {
	return &Port{func() *tls.Config { return n.current.Load().forClients }, adviceForClients}
}

// HTTPPort is for browsers and monitors; see RequireUser.
func (n *Node) HTTPPort() *Port {
	return &Port{func() *tls.Config { return n.current.Load().forClients }, "HTTP/1.0 400 Bad Request\r\n\r\nThis port requires https.\n"}
}

// PeerPort lets in only this cluster's nodes.
func (n *Node) PeerPort() *Port {
	return &Port{func() *tls.Config { return n.current.Load().forPeers }, ""}
}

// ToPeer secures a connection to a peer port. The handshake comes with its first use.
func (n *Node) ToPeer(conn net.Conn) net.Conn {
	return Conn{Conn: tls.Client(conn, n.current.Load().toPeers)}
}

// ToClientPorts is for a node that connects to others as a client. It knows them as it knows its peers, whatever their host names.
func (n *Node) ToClientPorts() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, ServerName: peerName, DynamicRecordSizingDisabled: true,
		InsecureSkipVerify: true, // VerifyConnection takes the place of TLS's own check, and follows a change of authority.
		VerifyConnection:   func(s tls.ConnectionState) error { return n.current.Load().toPeers.VerifyConnection(s) },
	}
}

// readFiles reads text files that may have been through an editor.
func readFiles(dir string, names ...string) (files [][]byte, _ error) {
	for _, name := range names {
		text, err := textfile.Read(filepath.Join(dir, name))
		if err != nil {
			return nil, err
		}
		files = append(files, text)
	}
	return files, nil
}
