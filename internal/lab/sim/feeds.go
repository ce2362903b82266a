package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// Some runs have a feed on each roaming slot, and a reader that rebuilds the slot's strings from it. Each entry must follow from the one before,
// the rebuilt keys must be the store's at every id at which both are seen, and the entries must be those that the history calls for.

var fedNames = [...]string{"a", "b", "c", "note", "counter", "piped", "brief", "account"}

type fedKeys [len(fedNames)]history.Value

type feedID struct{ era, n int64 }

// A feedReader follows one slot's feed.
type feedReader struct {
	tag   int
	small bool // Its feed is trimmed so soon that it often has to start again.
	hint  *machine
	busy  bool

	declared, started bool
	since             int64 // When it last started.
	at                feedID
	keys              fedKeys
	fresh             [len(fedNames)]bool // No entry has named the key since the start.
	copies            map[int64]fedKeys   // The store's keys, by the id at which they were read.
	seen              map[string]int      // How often each change has come.
	caughtUp          bool                // The latest copy was of the reader's own id, and equal to its keys.
}

func (r *feedReader) stream() string { return key(r.tag, "feed") }

// startFeeds begins at some time in the run, so that a feed may find keys that have expired, or a slot on the move.
func (s *simulation) startFeeds() {
	s.startRoaming()
	for i, tag := range roamingTags {
		r := &feedReader{tag: tag, small: i == 0, hint: s.machines[0]}
		s.feeds = append(s.feeds, r)
		s.every(s.about(callGap), func() {
			if !s.lulled {
				s.holdBriefly(r)
			}
		})
		s.after(s.upTo(3*sec), func() {
			s.every(s.about(3*callGap), func() {
				if !s.lulled {
					s.followFeed(r, s.chance(0.2))
				}
			})
		})
	}
}

// holdBriefly makes a hold that ends about when the next one comes, so that its expiry is often owed then.
func (s *simulation) holdBriefly(r *feedReader) {
	op := history.Op{Kind: history.Set, Keys: []string{key(r.tag, "brief")}, Values: []string{fmt.Sprint("v", s.calls)}, TTL: oneOf(s.dice, ms, 20*ms, callGap)}
	s.sendByHints(s.newCall(r.tag, op, true), &r.hint)
}

// followFeed takes the reader's next step, unless it is in the middle of one.
func (s *simulation) followFeed(r *feedReader, compares bool) {
	if r.busy {
		return
	}
	c := s.newCall(r.tag, history.Op{Kind: history.Get, Keys: []string{r.stream()}}, false)
	switch {
	case !r.declared:
		limit := map[bool]string{true: "1500", false: "1000000"}[r.small]
		c.batch, c.parse = command.New("feed", r.stream(), "prefix", key(r.tag, ""), "maxbytes", limit), func([]history.Value) { r.declared = true }
	case !r.started || compares:
		var keys []string
		for _, name := range fedNames {
			keys = append(keys, key(r.tag, name))
		}
		c.batch = command.NewTransaction(command.New("mget", keys...), command.New("xinfo", "stream", r.stream()))
		c.parse = func(items []history.Value) { s.takeCopy(r, items) }
	default:
		c.batch = command.New("xread", "block", "100", "streams", r.stream(), fmt.Sprint(r.at.era, "-", r.at.n))
		c.blocks, c.parse = 100*ms, func(items []history.Value) { s.takeEntries(r, items) }
		s.marks["blocking pop sent"]++
	}
	s.sendByHints(c, &r.hint)
	r.busy, c.ended = true, func() { r.busy = false }
}

// readForFeed shows nothing about any key, so to the history the call has failed.
func (s *simulation) readForFeed(a *attempt) history.Outcome {
	a.parse(leavesOf(&a.Reply))
	return history.Failed
}

// leavesOf returns the items of a reply that hold no others.
func leavesOf(r *command.Reply) (items []history.Value) {
	for cursor := r.Cursor(); cursor.More(); {
		switch it := cursor.Next(); it.Kind {
		case reply.Array, reply.Set, reply.Map, reply.NullArray:
		default:
			items = append(items, valueOf(it))
		}
	}
	return items
}

func (s *simulation) feedID(v history.Value) (id feedID) {
	if _, err := fmt.Sscanf(v.Text, "%d-%d", &id.era, &id.n); err != nil {
		s.violated("a feed went wrong: %q is not an id", v.Text)
	}
	return id
}

func (s *simulation) takeCopy(r *feedReader, items []history.Value) {
	keys, id := fedKeys(items), s.feedID(items[slices.Index(items, history.Some("last-generated-id"))+1])
	if !r.started {
		r.started, r.since, r.at, r.keys = true, int64(s.now), id, keys
		r.copies, r.seen = map[int64]fedKeys{}, map[string]int{}
		for i := range r.fresh {
			r.fresh[i] = true
		}
	}
	r.caughtUp = id == r.at && keys == r.keys
	if id.era != r.at.era || id.n < r.at.n {
		s.violated("a feed went wrong: %s has gone back from %v to %v", r.stream(), r.at, id)
	}
	r.copies[id.n] = keys
	s.compareWithCopy(r)
}

// compareWithCopy allows the store to lack a key, whose expiry may be owed. The key's next entry then shows whether it was.
func (s *simulation) compareWithCopy(r *feedReader) {
	copied, found := r.copies[r.at.n]
	for i, v := range copied {
		if v.Present && v != r.keys[i] {
			s.violated("a feed went wrong: at %v it makes %s %v, but the store has %v", r.at, key(r.tag, fedNames[i]), r.keys[i], v)
		}
	}
	if found {
		s.marks["feed compared with the store"]++
	}
}

// takeEntries is given the stream's name, and then each entry's id and fields.
func (s *simulation) takeEntries(r *feedReader, items []history.Value) {
	for items = items[min(1, len(items)):]; len(items) > 0; {
		id, fields := s.feedID(items[0]), map[string]history.Value{}
		for items = items[1:]; len(items) > 0 && !strings.Contains(items[0].Text, "-"); items = items[2:] {
			fields[items[0].Text] = items[1]
		}
		if id != (feedID{r.at.era, r.at.n + 1}) {
			if r.started = false; !r.small || id.n <= r.at.n {
				s.violated("a feed went wrong: in %s, %v came after %v", r.stream(), id, r.at)
			}
			s.marks["feed's reader started again"]++
			return
		}
		r.at = id
		s.takeEntry(r, fields)
		s.compareWithCopy(r)
		if len(items) == 0 && !fields["last"].Present {
			s.violated("a feed went wrong: %s ends in the middle of a command, at %v", r.stream(), id)
		}
	}
}

func (s *simulation) takeEntry(r *feedReader, fields map[string]history.Value) {
	op, name := fields["op"].Text, fields["key"].Text
	i := slices.Index(fedNames[:], strings.TrimPrefix(name, key(r.tag, "")))
	if i < 0 {
		return
	}
	owedAtStart := op == "expired" && r.fresh[i] && !r.keys[i].Present
	if fields["old"] != r.keys[i] && !owedAtStart {
		s.violated("a feed went wrong: entry %v of %s is %v, but the key had %v", r.at, r.stream(), fields, r.keys[i])
	}
	r.keys[i], r.fresh[i] = fields["value"], false
	r.seen[name+" "+fields["value"].Text]++
	s.marks["feed reported "+op]++
}

// auditFeeds is for a healed cluster with no load. Once the last holds have ended, each reader must have exactly the store's keys.
func (s *simulation) auditFeeds() {
	for _, r := range s.feeds {
		r.caughtUp = false
		deadline, turn := s.now+20*sec, 0
		for ; !r.caughtUp || turn < 3; turn++ {
			s.followFeed(r, turn%2 == 0)
			s.within(2*callLength, 20*ms, func() bool { return !r.busy })
			if s.now > deadline {
				s.violated("a feed went wrong: it leaves the keys of %d as %v, which the store does not have", r.tag, r.keys)
			}
		}
		s.auditFedWrites(r)
	}
}

// auditFedWrites goes by the values of the writes, which all differ.
func (s *simulation) auditFedWrites(r *feedReader) {
	for _, op := range s.history {
		for i, name := range op.Keys {
			short, ours := strings.CutPrefix(name, key(r.tag, ""))
			if !ours || !slices.Contains(fedNames[:], short) || op.Kind == history.Get || op.Step(i).Kind != history.Set {
				continue
			}
			times := r.seen[name+" "+op.Step(i).Value]
			if op.Outcome == history.OK && op.Call > r.since && times == 0 || times > 1 || times > 0 && op.Outcome != history.OK && op.Outcome != history.Unknown {
				s.violated("a feed went wrong: it has %d entries for %+v", times, op)
			}
			s.marks["write looked for in a feed"]++
		}
	}
}
