package security

import (
	"crypto/tls"
	"fmt"
	"strings"
)

const (
	usernameFile = "username"
	passwordFile = "password"
)

// A Client is what a program needs to get in.
type Client struct {
	TLS                *tls.Config
	Username, Password string
}

// OpenClient reads one user's directory.
func OpenClient(dir string) (Client, error) {
	files, err := readFiles(dir, authorityFile, usernameFile, passwordFile)
	config := new(tls.Config)
	if err == nil {
		config.RootCAs, err = parseAuthority(authorityFile, files[0])
	}
	if err != nil {
		return Client{}, fmt.Errorf("login in %s: %w; give one of the directories under 'logins' that 'tappet credentials new' makes", dir, err)
	}
	login := Client{config, strings.TrimSpace(string(files[1])), strings.TrimSpace(string(files[2]))}
	if login.Password == "" || strings.ContainsAny(login.Username+login.Password, "\r\n") {
		return Client{}, fmt.Errorf("login in %s: %s and %s must each have one line, and no comment", dir, usernameFile, passwordFile)
	}
	return login, nil
}
