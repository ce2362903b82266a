package security

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/access"
)

// A Role is what a user may do with data. Each includes those before it.
type Role uint8

const (
	Nobody Role = iota // has not authenticated
	ReadOnly
	ReadWrite
	Admin
)

var roleNames = []string{Nobody: "nobody", ReadOnly: "read-only", ReadWrite: "read-write", Admin: "admin"}

func (r Role) String() string { return roleNames[r] }

// A Duty is a part of an admin's work that another user can be given. Each includes those before it.
// To the people who set users up, a duty is one more role: that of a ReadOnly user who has no key and no channel.
type Duty uint8

const (
	NoDuty  Duty = iota
	Monitor      // It looks at the cluster's state.
	Backup       // It takes backups.
)

var dutyNames = []string{Monitor: "monitor", Backup: "backup"}

func (d Duty) String() string { return dutyNames[d] }

// Unlimited is the Patience of a user whose requests wait for as long as their client stays.
const Unlimited time.Duration = math.MaxInt64

// Rights are what a login may do, and how it is to be served. The zero value is that of a wrong login.
type Rights struct {
	Role   Role
	Duty   Duty
	Limits *access.Limits
	// Patience is how long a forwarder keeps trying the user's requests. If it is 0, the forwarder decides.
	Patience time.Duration
}

// ParseRole returns the rights of a role or a duty.
func ParseRole(name string) (Rights, error) {
	if i := slices.Index(roleNames, name); i > 0 {
		return Rights{Role: Role(i)}, nil
	}
	if i := slices.Index(dutyNames, name); i > 0 {
		return Rights{Role: ReadOnly, Duty: Duty(i), Limits: new(access.Limits)}, nil
	}
	return Rights{}, fmt.Errorf("a role must be one of %s", strings.Join(slices.Concat(roleNames[1:], dutyNames[1:]), ", "))
}

// RoleName is the inverse of ParseRole.
func (r Rights) RoleName() string {
	if r.Duty != NoDuty {
		return r.Duty.String()
	}
	return r.Role.String()
}

// HasDuty reports whether the user may do that part of an admin's work.
func (r Rights) HasDuty(d Duty) bool { return r.Role == Admin || r.Duty >= d }

// SeesStatus reports whether the user may see the status page and the metrics, which name the busiest keys.
func (r Rights) SeesStatus() bool {
	return r.HasDuty(Monitor) || r.Role != Nobody && r.Limits.AllowsAllKeys()
}

// TakesLimits is false for an admin, who can read all data by other ways, and for a duty, which has no data.
func (r Rights) TakesLimits() bool { return r.Role != Admin && r.Duty == NoDuty }

// Limit leaves the user only the keys and channels that fit the patterns.
func (r *Rights) Limit(keys, channels []string) (err error) {
	if !r.TakesLimits() {
		return errors.New("only a read-only or read-write user can be limited to some keys and channels")
	}
	r.Limits, err = access.NewLimits(keys, channels)
	return err
}

// Equal reports whether they are the same in every way.
func (r Rights) Equal(other Rights) bool {
	return r.Role == other.Role && r.Duty == other.Duty && r.Limits.Equal(other.Limits) && r.Patience == other.Patience
}

// Permissions is String without the patience.
func (r Rights) Permissions() string {
	if r.Limits == nil {
		return r.RoleName()
	}
	return strings.Join(append([]string{r.RoleName()}, r.Limits.Words()...), " ")
}

const patienceWord = "patience="

// String returns what ParseRights takes.
func (r Rights) String() string {
	switch r.Patience {
	case 0:
		return r.Permissions()
	case Unlimited:
		return r.Permissions() + " " + patienceWord + "unlimited"
	}
	return r.Permissions() + " " + patienceWord + r.Patience.String()
}

// ParseRights reads a role and what follows it, as in "read-write ~crm:* &crm:* patience=20s". Its errors quote nothing.
func ParseRights(text string) (Rights, error) {
	role, rest, _ := strings.Cut(text, " ")
	r, err := ParseRole(role)
	if err != nil {
		return Rights{}, err
	}
	var keys, channels []string
	for word := range strings.FieldsSeq(rest) {
		switch {
		case word[0] == '~':
			keys = append(keys, word[1:])
		case word[0] == '&':
			channels = append(channels, word[1:])
		case strings.HasPrefix(word, patienceWord):
			r.Patience, err = ParsePatience(word[len(patienceWord):])
		default:
			err = errors.New("after the role, each word must begin with sha256:, ~, & or " + patienceWord)
		}
		if err != nil {
			return Rights{}, err
		}
	}
	if len(keys)+len(channels) > 0 {
		if err := r.Limit(keys, channels); err != nil {
			return Rights{}, err
		}
	}
	return r, nil
}

// A patience leaves a healthy cluster the time to answer, and ends before a write's token does.
const patienceMin, patienceMax = 200 * time.Millisecond, 25 * time.Second

// ParsePatience reads a duration, "unlimited", or "default", which is 0.
func ParsePatience(text string) (time.Duration, error) {
	switch text {
	case "default":
		return 0, nil
	case "unlimited":
		return Unlimited, nil
	}
	d, err := time.ParseDuration(text)
	if err != nil || d < patienceMin || d > patienceMax {
		return 0, errors.New("patience must be a time from 200ms to 25s, or unlimited, or default")
	}
	return d, nil
}
