package security

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func editedSet(t *testing.T, edit func(string) string, files ...string) Set {
	t.Helper()
	set := Set(t.TempDir())
	if err := set.Create("db.example.com"); err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		path := filepath.Join(string(set), file)
		text, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, []byte(edit(string(text))), 0o600)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return set
}

func wantRole(t *testing.T, set Set, name string, want Role) {
	t.Helper()
	node, err := OpenNode(set.NodeDir())
	if err != nil {
		t.Fatal(err)
	}
	login, err := OpenClient(set.LoginDir(name))
	if got := node.Users().RoleOf(NewLogin(login.Username, login.Password)); got != want || node.Covers("db.example.com:1") != nil {
		t.Errorf("%s is %v, %v; and of the host, the certificate says %v", name, got, err, node.Covers("db.example.com:1"))
	}
}

func TestFilesThatWindowsHasSavedAreReadAsMeant(t *testing.T) {
	notepad := func(text string) string { return "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n") }
	powerShell := func(text string) string { return "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00" }
	for _, save := range []func(string) string{notepad, powerShell} {
		set := editedSet(t, save, "ca.crt", "ca.key", "node/users", "node/ca.crt", "node/node.pem", "logins/admin/ca.crt", "logins/admin/username", "logins/admin/password")
		wantRole(t, set, "admin", Admin)
		_, portErr := OpenPort(filepath.Join(set.NodeDir(), identityFile))
		_, authorityErr := ReadAuthority(filepath.Join(string(set), authorityFile))
		if err := errors.Join(portErr, authorityErr, set.Renew()); err != nil {
			t.Fatal(err)
		}
		wantRole(t, set, "admin", Admin)
	}
}

func TestAmbiguousFilesAreRefused(t *testing.T) {
	for _, c := range []struct {
		file, want string
		edit       func(string) string
	}{
		{"users", "users: line 7: the same user is on line 2", func(text string) string { return text + text }},
		{"users", "line 2: the name has", func(text string) string { return strings.Replace(text, "admin", "\u200badmin", 1) }},
		{"users", "UTF-16", func(text string) string { return strings.Join(strings.Split(text, ""), "\x00") }},
		{"ca.crt", "certificate 2 in ca.crt is damaged", func(text string) string { return text + text[:200] }},
	} {
		if _, err := OpenNode(editedSet(t, c.edit, "node/"+c.file).NodeDir()); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func TestAddingAUserKeepsComments(t *testing.T) {
	set := editedSet(t, func(text string) string {
		return "# on call\n\n" + strings.TrimSuffix(text, "\n"+lastLine+"\n") + " # monitoring\n" + lastLine
	}, "node/users")
	for _, name := range []string{"reader", "ann"} {
		if err := set.AddUser(name, ReadWrite); err != nil {
			t.Fatal(err)
		}
		wantRole(t, set, name, ReadWrite)
	}
	wantRole(t, set, "admin", Admin)
	text, _ := os.ReadFile(filepath.Join(set.NodeDir(), usersFile))
	if !strings.HasPrefix(string(text), firstLine+"\n# on call\n\nadmin") || !strings.Contains(string(text), " # monitoring\nann") {
		t.Errorf("the file is now:\n%s", text)
	}
}
