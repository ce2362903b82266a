package security

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/typed"
)

// A Role is what a user may do. Each includes those before it.
type Role uint8

const (
	Nobody Role = iota // has not authenticated
	ReadOnly
	ReadWrite
	Admin
)

var roleNames = []string{Nobody: "nobody", ReadOnly: "read-only", ReadWrite: "read-write", Admin: "admin"}

func (r Role) String() string { return roleNames[r] }

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	if i := slices.Index(roleNames, name); i > 0 {
		return Role(i), nil
	}
	return Nobody, fmt.Errorf("a role must be one of %s", strings.Join(roleNames[1:], ", "))
}

// A Login is a name and a password as a client gave them. It does not hold the password.
type Login struct {
	name   string
	digest [sha256.Size]byte
}

// NewLogin hashes the password. A fast hash is enough, because Users.Add draws
// every password at random, and it means that strangers cannot make a node work.
func NewLogin(name, password string) Login {
	return Login{cmp.Or(name, defaultUser), sha256.Sum256([]byte(password))}
}

// Name returns the user's. Where there are no logins, everyone is the default user.
func (l Login) Name() string { return cmp.Or(l.name, defaultUser) }

// defaultUser is whom Redis clients mean when they give only a password.
const defaultUser = "default"

// Users are those who may connect. The zero value has none.
type Users struct{ byName map[string]user }

type user struct {
	role   Role
	digest [sha256.Size]byte
}

// RoleOf returns Nobody unless the login is right.
func (u *Users) RoleOf(l Login) Role {
	found := u.byName[l.name]
	if subtle.ConstantTimeCompare(found.digest[:], l.digest[:]) == 0 {
		return Nobody
	}
	return found.role
}

// Add adds or replaces a user, and returns a new password of 128 random bits.
func (u *Users) Add(name string, role Role) (password string) {
	password = rand.Text()
	u.set(name, user{role, NewLogin(name, password).digest})
	return password
}

func (u *Users) set(name string, to user) {
	if u.byName == nil {
		u.byName = map[string]user{}
	}
	u.byName[name] = to
}

// UnmarshalText reads one user a line: name, role and hash. Its errors quote nothing, in
// case someone has put a password in the file.
func (u *Users) UnmarshalText(text []byte) error {
	lineOf := map[string]int{}
	for i, line := range strings.Split(string(text), "\n") {
		fields := fieldsOf(line)
		if len(fields) == 0 {
			continue
		}
		name := fields[0]
		found, err := parseUser(fields)
		if err != nil {
			return fmt.Errorf("line %d: %w", i+1, err)
		}
		if lineOf[name] != 0 {
			return fmt.Errorf("line %d: the same user is on line %d; delete one of the two", i+1, lineOf[name])
		}
		lineOf[name] = i + 1
		u.set(name, found)
	}
	return nil
}

// fieldsOf returns the words of a line, up to any comment.
func fieldsOf(line string) []string {
	fields := strings.Fields(line)
	if i := slices.IndexFunc(fields, func(field string) bool { return field[0] == '#' }); i >= 0 {
		return fields[:i]
	}
	return fields
}

func parseUser(fields []string) (user, error) {
	if len(fields) != 3 {
		return user{}, errors.New("want a name, a role and a hash")
	}
	if name, _ := typed.Label(fields[0]); name != fields[0] {
		return user{}, errors.New("the name has quotes, or invisible or unreadable characters")
	}
	role, err := ParseRole(fields[1])
	if err != nil {
		return user{}, err
	}
	digits, ok := strings.CutPrefix(fields[2], "sha256:")
	digest, err := hex.DecodeString(digits)
	if !ok || err != nil || len(digest) != sha256.Size {
		return user{}, errors.New("the hash must be sha256: and 64 hex digits")
	}
	return user{role, [sha256.Size]byte(digest)}, nil
}

// rewriteLine returns a file of users with one user's line brought up to date, or added. All else stays as it was.
func (u *Users) rewriteLine(text []byte, name string) []byte {
	entry := fmt.Sprintf("%s %s sha256:%x", name, u.byName[name].role, u.byName[name].digest)
	var lines []string
	found := false
	for line := range strings.Lines(string(text)) {
		if fields := fieldsOf(line); len(fields) > 0 && fields[0] == name {
			_, comment, _ := strings.Cut(line, fields[2])
			line, found = entry+comment, true
		}
		lines = append(lines, strings.TrimSuffix(line, "\n"))
	}
	if !found {
		lines = append(lines, entry)
	}
	return []byte(strings.Join(lines, "\n") + "\n")
}

// With returns the users as they would be if the login had that role. It returns u itself if it has.
func (u *Users) With(l Login, role Role) *Users {
	if u.RoleOf(l) == role {
		return u
	}
	next := &Users{maps.Clone(u.byName)}
	next.set(l.name, user{role, l.digest})
	return next
}
