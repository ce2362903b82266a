package client

import (
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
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
