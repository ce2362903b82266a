// Package auditlog records who has logged in, been refused, emptied a database or administered the cluster.
// A process has one Log for all its ports. It keeps the latest refusals for ACL LOG, and may also write every event to a file.
package auditlog

import (
	"net"
	"slices"
	"sync"
	"time"
)

// A Kind is the sort of thing that has happened.
type Kind string

const (
	Login       Kind = "login"
	LoginFailed Kind = "login-failed"
	Refused     Kind = "refused"
	Flush       Kind = "flush"
	Admin       Kind = "admin"
	// Lost stands for events that did not fit in memory while the file could not be written.
	Lost Kind = "lost"
)

// UnknownUser takes the place of a name that is no user's, since that may be a password in the wrong place.
const UnknownUser = "(unknown)"

// An Event is one line of the file. It never holds a password or a value.
type Event struct {
	Kind    Kind   `json:"event"`
	User    string `json:"user,omitempty"`
	Address string `json:"address,omitempty"`
	// Client is what a forwarder at that address has said of its own client. Nothing proves it.
	Client   string `json:"client,omitempty"`
	Command  string `json:"command,omitempty"`
	Database int    `json:"database,omitempty"`
	// A refusal has these three as in Valkey's ACL LOG. The Object of an admin's action may say what was asked for.
	Reason  string `json:"reason,omitempty"`
	Context string `json:"context,omitempty"`
	Object  string `json:"object,omitempty"`

	// Routine marks an action of which there may be very many, such as a step of a backup. Logins and refusals always count as such.
	Routine bool `json:"-"`
}

func (e Event) isRefusal() bool { return e.Kind == Refused || e.Kind == LoginFailed }

// fromAnyPort is the event as its repeats on other connections have it too.
func (e Event) fromAnyPort() Event {
	e.Address, e.Client = hostOf(e.Address), hostOf(e.Client)
	return e
}

func hostOf(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}

// A Refusal is an entry of ACL LOG. It stands for an event and its repeats, and has the address of the last.
type Refusal struct {
	Event
	ID, Count        int64
	Created, Updated time.Time
}

const (
	// These two are Valkey's defaults.
	refusalsMax = 128
	repeatsLast = time.Minute
)

// A Log may be used by any goroutine, and only Sync makes it wait for a disk. The zero value has no file.
type Log struct {
	mu       sync.Mutex
	refusals []Refusal // The one that was updated last is last.
	nextID   int64

	file *file
}

// HasFile reports whether anything but refusals is worth recording.
func (l *Log) HasFile() bool { return l.file != nil }

// Record notes an event that happens now.
func (l *Log) Record(e Event) {
	if e.isRefusal() {
		l.keepRefusal(e, time.Now())
	}
	if l.HasFile() {
		l.file.add(e, time.Now())
	}
}

func (l *Log) keepRefusal(e Event, now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	entry := Refusal{ID: l.nextID, Created: now}
	same := slices.IndexFunc(l.refusals, func(r Refusal) bool {
		return r.Object == e.Object && r.User == e.User && r.Reason == e.Reason && r.Context == e.Context && now.Sub(r.Updated) < repeatsLast
	})
	if same >= 0 {
		entry = l.refusals[same]
		l.refusals = slices.Delete(l.refusals, same, same+1)
	} else if l.nextID++; len(l.refusals) == refusalsMax {
		l.makeRoom()
	}
	entry.Event, entry.Count, entry.Updated = e, entry.Count+1, now
	l.refusals = append(l.refusals, entry)
}

// makeRoom drops the oldest entry of the user who has the most, so that one user's flood leaves the others' in place.
func (l *Log) makeRoom() {
	entries, most := map[string]int{}, ""
	for _, r := range l.refusals {
		if entries[r.User]++; entries[r.User] > entries[most] {
			most = r.User
		}
	}
	oldest := slices.IndexFunc(l.refusals, func(r Refusal) bool { return r.User == most })
	l.refusals = slices.Delete(l.refusals, oldest, oldest+1)
}

// Refusals returns the latest, with the newest first.
func (l *Log) Refusals() []Refusal {
	l.mu.Lock()
	defer l.mu.Unlock()
	latest := slices.Clone(l.refusals)
	slices.Reverse(latest)
	return latest
}

// ForgetRefusals leaves the file as it is.
func (l *Log) ForgetRefusals() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusals = nil
}
