package client

import (
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/typed/address"
)

// Login sets TLS, Username and Password from a user's directory, as made by
// `tappet credentials`. That keeps secrets out of code and of process arguments.
// If Password already names a cluster, it still does.
func (o *Options) Login(dir string) error {
	login, err := security.OpenClient(dir)
	id, _ := clusterid.Split(o.Password)
	o.TLS, o.Username, o.Password = login.TLS, login.Username, login.Password
	if login.Cluster() == "" {
		o.Password = clusterid.Password(id, login.Password)
	}
	return err
}

// readURLs leaves only bare addresses in Addrs, and moves the rest of each URL into the login.
func (o *Options) readURLs() (err error) {
	login := security.Client{TLS: o.TLS, Username: o.Username, Password: o.Password}
	o.Addrs = slices.Clone(o.Addrs)
	for i, addr := range o.Addrs {
		switch {
		case security.IsURL(addr):
			o.Addrs[i], err = login.UseURL(addr)
		case o.Dial == nil: // the program's own dialer may take any kind of address
			o.Addrs[i], err = address.HostPort(addr)
		}
		if err != nil {
			return fmt.Errorf("address %d: %w", i+1, err)
		}
	}
	o.TLS, o.Username, o.Password = login.TLS, login.Username, login.Password
	return nil
}
