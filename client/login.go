package client

import "github.com/harrowgate/tappet/internal/net/security"

// Login sets TLS, Username and Password from a user's directory, as made by
// `tappet credentials`. That keeps secrets out of code and of process arguments.
func (o *Options) Login(dir string) error {
	login, err := security.OpenClient(dir)
	o.TLS, o.Username, o.Password = login.TLS, login.Username, login.Password
	return err
}
