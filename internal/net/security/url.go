package security

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/typed"
	"github.com/harrowgate/tappet/internal/typed/address"
)

// URL is how clients name a cluster and reach one of its nodes. It holds no secret.
//
// It has a user even where the cluster has none. A Redis without users, and a Tappet from before 1.0,
// take any password for the default user, but refuse this one.
func URL(id, addr string, secure bool) string {
	u := url.URL{Scheme: "redis", User: url.UserPassword("app", clusterid.Password(id, "")), Host: addr}
	if secure {
		u.Scheme = "rediss"
	}
	return u.String()
}

// IsURL tells a URL from a bare HOST:PORT.
func IsURL(text string) bool { return strings.Contains(text, "://") }

// Cluster returns the id of the cluster that the client names, if any.
func (c Client) Cluster() string {
	id, _ := clusterid.Split(c.Password)
	return id
}

// UseURLs is UseURL for a URL that may have several addresses, with commas between them, as that of a pair of sites has.
func (c *Client) UseURLs(text string) (addrs []string, _ error) {
	hosts := max(strings.LastIndex(text, "@")+1, strings.Index(text, "://")+len("://"))
	for host := range strings.SplitSeq(text[hosts:], ",") {
		addr, err := c.UseURL(text[:hosts] + host)
		if err != nil || strings.Count(text, "://") > 1 {
			return nil, cmp.Or(err, errors.New("give each URL apart from the others"))
		}
		addrs = append(addrs, addr)
	}
	return addrs, nil
}

// UseURL has the client name the URL's cluster, and returns the URL's HOST:PORT. The URL's user, secret
// and TLS count only where the client has none of its own. No error quotes the URL, which may hold a secret.
func (c *Client) UseURL(text string) (addr string, _ error) {
	u, err := url.Parse(typed.Trim(text))
	switch {
	case strings.Count(text, "://") > 1 || len(typed.List(text[strings.LastIndex(text, "@")+1:])) > 1:
		return "", errors.New("a URL has one address here; give any others apart from it")
	case err != nil || u.Scheme != "redis" && u.Scheme != "rediss" || u.Hostname() == "":
		return "", errors.New("a URL must look like redis://app:tappet-ID@HOST:PORT, with rediss:// for TLS")
	case u.RequestURI() != "/" && u.RequestURI() != "/0" || u.Fragment != "":
		return "", errors.New("a URL must end after its port, with no database or options")
	}
	password, hasPassword := u.User.Password()
	id, secret := clusterid.Split(password)
	ownID, ownSecret := clusterid.Split(c.Password)
	switch {
	case u.User != nil && !hasPassword: // redis-cli would take the word for a password, and other clients for a user
		return "", errors.New("a URL needs a colon between its user and its password, as in redis://app:tappet-ID@HOST:PORT")
	case id != "" && ownID != "" && id != ownID:
		return "", fmt.Errorf("two clusters are named, %s and %s", ownID, id)
	}
	if ownSecret == "" {
		c.Username = cmp.Or(u.User.Username(), c.Username)
	}
	c.Password = clusterid.Password(cmp.Or(ownID, id), cmp.Or(ownSecret, secret))
	if u.Scheme == "rediss" && c.TLS == nil {
		c.TLS = new(tls.Config)
	}
	return address.HostPort(net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "6379"))) // the scheme's own default
}
