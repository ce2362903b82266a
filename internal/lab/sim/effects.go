package sim

import (
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Each effect in the committed log must be what a write that was sent, and not refused, would do at that
// place. A request says where its effects are, but that is only a hint: they are worked out afresh here.
type effects struct {
	sent   []sentWrite       // that have yet to be found in the log
	keys   map[string]stored // nil from an entry that nobody saw, until they are taken from a replica
	keysAt uint64            // the index at which they last were
	tokens map[kv.Token]bool // that have had a record
}

type sentWrite struct {
	*group.Request
	*call
}

type stored struct {
	value  string
	expiry int64
}

// expectWrite is called in the order in which a node is given its requests.
func (s *simulation) expectWrite(req *group.Request, c *call) {
	if l := &s.ledgers[req.Group]; req.Op.Writes() {
		l.sent = append(l.sent, sentWrite{req, c})
	}
}

func (e *effects) takeKeysFrom(state *kv.State) {
	e.keys = map[string]stored{}
	for item := range state.All() {
		_, expiry, _ := state.Get(item.Key)
		e.keys[string(item.Key)] = stored{string(item.Value), expiry}
	}
}

// auditEffects is given the committed entries in order.
func (s *simulation) auditEffects(l *ledger, term uint64, entry []byte) {
	logged := slices.DeleteFunc(slices.Collect(kv.Effects(entry)), func(e kv.Effect) bool { return e.Kind == kv.Seed })
	for len(logged) > 0 {
		if logged[0].Kind != kv.Stamp {
			s.violated("the log holds a write that no client sent: %+v", logged[0])
		}
		now, n := time.Duration(logged[0].N), 1
		l.sent = slices.DeleteFunc(l.sent, func(w sentWrite) bool {
			in, at, ok := w.Logged()
			if !ok || in != term || at != now {
				return ok && in < term || !ok && w.Request.Outcome != 0
			}
			w.committed++
			s.auditRefusals(w.call)
			for _, want := range s.effectsOf(l, w, now) {
				if n == len(logged) || !matches(logged[n], want) {
					s.violated("an effect is not what its command would do: %v should have logged %+v, in %+v", w.call, want, logged)
				}
				n++
			}
			return true
		})
		for l.keys == nil && n < len(logged) && logged[n].Kind != kv.Stamp {
			n++
		}
		logged = logged[n:]
	}
}

// Of a record, only the slot is known here.
func matches(got, want kv.Effect) bool {
	if got.Kind == kv.Remember {
		got.Value, got.N = got.Value[:2], 0
	}
	return got.Kind == want.Kind && got.N == want.N && string(got.Key) == string(want.Key) && string(got.Value) == string(want.Value)
}

// effectsOf runs a write on the ledger's keys. It knows only what the simulator's clients and controllers send.
func (s *simulation) effectsOf(l *ledger, w sentWrite, now time.Duration) (all []kv.Effect) {
	var c command.Command
	if c.Decode(w.Request.Op); l.keys == nil {
		return nil
	}
	if w.token {
		if l.tokens[c.Token] {
			s.violated("a token ran twice: %v", w.call)
		}
		l.tokens[c.Token] = true
		all = append(all, kv.Effect{Kind: kv.Remember, Key: c.Token[:], Value: binary.BigEndian.AppendUint16(nil, placement.Slot(c.Keys[0]))})
	}
	get := func(key []byte) (stored, bool) {
		if old := l.keys[string(key)]; old.expiry > now.Milliseconds() {
			return old, true
		}
		return stored{expiry: kv.Never}, false
	}
	for _, key := range c.Keys {
		old, present := get(key)
		equal := present && old.value == string(c.Expect)
		if c.If == command.IfAbsent && present || c.If == command.IfPresent && !present || c.If == command.IfEqual && !equal || c.If == command.IfDiffers && equal {
			return all
		}
	}
	expiry := int64(kv.Never)
	if c.Expiry == command.After {
		expiry = kv.MillisUp(now) + c.N
	}
	for i, key := range c.Keys {
		next, present := get(key)
		e := kv.Effect{Kind: kv.Put, Key: key}
		switch {
		case c.Verb == command.Set:
			next = stored{string(c.Values[i]), expiry}
		case c.Verb == command.Incr:
			n, _ := strconv.ParseInt(next.value, 10, 64)
			next.value = strconv.FormatInt(n+c.N, 10)
		case !present:
			continue
		case c.Verb == command.Expire:
			e.Kind, next.expiry = kv.Renew, expiry
		default:
			e.Kind, next = kv.Remove, stored{}
		}
		if e.Kind == kv.Put {
			e.Value = []byte(next.value)
		}
		if e.Kind != kv.Remove && next.expiry != kv.Never {
			e.N = uint64(next.expiry - now.Milliseconds())
		}
		l.keys[string(key)], all = next, append(all, e)
	}
	return all
}
