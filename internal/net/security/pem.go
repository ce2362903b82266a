package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"github.com/harrowgate/tappet/internal/typed/textfile"
)

// ReadAuthority reads a PEM file of certificates to trust.
func ReadAuthority(path string) (*x509.CertPool, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("expected certificates in PEM form: %w", err)
	}
	return parseAuthority(path, text)
}

// parseAuthority is stricter than the library, which would pass over a damaged certificate without a word.
func parseAuthority(name string, text []byte) (*x509.CertPool, error) {
	const begin = "-----BEGIN CERTIFICATE-----"
	certificates := strings.Split(string(text), begin)[1:]
	if len(certificates) == 0 {
		return nil, errors.New(name + " holds no certificate in PEM form")
	}
	pool := x509.NewCertPool()
	for i, certificate := range certificates {
		if !pool.AppendCertsFromPEM([]byte(begin + certificate)) {
			return nil, fmt.Errorf("certificate %d in %s is damaged", i+1, name)
		}
	}
	return pool, nil
}

// ReadIdentity reads a certificate and its key from PEM files. One file may have both.
func ReadIdentity(paths ...string) (tls.Certificate, error) {
	var all []byte
	for _, path := range paths {
		text, err := textfile.Read(path)
		if err != nil {
			return tls.Certificate{}, fmt.Errorf("expected a certificate and its key in PEM form: %w", err)
		}
		all = append(append(all, text...), '\n')
	}
	identity, err := parseIdentity(all)
	if err != nil {
		err = fmt.Errorf("the certificate and key in %s: %w", strings.Join(paths, " and "), err)
	}
	return identity, err
}

func parseIdentity(text []byte) (tls.Certificate, error) {
	identity, err := tls.X509KeyPair(text, text)
	if err != nil && (bytes.Contains(text, []byte("BEGIN ENCRYPTED")) || bytes.Contains(text, []byte(",ENCRYPTED"))) {
		err = errors.New("the key has a passphrase; remove that with 'openssl pkey'")
	}
	return identity, err
}
