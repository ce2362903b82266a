package command

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// model is the state machine written as plainly as possible, with times in whole milliseconds.
type model struct {
	now, wall int64
	lead      int64 // of now over wall, unless that has fallen by only a millisecond
	values    map[string]string
	expiries  map[string]int64
}

func (m *model) advance(now, wall int64) {
	m.now, m.wall = now, wall
	if change := now - wall - m.lead; change != 0 && change != -1 {
		m.lead = now - wall
	}
	for key, at := range m.expiries {
		if at <= now {
			delete(m.values, key)
			delete(m.expiries, key)
		}
	}
}

func (m *model) run(c Command) (r Reply) {
	if c.Verb == Get || c.Previous {
		for _, key := range c.Keys {
			value, present := m.values[string(key)]
			r.Add([]byte(value), present)
		}
	}
	millis := min(max(c.N, -1<<62), 1<<62) // so that the sums below cannot overflow
	proposed := map[Expiry]int64{Never: kv.Never, Keep: kv.Never, After: m.now + millis, At: millis + m.lead}[c.Expiry]
	if c.Expiry == At && millis <= m.wall {
		proposed = 0
	}
	for _, key := range c.Keys {
		value, present := m.values[string(key)]
		at, expiring := m.expiries[string(key)]
		if !map[Condition]bool{
			Always: true, IfAbsent: !present, IfPresent: present,
			IfEqual: present && value == string(c.Expect), IfDiffers: !present || value != string(c.Expect),
			IfLasting: present && !expiring, IfExpiring: expiring, IfExtends: expiring && proposed > at,
			IfShortens: present && proposed < cmp.Or(at, kv.Never), IfShortensXX: expiring && proposed < at,
		}[c.If] {
			return r
		}
	}
	for i, k := range c.Keys {
		key := string(k)
		value, present := m.values[key]
		switch {
		case c.Verb == Exists && present:
			r.Int++
		case c.Verb == Length:
			r.Int = int64(len(value))
		case c.Verb == TTL && !present:
			r.Int = -2
		case c.Verb == TTL:
			r.Int = cmp.Or(m.expiries[key], m.now-1) - m.now
		case c.Verb == Delete && present:
			delete(m.values, key)
			delete(m.expiries, key)
			r.Int++
		case c.Verb == Incr:
			n, ok := new(big.Int).SetString(value, 10)
			if !present {
				n = new(big.Int)
			} else if !ok || !n.IsInt64() || n.String() != value {
				return Reply{Err: NotInteger}
			}
			if !n.Add(n, big.NewInt(c.N)).IsInt64() {
				return Reply{Err: Overflow}
			}
			m.values[key], r.Int = n.String(), n.Int64()
		case c.Verb == Set, c.Verb == Expire && present:
			if r.Int = 1; c.Verb == Set {
				m.values[key] = string(c.Values[i])
			}
			if c.Expiry == Never {
				delete(m.expiries, key)
			} else if c.Expiry != Keep {
				m.expiries[key] = proposed
			}
		}
	}
	if c.Verb == Count {
		r.Int = int64(len(m.values))
	}
	m.advance(m.now, m.wall)
	return r
}

func drawCommand(t *rapid.T, wall int64) Command {
	values := rapid.SampledFrom([]string{"", "ann", "bob", "7", "07", "-0", "+1", "9223372036854775807", strings.Repeat("x", 9000)})
	c := Command{Verb: rapid.SampledFrom([]Verb{Get, Exists, TTL, Length, Count, Set, Set, Set, Delete, Incr, Expire}).Draw(t, "verb")}
	keys := 1
	switch c.Verb {
	case Count:
		keys = 0
	case Get, Exists, Set, Delete:
		keys = rapid.IntRange(1, 3).Draw(t, "keys")
	}
	for range keys {
		c.Keys = append(c.Keys, []byte(rapid.SampledFrom([]string{"", "a", "b", "c", "seat 1", "seat 2"}).Draw(t, "key")))
		c.Values = append(c.Values, []byte(values.Draw(t, "value")))
	}
	if c.Verb >= Set {
		c.Previous = rapid.Bool().Draw(t, "previous")
		if rapid.Bool().Draw(t, "conditional") {
			c.If, c.Expect = Condition(rapid.IntRange(1, int(IfShortensXX)).Draw(t, "if")), []byte(values.Draw(t, "expect"))
		}
		c.Expiry, c.N = Expiry(rapid.IntRange(0, int(At)).Draw(t, "expiry")), rapid.Int64Range(-2, 40).Draw(t, "n")
		if c.Expiry == At {
			c.N += wall
		}
		if c.Verb == Incr {
			c.N = rapid.SampledFrom([]int64{1, -1, math.MinInt64, math.MaxInt64}).Draw(t, "amount")
		}
	}
	return c
}

// Three leaders answer as the model does: one commits at once, one is also often rebuilt from its snapshot, and one commits late.
func TestAgreesWithModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := model{now: 1, lead: 1, values: map[string]string{}, expiries: map[string]int64{}}
		steady, restored := newLeader(), newLeader()
		late, start := newLateLeader(), stamp{Log: time.Millisecond}
		steady.Advance(start)
		restored.Advance(start)
		late.advance(start)
		both := func(c Command) {
			want := m.run(c)
			if got := late.do(c, (*kv.Draft).Admit); c.Verb != Count && got != show(&want) {
				t.Fatalf("over an overlay it got %.200s, want %.200s", got, show(&want))
			}
			for _, s := range []*leader{steady, restored} {
				if got := do(s, c); got != show(&want) {
					t.Fatalf("got %.200s, want %.200s", got, show(&want))
				}
			}
		}
		command := func(t *rapid.T) { both(drawCommand(t, m.wall)) }
		t.Repeat(map[string]func(*rapid.T){
			"command": command, "another command": command, "a third command": command,
			"crowd": func(t *rapid.T) { // enough keys that sweeping falls behind
				c := Command{Verb: Set, Expiry: After, N: rapid.Int64Range(1, 40).Draw(t, "ttl")}
				for i := range rapid.SampledFrom([]int{50, 2000}).Draw(t, "size") {
					c.Keys, c.Values = append(c.Keys, fmt.Append(nil, "seat ", i)), append(c.Values, []byte("eve"))
				}
				both(c)
			},
			"advance": func(t *rapid.T) {
				m.advance(m.now+rapid.Int64Range(0, 20).Draw(t, "ms"), rapid.Int64Range(0, 1000).Draw(t, "wall"))
				now := stamp{Log: time.Duration(m.now) * time.Millisecond, Wall: m.wall}
				steady.Advance(now)
				restored.Advance(now)
				late.advance(now)
			},
			"commit":  func(t *rapid.T) { late.commit(rapid.IntRange(0, len(late.entries)).Draw(t, "entries")) },
			"discard": func(t *rapid.T) { late.do(drawCommand(t, m.wall), (*kv.Draft).Discard) },
			"restore": func(t *rapid.T) { restored = reload(t, restored) },
			"scan": func(t *rapid.T) {
				count := rapid.Int64Range(0, 300).Draw(t, "count")
				got := scanAll(steady, count, func() {})
				if !slices.Equal(got, scanAll(restored, count, func() {})) {
					t.Fatal("replicas scan differently")
				}
				if slices.Sort(got); !slices.Equal(got, slices.Sorted(maps.Keys(m.values))) {
					t.Fatalf("scanned %d keys of %d", len(got), len(m.values))
				}
			},
			"": func(t *rapid.T) {
				if steady.Digest() != restored.Digest() {
					t.Fatal("digests differ")
				}
			},
		})
		late.advance(stamp{Log: late.Log + 1})
		late.commit(len(late.entries))
		if late.Digest() != steady.Digest() || late.overlay.Bytes() != 0 {
			t.Fatalf("committing late made another state, or left %d bytes in the overlay", late.overlay.Bytes())
		}
	})
}

// A lateLeader keeps its entries until it is told to commit them.
type lateLeader struct {
	*leader
	overlay *kv.Overlay
	entries [][]byte
}

func newLateLeader() *lateLeader {
	l := newLeader()
	return &lateLeader{leader: l, overlay: kv.NewOverlay(l.State)}
}

func (l *lateLeader) do(c Command, end func(*kv.Draft)) string {
	var r Reply
	draft := l.overlay.Draft(l.Log)
	l.runner.Run(draft, c.Append(nil), Clocks{Wall: l.Wall}, &r)
	end(draft)
	return show(&r)
}

func (l *lateLeader) advance(to stamp) {
	if to.Log > l.Log {
		l.overlay.Stamp(l.Log)
		l.entries = append(l.entries, slices.Clone(l.overlay.Seal()))
	}
	l.stamp = to
	l.runner.followWall(to.Log, to.Wall)
}

func (l *lateLeader) commit(entries int) {
	for _, entry := range l.entries[:entries] {
		l.State.Apply(entry)
		l.overlay.Trim()
	}
	l.entries = l.entries[entries:]
}
