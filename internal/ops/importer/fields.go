package importer

import (
	"slices"
	"strconv"

	"github.com/harrowgate/tappet/internal/resp"
)

// A field that expires may be gone from one side and not yet from the other. So it is no part of its key's digest, and is compared by itself.

// timedFields are those of a hash that expire. They do not change once it has been read.
type timedFields struct {
	ends    map[uint64]fieldEnd // They go by a hash of the name and the value.
	areSome bool                // The hash has other fields too.
}

// A fieldEnd is two times of this process's clock, between which a field expires.
type fieldEnd struct{ earliest, latest int64 }

// lingerMillisMax is how long a copy may still have a field that its original has lost, and pass for equal.
const lingerMillisMax = 250

func (f *timedFields) all() map[uint64]fieldEnd {
	if f == nil {
		return nil
	}
	return f.ends
}

// follow reports whether a copy has the original's fields, of which none expires earlier, and by how much one is certainly later.
func (f *timedFields) follow(original *timedFields) (follows bool, lateMillis int64) {
	if f == nil && original == nil {
		return true, 0
	}
	now := nowMillis()
	for field, wanted := range original.all() {
		end, has := f.all()[field]
		if !has {
			end.latest = now
		}
		if end.latest < wanted.earliest-earlyMillisMax {
			return false, 0
		}
		lateMillis = max(lateMillis, end.earliest-wanted.latest)
	}
	for field, end := range f.all() {
		if _, wanted := original.all()[field]; !wanted && end.earliest > now+lingerMillisMax {
			return false, 0
		}
	}
	return true, lateMillis
}

// endingBy returns the number of fields that may be gone by a time.
func (f *timedFields) endingBy(millis int64) (n int) {
	for _, end := range f.all() {
		if end.earliest <= millis {
			n++
		}
	}
	return n
}

// lastEnd returns the earliest time at which the hash may have no field left, or 0.
func (f *timedFields) lastEnd() (last int64) {
	if f != nil && !f.areSome {
		for _, end := range f.ends {
			last = max(last, end.earliest)
		}
	}
	return last
}

// asksExpiries reports whether the key's elements may expire. They are then held back from the digest until that is known.
func (r *reading) asksExpiries() bool { return r.kind == "hash" && r.features.fieldsExpire }

// askFieldExpiries returns nil if no fields are held back.
func (r *reading) askFieldExpiries() words {
	if len(r.heldBack) == 0 {
		return nil
	}
	command := words{"HPTTL", r.key, "FIELDS", strconv.Itoa(len(r.heldBack) / 2)}
	for pair := range slices.Chunk(r.heldBack, 2) {
		command = append(command, pair[0])
	}
	return command
}

// takeFieldExpiries takes the answer to that, which was asked for at the given time.
func (r *reading) takeFieldExpiries(sent int64, ttls resp.Value) error {
	pairs, heard := r.heldBack, nowMillis()
	if r.heldBack = nil; 2*len(ttls.Items) != len(pairs) {
		return errChanged
	}
	for i, ttl := range ttls.Items {
		var err error
		switch pair := pairs[2*i:][:2]; {
		case ttl.Int == -1:
			r.hasLasting, err = true, r.add("HSET", pair...)
		case ttl.Int < 0: // It has gone since the page was read.
		case !r.features.copiesExpire && !r.isCopy:
			err = refusal("some of its fields expire, which the target's cannot")
		default:
			if r.fields == nil {
				r.fields = &timedFields{ends: map[uint64]fieldEnd{}}
			}
			left := min(ttl.Int, 1<<62)
			r.fields.ends[hashOf("HSET", pair...)], err = fieldEnd{sent + left, heard + left + 1}, r.emit("HSET", pair...)
		}
		if err != nil {
			return err
		}
	}
	for i, ttl := range ttls.Items {
		if ttl.Int >= 0 {
			if err := r.emit(expireField, strconv.FormatInt(heard+min(ttl.Int, 1<<62)+1, 10), "FIELDS", "1", pairs[2*i]); err != nil {
				return err
			}
		}
	}
	if r.fields != nil {
		r.fields.areSome = r.hasLasting
	}
	return nil
}

// hasNoFields reports whether a hash that has been read had only fields that have expired. Valkey keeps such a key for a while.
func (r *reading) hasNoFields() bool { return r.asksExpiries() && !r.hasLasting && r.fields == nil }

// expireField is emitted with a time of this process's clock, which a draft turns into a length as it sends the command.
const expireField = "HPEXPIRE"

func withLives(piece []words) []words {
	for _, command := range piece {
		if command[0] == expireField {
			end, _ := strconv.ParseInt(command[2], 10, 64)
			command[2] = strconv.FormatInt(max(1, end-nowMillis()), 10)
		}
	}
	return piece
}
