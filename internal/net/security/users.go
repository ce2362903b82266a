package security

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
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
	if name == "" {
		name = "default" // whom Redis clients mean when they give only a password
	}
	return Login{name, sha256.Sum256([]byte(password))}
}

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

// MarshalText writes one user a line: name, role and hash.
func (u *Users) MarshalText() ([]byte, error) {
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(u.byName)) {
		text = fmt.Appendf(text, "%s %s sha256:%x\n", name, u.byName[name].role, u.byName[name].digest)
	}
	return text, nil
}

// UnmarshalText reads what MarshalText writes. Its errors quote nothing, in
// case someone has put a password in the file.
func (u *Users) UnmarshalText(text []byte) error {
	for i, line := range strings.Split(string(text), "\n") {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0][0] == '#' {
			continue
		}
		if len(fields) != 3 {
			return fmt.Errorf("line %d: want a name, a role and a hash", i+1)
		}
		role, err := ParseRole(fields[1])
		if err != nil {
			return fmt.Errorf("line %d: %w", i+1, err)
		}
		digits, ok := strings.CutPrefix(fields[2], "sha256:")
		digest, err := hex.DecodeString(digits)
		if !ok || err != nil || len(digest) != sha256.Size {
			return fmt.Errorf("line %d: the hash must be sha256: and 64 hex digits", i+1)
		}
		u.set(fields[0], user{role, [sha256.Size]byte(digest)})
	}
	return nil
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
