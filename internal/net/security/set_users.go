package security

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

var userName = regexp.MustCompile(`^\w[\w.@-]{0,63}$`)

// Users returns those in the set.
func (s Set) Users() (*Users, error) {
	users, _, err := s.readUsers()
	return users, err
}

// AddUser is Grant for a user who has only a role.
func (s Set) AddUser(name string, role Role) error { return s.Grant(name, Rights{Role: role}) }

// Grant adds a user, or gives one new rights and a new password in place of any others.
func (s Set) Grant(name string, rights Rights) error {
	return s.Revise(name, false, func(Rights) (Rights, error) { return rights, nil })
}

// Revise is Grant for rights that depend on those which the user has. A new user has those of Nobody.
func (s Set) Revise(name string, keepPasswords bool, revise func(before Rights) (Rights, error)) error {
	return s.editUser(name, func(users *Users) (string, error) {
		found, missing := users.existing(name)
		rights, err := revise(found.Rights)
		switch {
		case err != nil:
			return "", err
		case !keepPasswords:
			return users.Grant(name, rights), nil
		}
		users.set(name, user{rights, found.digests})
		return "", missing
	})
}

// AddPassword puts a new password into the user's login. Nodes go on taking the old one too, until DropOldPassword.
func (s Set) AddPassword(name string) error {
	return s.editUser(name, func(users *Users) (string, error) {
		found, err := users.existing(name)
		if len(found.digests) == passwordsMax {
			err = fmt.Errorf("%s has two passwords already; once no program uses the older one, drop it with --drop-old", name)
		}
		return users.addPassword(name), err
	})
}

// DropOldPassword leaves the user only the newer of two passwords.
func (s Set) DropOldPassword(name string) error {
	return s.editUser(name, func(users *Users) (string, error) {
		found, err := users.existing(name)
		if err != nil {
			return "", err
		}
		if len(found.digests) < passwordsMax {
			return "", fmt.Errorf("%s has only one password", name)
		}
		users.set(name, user{found.Rights, found.digests[1:]})
		return "", nil
	})
}

func (u *Users) existing(name string) (user, error) {
	found, exists := u.byName[name]
	if !exists {
		return user{}, fmt.Errorf("there is no user %s; add one with 'tappet credentials user DIR NAME ROLE'", name)
	}
	return found, nil
}

func (s Set) readUsers() (_ *Users, text []byte, _ error) {
	users := new(Users)
	files, err := readFiles(s.NodeDir(), usersFile)
	if err == nil {
		text, err = files[0], users.UnmarshalText(files[0])
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, fmt.Errorf("%s: %w", filepath.Join(s.NodeDir(), usersFile), err)
	}
	return users, text, nil
}

// editUser rewrites one user's line. If the edit returns a new password, it rewrites the user's login too.
func (s Set) editUser(name string, edit func(*Users) (password string, _ error)) error {
	if !userName.MatchString(name) {
		return errors.New("a user's name is up to 64 letters, digits and _.@-")
	}
	authority, err := os.ReadFile(filepath.Join(s.NodeDir(), authorityFile))
	if err != nil {
		return err
	}
	unlock, err := s.lock()
	if err != nil {
		return err
	}
	defer unlock()
	users, text, err := s.readUsers()
	if err != nil {
		return err
	}
	password, err := edit(users)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(users.Names(), func(name string) bool { return users.byName[name].Limits == nil }) {
		// A node of release 1.1 would see no user in such a file, and keep those that it has.
		return errors.New("at least one user must have no limits; add an admin first")
	}
	if login := s.LoginDir(name); password != "" {
		err = errors.Join(write(login, authorityFile, authority), write(login, usernameFile, []byte(name+"\n")), write(login, passwordFile, []byte(password+"\n")))
	}
	return errors.Join(err, write(s.NodeDir(), usersFile, users.rewriteLine(text, name)))
}
