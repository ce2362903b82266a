package security

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"github.com/harrowgate/tappet/internal/disk/wal"
)

const (
	authorityKeyFile = "ca.key"

	authorityYears, nodeYears = 20, 2
)

// A Set is the directory that holds all of one cluster's credentials.
type Set string

// NodeDir is what every node needs a copy of.
func (s Set) NodeDir() string { return filepath.Join(string(s), "node") }

// LoginDir is what a user's programs need a copy of.
func (s Set) LoginDir(name string) string { return filepath.Join(string(s), "logins", name) }

// Create makes an authority, a certificate for nodes that clients will reach by
// those host names or addresses, and the users admin, app and reader.
func (s Set) Create(hosts ...string) error {
	if entries, err := os.ReadDir(string(s)); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; choose a new directory, or see 'tappet credentials renew'", s)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := checkHosts(hosts); err != nil {
		return err
	}
	certificate, key, err := issue(&x509.Certificate{
		Subject: pkix.Name{CommonName: "Tappet authority " + rand.Text()[:8]}, NotAfter: time.Now().AddDate(authorityYears, 0, 0),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, nil)
	if err != nil {
		return err
	}
	err = errors.Join(write(string(s), authorityKeyFile, key), write(string(s), authorityFile, certificate),
		write(s.NodeDir(), authorityFile, certificate))
	if err != nil {
		return err
	}
	return errors.Join(s.Renew(hosts...), s.AddUser("admin", Admin), s.AddUser("app", ReadWrite), s.AddUser("reader", ReadOnly))
}

// Renew gives the nodes a new key and certificate, for the hosts that the last
// one named and these too.
func (s Set) Renew(hosts ...string) error {
	if err := checkHosts(hosts); err != nil {
		return err
	}
	authority, err := ReadIdentity(filepath.Join(string(s), authorityFile), filepath.Join(string(s), authorityKeyFile))
	if err != nil {
		return err
	}
	unlock, err := s.lock()
	if err != nil {
		return err
	}
	defer unlock()
	hosts = append(slices.Clone(hosts), peerName, "localhost", "127.0.0.1", "::1")
	earlier, err := s.hosts()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot read the hosts of %s in %s: %w; delete it, and give every host", identityFile, s.NodeDir(), err)
	}
	hosts = append(hosts, earlier...)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Tappet node"}, NotAfter: time.Now().AddDate(nodeYears, 0, 0),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := issue(template, &authority)
	if err != nil {
		return err
	}
	return write(s.NodeDir(), identityFile, append(certificate, key...))
}

// lock keeps other changes of the set out, so that none is made from files which another is about to replace.
func (s Set) lock() (unlock func() error, _ error) {
	lock := flock.New(filepath.Join(string(s), ".lock"))
	return lock.Unlock, lock.Lock()
}

// hosts returns those that the nodes' certificate names now.
func (s Set) hosts() ([]string, error) {
	identity, err := ReadIdentity(filepath.Join(s.NodeDir(), identityFile))
	if err != nil {
		return nil, err
	}
	hosts := identity.Leaf.DNSNames
	for _, ip := range identity.Leaf.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts, nil
}

var hostName = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

func checkHosts(hosts []string) error {
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !hostName.MatchString(host) {
			return fmt.Errorf("%q is neither a host name nor an address; leave out any port", host)
		}
	}
	return nil
}

// issue makes a key and its certificate, in PEM. With no authority, it signs itself.
func issue(template *x509.Certificate, authority *tls.Certificate) (certificate, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	parent, signer := template, crypto.PrivateKey(private)
	if authority != nil {
		parent, signer = authority.Leaf, authority.PrivateKey
	}
	template.NotBefore = time.Now().AddDate(0, 0, -1) // for clocks that are behind
	if certificate, err = x509.CreateCertificate(rand.Reader, template, parent, private.Public(), signer); err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(private)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

// write makes a file appear whole, for its owner's eyes only.
func write(dir, name string, data []byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return wal.WriteFile(wal.OS{}, filepath.Join(dir, name), "."+rand.Text(), func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}
