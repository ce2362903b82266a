package sim

import (
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/history"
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

	arrivals  int
	writtenAt map[string]time.Duration // The stamp of each key's last write, since keysAt.
}

type sentWrite struct {
	*group.Request
	*call
	arrival int // its place among all writes, which orderAsRun must not lose
}

type stored struct {
	value  string
	expiry int64
}

// expectWrite is called in the order in which a node is given its requests.
func (s *simulation) expectWrite(req *group.Request, c *call) {
	if l := &s.ledgers[req.Group]; req.Writes() && !c.roams() {
		l.arrivals++
		l.sent = append(l.sent, sentWrite{req, c, l.arrivals})
	}
}

func (e *effects) takeKeysFrom(state *kv.State) {
	e.keys, e.writtenAt = map[string]stored{}, map[string]time.Duration{}
	for item := range state.All() {
		_, expiry, _ := state.Tx(item.Slot).Get(item.Key)
		e.keys[string(item.Key)] = stored{string(item.Value), expiry}
	}
}

// auditEffects is given the committed entries in order.
func (s *simulation) auditEffects(l *ledger, term uint64, entry []byte) {
	if s.marks["script ran"]+s.marks["blocking pop sent"] > 0 {
		s.orderAsRun(l, term)
	}
	logged := slices.DeleteFunc(slices.Collect(kv.Effects(entry)), func(e kv.Effect) bool { return s.unaudited(e) || s.isOfAShop(e) })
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

// orderAsRun allows for slow scripts and blocked pops, which let other connections go first. No write may pass one of its own connection.
func (s *simulation) orderAsRun(l *ledger, term uint64) {
	ranAt := func(w sentWrite) []int64 {
		in, at, ok := w.Logged()
		if !ok || in != term {
			return nil
		}
		return []int64{int64(at), int64(w.Offset())}
	}
	slices.SortFunc(l.sent, func(a, b sentWrite) int { return a.arrival - b.arrival })
	last := map[*connection][]int64{}
	for _, w := range l.sent {
		if at := ranAt(w); at != nil {
			if slices.Compare(at, last[w.connection()]) < 0 {
				s.violated("pipelined calls took effect out of order: %v ran too soon", w.call)
			}
			last[w.connection()] = at
		}
	}
	slices.SortStableFunc(l.sent, func(a, b sentWrite) int { return slices.Compare(ranAt(a), ranAt(b)) })
}

// connection is nil for all that nodes write themselves. An echo has the same Session as those, but a connection of its own.
func (w sentWrite) connection() *connection {
	if a, ok := w.Caller.(*attempt); ok {
		return a.conn
	}
	return nil
}

// Of a record, only the slot is known here.
func matches(got, want kv.Effect) bool {
	if got.Kind == kv.Remember {
		got.Value, got.N = got.Value[:2], 0
	}
	return got.Kind == want.Kind && got.N == want.N && string(got.Key) == string(want.Key) && string(got.Value) == string(want.Value)
}

// effectsOf runs a write on the ledger's keys. It goes by what the client meant, and shares nothing with package command.
func (s *simulation) effectsOf(l *ledger, w sentWrite, now time.Duration) (all []kv.Effect) {
	if l.keys == nil {
		return nil
	}
	if w.token {
		if l.tokens[w.Token] {
			s.violated("a token ran twice: %v", w.call)
		}
		l.tokens[w.Token] = true
		all = append(all, kv.Effect{Kind: kv.Remember, Key: w.Token[:], Value: binary.BigEndian.AppendUint16(nil, placement.Slot([]byte(w.Keys[0])))})
	}
	if w.collection != nil {
		return all
	}
	if w.watch != nil {
		if aborted(&w.Reply) { // A leader may always abort it.
			return all
		}
		s.auditWatch(l, w.call)
	}
	for i, key := range w.Keys {
		old, present := l.get(key, now)
		step := w.Step(i)
		equal := present && old.value == step.Expect
		if step.If == history.IfAbsent && present || step.If == history.IfPresent && !present || step.If == history.IfEquals && !equal || step.If == history.IfDiffers && equal {
			return all
		}
	}
	expiry := int64(kv.Never)
	if w.TTL > 0 {
		expiry = kv.MillisUp(now) + w.TTL.Milliseconds()
	}
	for i, key := range w.Keys {
		next, present := l.get(key, now)
		e := kv.Effect{Kind: kv.Put, Key: []byte(key)}
		switch step := w.Step(i); {
		case step.Kind == history.Set:
			next = stored{step.Value, expiry}
		case step.Kind == history.Incr:
			n, _ := strconv.ParseInt(next.value, 10, 64)
			next.value = strconv.FormatInt(n+step.By, 10)
		case step.Kind == history.Get || !present:
			continue
		case step.Kind == history.Expire:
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
		l.keys[key], l.writtenAt[key], all = next, now, append(all, e)
	}
	return all
}

func (e *effects) get(key string, now time.Duration) (_ stored, present bool) {
	if old := e.keys[key]; old.expiry > now.Milliseconds() {
		return old, true
	}
	return stored{expiry: kv.Never}, false
}
