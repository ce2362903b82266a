package security

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"slices"
)

// A digest stands for a password.
type digest [sha256.Size]byte

func (d digest) equal(other digest) bool { return subtle.ConstantTimeCompare(d[:], other[:]) == 1 }

// A Login is a name and a password as a client gave them. It does not hold the password.
type Login struct {
	name   string
	digest digest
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
	Rights
	digests []digest // The oldest is first. There are two while the password is being changed.
}

// RightsOf returns the zero value unless the login is right.
func (u *Users) RightsOf(l Login) Rights {
	found := u.byName[l.name]
	if !slices.ContainsFunc(found.digests, l.digest.equal) {
		return Rights{}
	}
	return found.Rights
}

// RoleOf returns Nobody unless the login is right.
func (u *Users) RoleOf(l Login) Role { return u.RightsOf(l).Role }

// Find returns a user's rights, without asking for a password.
func (u *Users) Find(name string) (_ Rights, exists bool) {
	found, exists := u.byName[name]
	return found.Rights, exists
}

// KnownName returns the name if it is a user's, and otherwise the substitute.
func (u *Users) KnownName(name, substitute string) string {
	if _, exists := u.byName[cmp.Or(name, defaultUser)]; exists {
		return cmp.Or(name, defaultUser)
	}
	return substitute
}

// Names returns those of all users, in order.
func (u *Users) Names() []string { return slices.Sorted(maps.Keys(u.byName)) }

// Add is Grant for a user who has only a role.
func (u *Users) Add(name string, role Role) (password string) {
	return u.Grant(name, Rights{Role: role})
}

// Grant adds or replaces a user, and returns a new password of 128 random bits.
func (u *Users) Grant(name string, rights Rights) (password string) {
	u.set(name, user{Rights: rights})
	return u.addPassword(name)
}

func (u *Users) addPassword(name string) string {
	password, found := rand.Text(), u.byName[name]
	found.digests = append(found.digests, NewLogin(name, password).digest)
	u.set(name, found)
	return password
}

func (u *Users) set(name string, to user) {
	if u.byName == nil {
		u.byName = map[string]user{}
	}
	u.byName[name] = to
}

// With returns the users as they would be if the login had those rights. It returns u itself if it has.
// To take a login's rights away leaves the user's other password alone.
func (u *Users) With(l Login, rights Rights) *Users {
	if u.RightsOf(l).Equal(rights) {
		return u
	}
	next, found := &Users{maps.Clone(u.byName)}, u.byName[l.name]
	found.digests = slices.DeleteFunc(slices.Clone(found.digests), l.digest.equal)
	if rights.Role != Nobody {
		found = user{rights, append(found.digests, l.digest)}
	}
	next.set(l.name, found)
	return next
}
