package security

import (
	"strings"
	"testing"
)

func TestAUserIsRemovedThoughTheCertificateIsDamaged(t *testing.T) {
	for _, damage := range []string{"x", "\x00"} {
		s, n := newSet(t)
		app, err := OpenClient(s.LoginDir("app"))
		must(t, err)
		users, err := readFiles(s.NodeDir(), usersFile)
		must(t, err)
		must(t, write(s.NodeDir(), identityFile, []byte(damage)))
		must(t, write(s.NodeDir(), usersFile, []byte(strings.ReplaceAll(string(users[0]), "app ", "other "))))
		if _, err := n.reload(); err == nil {
			t.Error("the damage was not reported")
		}
		if role := n.Users().RoleOf(NewLogin(app.Username, app.Password)); role != Nobody {
			t.Errorf("the removed user is %v", role)
		}
	}
}
