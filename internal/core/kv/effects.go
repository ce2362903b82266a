package kv

import (
	"bytes"
	"encoding/binary"
	"iter"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// An Effect is one change to a state. A log entry is a series of them, and begins with a Stamp.
// Each is stored as its kind, key, value and number.
type Effect struct {
	Kind       Kind
	Key, Value []byte
	N          uint64
}

// A Kind is what an effect does. Kinds are stored in the log: never renumber them.
//
// A life is the milliseconds from the last stamp to an expiry, or 0 for none. An effect may refer
// to what a key holds, since every replica applies it at exactly the stamp at which it was decided.
type Kind uint8

const (
	Stamp    Kind = iota + 1 // log time becomes N nanoseconds
	Put                      // Key holds Value, with a life of N
	Remove                   // Key goes
	Renew                    // Key keeps its value, with a life of N
	Remember                 // the token Key has the record Value, with a life of N
	Attach                   // the record of the token Value also holds what Key holds
	Restore                  // the Restoration becomes Value
	Exhaust                  // no token runs that was made from Unix millisecond N to the one in Value
)

// errNewerEffect ends the process. Other replicas have applied the effect, so one that went on would answer differently.
const errNewerEffect = "the log holds a kind of write that this version of Tappet does not know, so this node stops; " +
	"its data is sound: start it with the newer version that the other nodes run"

func (e Effect) append(b []byte) []byte {
	return binary.AppendUvarint(wire.AppendBytes(wire.AppendBytes(append(b, byte(e.Kind)), e.Key), e.Value), e.N)
}

// Effects yields an entry's effects, which point into it. One that is cut short has no Kind.
func Effects(entry []byte) iter.Seq[Effect] {
	return func(yield func(Effect) bool) {
		for d := wire.NewDecoder(entry); d.More(); {
			e := Effect{Kind(d.Take(1)[0]), d.Bytes(), d.Bytes(), d.Uint()}
			if d.Err() != nil {
				e = Effect{}
			}
			if !yield(e) {
				return
			}
		}
	}
}

// Apply applies committed entries. It never refuses, but panics if only a later version could have made one.
func (s *State) Apply(entries ...[]byte) {
	for _, entry := range entries {
		for e := range Effects(entry) {
			if e.Kind == Put || e.Kind == Remove || e.Kind == Renew {
				s.prefetcher.Add(s, e.Key)
			}
			if s.window = append(s.window, e); s.prefetcher.Full() || len(s.window) == windowMax {
				s.applyWindow()
			}
		}
	}
	s.applyWindow()
	s.keys.shed()
	s.retries.shed()
}

const windowMax = 4 * prefetchMax

func (s *State) applyWindow() {
	s.prefetcher.Run()
	for _, e := range s.window {
		s.apply(e)
	}
	clear(s.window)
	s.window = s.window[:0]
}

func (s *State) apply(e Effect) {
	switch e.Kind {
	case Stamp:
		s.advance(time.Duration(e.N))
	case Put:
		s.keys.put(rankOf(e.Key), e.Key, ValueOf(e.Value), s.expiryAfter(e.N))
	case Remove:
		s.keys.remove(rankOf(e.Key), e.Key)
	case Renew:
		v, _, _ := s.Get(e.Key)
		s.keys.put(rankOf(e.Key), e.Key, s.borrow(v), s.expiryAfter(e.N))
	case Remember:
		token, expiry := Token(e.Key), s.expiryAfter(e.N)
		s.retries.put(token.rank(), e.Key, Value{Small: e.Value}, expiry)
		s.ran.note(token.UnixMilli(), expiry)
	case Attach:
		v, _, _ := s.Get(e.Key)
		if v.Large == nil { // the leader's version may draw the line elsewhere
			v.Large = &Large{bytes: bytes.Clone(v.Small)}
		}
		rank := Token(e.Value).rank()
		record, expiry, _ := s.retries.get(rank, e.Value)
		s.retries.put(rank, e.Value, s.borrow(Value{record.Small, v.Large}), expiry)
	case Restore:
		d := wire.NewDecoder(e.Value)
		s.restoration = restorationOf(d.Uint)
	case Exhaust:
		to, _ := binary.Varint(e.Value)
		s.spend(int64(e.N), to)
	default:
		panic(errNewerEffect)
	}
}

// borrow returns a value of a table in a form that can be put back, until the next call.
func (s *State) borrow(v Value) Value {
	s.buffer = append(s.buffer[:0], v.Small...)
	return Value{s.buffer, v.Large}
}

func (c clock) expiryAfter(life uint64) int64 {
	if life == 0 {
		return Never
	}
	return c.now.Milliseconds() + int64(life)
}

// lifeUntil is for an expiry that is yet to come.
func (c clock) lifeUntil(expiry int64) uint64 {
	if expiry == Never {
		return 0
	}
	return uint64(expiry - c.now.Milliseconds())
}
