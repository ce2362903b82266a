package command

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A Reply is a command's result, in no protocol's terms; each Verb says which parts it fills.
// Nothing else changes its bytes. Reusing one avoids allocation, and overwrites the values that it held.
type Reply struct {
	Err    Error // if not OK, the rest is empty
	Int    int64
	Frozen *kv.Frozen

	// Budget, if set, must agree before a large reply takes in a value. When it does not, the
	// values are Withheld. That changes nothing else: a write takes effect just the same.
	Budget   Budget
	Withheld bool

	data  []byte
	spans []span
	size  int // of the values and their spans
}

// A Budget keeps a few bytes of requests from costing gigabytes of replies.
type Budget interface{ Spend(bytes int) bool }

// FreeReplyBytes is the size up to which a reply does not ask its Budget.
const FreeReplyBytes = 1 << 10

// A span is a small value's place in Reply.data, or a large value. An absent value starts at -1.
type span struct {
	start, end int32
	large      *kv.Large
}

const spanBytes = 16

// ReplyBytesMax bounds the values of one reply.
const ReplyBytesMax = 16 << 20

// Len returns the number of values.
func (r *Reply) Len() int { return len(r.spans) }

// HeldBytes returns the size of r's own buffers.
func (r *Reply) HeldBytes() int { return cap(r.data) + cap(r.spans)*spanBytes }

// Value returns the i'th value, and false if its key was absent.
func (r *Reply) Value(i int) (value []byte, present bool) {
	s := r.spans[i]
	switch {
	case s.start < 0:
		return nil, false
	case s.large != nil:
		return kv.Value{Large: s.large}.Bytes(), true
	}
	return r.data[s.start:s.end:s.end], true
}

// Reset empties r. It keeps its Budget, and no more memory than a reply may use without asking that.
func (r *Reply) Reset() {
	data, spans := r.data[:0], r.spans[:0]
	if r.size > FreeReplyBytes {
		data, spans = nil, nil
	}
	*r = Reply{Budget: r.Budget, data: data, spans: spans}
}

func (r *Reply) fail(why Error) {
	r.Reset()
	r.Err = why
}

// Add appends a copy of b, or an absent value.
func (r *Reply) Add(b []byte, present bool) { r.add(kv.Value{Small: b}, present) }

func (r *Reply) add(v kv.Value, present bool) {
	cost := spanBytes + len(v.Bytes())
	asks := r.Budget != nil && r.size+cost > FreeReplyBytes
	if r.Withheld || asks && !r.Budget.Spend(cost) {
		r.Withheld = true
		return
	}
	s := span{start: -1}
	if present {
		s = span{int32(len(r.data)), int32(len(r.data) + len(v.Small)), v.Large}
		if len(v.Small) > cap(r.data)-len(r.data) {
			r.data = slices.Grow(r.data, len(r.data)+len(v.Small)) // append would grow it by too little
		}
		r.data = append(r.data, v.Small...)
	}
	r.spans = append(r.spans, s)
	r.size += cost
}

// An Error says why a command had no effect. Errors are stored in retry records: never renumber them.
type Error uint8

const (
	OK Error = iota
	Malformed
	NotInteger
	Overflow
	ReplyTooLarge
	TokenReused
	TokenTooNew
	TokenTooOld // the one error that leaves open whether an earlier attempt took effect
	_           // no longer used
	Restoring

	// Only a restore's own commands get these.
	NotEmpty
	OtherBackup
	Restored

	errorsEnd
)

// String returns the line that a client gets, with Redis's wording where Redis has the error.
func (e Error) String() string {
	return [...]string{
		OK:            "OK",
		Malformed:     "ERR malformed operation",
		NotInteger:    "ERR value is not an integer or out of range",
		Overflow:      "ERR increment or decrement would overflow",
		ReplyTooLarge: "ERR the reply would exceed 16 MiB; ask for fewer keys at a time",
		TokenReused:   "ERR this token was used with other arguments; make a new token for each write",
		TokenTooNew:   "ERR this token is over 30 s ahead of the cluster's clocks; check the client's clock",
		TokenTooOld:   "UNCERTAIN this token is too old to be remembered; read the key to learn what happened, and check the client's and the nodes' clocks",
		Restoring:     "LOADING the cluster is being restored from a backup, and serves once 'tappet restore' has finished; nothing was done",
		NotEmpty:      "ERR the group has keys",
		OtherBackup:   "ERR the group is not being restored from this backup",
		Restored:      "ERR the group's restore has finished",
	}[e]
}
