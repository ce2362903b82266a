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
	"github.com/harrowgate/tappet/internal/wire"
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

// An action is what a command means, apart from how it is spelt.
type action struct {
	name         string
	keys, values []string
	condition    string // An option such as "nx", or several.
	expected     string
	get          bool
	unit         string // "px", "pxat", "keepttl" or nothing.
	n            int64
}

func (a action) batch() Batch {
	var words []string
	if a.name == "msetex" || a.name == "mdelifeq" {
		words = append(words, fmt.Sprint(len(a.keys)))
	}
	for i, key := range a.keys {
		if words = append(words, key); a.sets() {
			words = append(words, a.values[i])
		}
	}
	switch {
	case a.name == "mdelifeq":
		return New(a.name, append(words, a.expected)...)
	case a.name == "incrby" || strings.HasPrefix(a.name, "pexpire"):
		words = append(words, fmt.Sprint(a.n))
	case a.unit == "keepttl":
		words = append(words, a.unit)
	case a.unit != "":
		words = append(words, a.unit, fmt.Sprint(a.n))
	}
	if words = append(words, strings.Fields(a.condition)...); strings.HasPrefix(a.condition, "if") {
		words = append(words, a.expected)
	}
	if a.get {
		words = append(words, "get")
	}
	return New(a.name, words...)
}

func (a action) sets() bool { return a.name == "set" || a.name == "msetex" }

// run returns the reply as show has it.
func (m *model) run(a action) string {
	var found []string
	for _, key := range a.keys {
		value, present := m.values[key]
		found = append(found, map[bool]string{false: "nil", true: "'" + value + "'"}[present])
	}
	n, err := m.apply(a)
	m.advance(m.now, m.wall)
	switch {
	case err != nil:
		return err.Error()
	case a.name == "mget":
		return "[" + strings.Join(found, " ") + "]"
	case a.get || a.name == "get" || a.name == "getdel":
		return found[0]
	case a.name == "set":
		return []string{"nil", "OK"}[n]
	case a.name == "mdelifeq":
		n = min(n, 1)
	}
	return fmt.Sprint(n)
}

func (m *model) allows(a action, key string, proposed int64) bool {
	value, present := m.values[key]
	at, expiring := m.expiries[key]
	if strings.HasPrefix(a.name, "pexpire") {
		return present && map[string]bool{
			"": true, "nx": !expiring, "xx": expiring, "gt": expiring && proposed > at,
			"lt": proposed < cmp.Or(at, kv.Never), "xx lt": expiring && proposed < at,
		}[a.condition]
	}
	return map[string]bool{
		"": true, "nx": !present, "xx": present, "ifeq": present && value == a.expected, "ifne": !present || value != a.expected,
	}[a.condition]
}

func (m *model) apply(a action) (result int64, err error) {
	proposed := map[string]int64{"px": m.now + a.n, "pxat": a.n + m.lead}[a.unit]
	if a.unit == "pxat" && a.n <= m.wall {
		proposed = 0
	}
	switch {
	case a.name == Count:
		return int64(len(m.values)), nil
	case a.sets() && strings.HasPrefix(a.unit, "px") && a.n <= 0:
		return 0, errExpiry([]byte(a.name))
	case slices.ContainsFunc(a.keys, func(key string) bool { return !m.allows(a, key, proposed) }):
		return 0, nil
	}
	for i, key := range a.keys {
		value, present := m.values[key]
		switch a.name {
		case "exists":
			result += int64(wire.Bit(present))
		case "strlen":
			result = int64(len(value))
		case "pttl":
			if result = cmp.Or(m.expiries[key], m.now-1) - m.now; !present {
				result = -2
			}
		case "del", "getdel", "delex", "mdelifeq":
			delete(m.values, key)
			delete(m.expiries, key)
			result += int64(wire.Bit(present))
		case "persist":
			result = min(m.expiries[key], 1)
			delete(m.expiries, key)
		case "incrby":
			n, ok := new(big.Int).SetString(value, 10)
			if !present {
				n = new(big.Int)
			} else if !ok || !n.IsInt64() || n.String() != value {
				return 0, ErrNotInteger
			}
			if !n.Add(n, big.NewInt(a.n)).IsInt64() {
				return 0, errOverflow
			}
			m.values[key], result = n.String(), n.Int64()
		case "set", "msetex", "pexpire", "pexpireat":
			if result = 1; a.sets() {
				m.values[key] = a.values[i]
			}
			if a.unit == "" {
				delete(m.expiries, key)
			} else if a.unit != "keepttl" {
				m.expiries[key] = proposed
			}
		}
	}
	return result, nil
}

func drawAction(t *rapid.T, wall int64) action {
	values := rapid.SampledFrom([]string{"", "ann", "bob", "7", "07", "-0", "+1", "9223372036854775807", strings.Repeat("x", 9000)})
	oneOf := func(what string, words ...string) string { return rapid.SampledFrom(words).Draw(t, what) }
	a := action{name: oneOf("name", "get", "mget", "exists", "pttl", "strlen", Count, "set", "set", "set", "msetex", "msetex",
		"del", "getdel", "delex", "mdelifeq", "incrby", "pexpire", "pexpireat", "persist")}
	a.expected, a.n = values.Draw(t, "expected"), rapid.Int64Range(-2, 40).Draw(t, "n")
	keys := 1
	if a.name == Count {
		keys = 0
	} else if a.name[0] == 'm' || a.name == "exists" || a.name == "del" {
		keys = rapid.IntRange(1, 3).Draw(t, "keys")
	}
	for range keys {
		a.keys = append(a.keys, oneOf("key", "", "a", "b", "c", "seat 1", "seat 2"))
		a.values = append(a.values, values.Draw(t, "value"))
	}
	switch a.name {
	case "set", "msetex":
		a.condition, a.unit = oneOf("if", "", "", "", "nx", "xx", "ifeq", "ifne"), oneOf("unit", "", "keepttl", "px", "pxat")
		a.get = a.name == "set" && rapid.Bool().Draw(t, "get")
	case "delex":
		a.condition = oneOf("if", "", "ifeq", "ifne")
	case "mdelifeq":
		a.condition = "ifeq"
	case "pexpire", "pexpireat":
		a.condition, a.unit = oneOf("if", "", "", "nx", "xx", "gt", "lt", "xx lt"), "px"+strings.TrimPrefix(a.name, "pexpire")
	case "incrby":
		a.n = rapid.SampledFrom([]int64{1, -1, math.MinInt64, math.MaxInt64}).Draw(t, "amount")
	}
	if a.unit == "pxat" {
		a.n += wall
	}
	return a
}

// batchOf makes a transaction of several actions. All keys are kept in slot 0, whatever they hash to.
func batchOf(actions ...action) Batch {
	var all []Batch
	for _, a := range actions {
		all = append(all, a.batch())
	}
	if all[0].Slot = 0; len(all) == 1 {
		return all[0]
	}
	return transaction(all...)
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
		both := func(actions ...action) {
			var replies []string
			for _, a := range actions {
				replies = append(replies, m.run(a))
			}
			b, want := batchOf(actions...), strings.Join(replies, " ")
			if b.Transaction {
				want = "[" + want + "]"
			}
			if got := late.do(b, (*kv.Draft).Admit); !b.WholeGroup() && got != want {
				t.Fatalf("over an overlay it got %.200s, want %.200s", got, want)
			}
			for _, s := range []*leader{steady, restored} {
				if got := do(s, b); got != want {
					t.Fatalf("got %.200s, want %.200s", got, want)
				}
			}
		}
		command := func(t *rapid.T) { both(drawAction(t, m.wall)) }
		t.Repeat(map[string]func(*rapid.T){
			"command": command, "another command": command, "a third command": command,
			"transaction": func(t *rapid.T) {
				actions := []action{{name: "get", keys: []string{"a"}}}
				for range 4 {
					actions = append(actions, drawAction(t, m.wall))
				}
				both(slices.DeleteFunc(actions, func(a action) bool { return a.name == Count })...)
			},
			"crowd": func(t *rapid.T) { // enough keys that sweeping falls behind
				a := action{name: "msetex", unit: "px", n: rapid.Int64Range(1, 40).Draw(t, "ttl")}
				for i := range rapid.SampledFrom([]int{50, 2000}).Draw(t, "size") {
					a.keys, a.values = append(a.keys, fmt.Sprint("seat ", i)), append(a.values, "eve")
				}
				both(a)
			},
			"advance": func(t *rapid.T) {
				m.advance(m.now+rapid.Int64Range(0, 20).Draw(t, "ms"), rapid.Int64Range(0, 1000).Draw(t, "wall"))
				now := stamp{Log: time.Duration(m.now) * time.Millisecond, Wall: m.wall}
				steady.Advance(now)
				restored.Advance(now)
				late.advance(now)
			},
			"commit":  func(t *rapid.T) { late.commit(rapid.IntRange(0, len(late.entries)).Draw(t, "entries")) },
			"discard": func(t *rapid.T) { late.do(batchOf(drawAction(t, m.wall)), (*kv.Draft).Discard) },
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

func (l *lateLeader) do(c Batch, end func(*kv.Draft)) string {
	var r Reply
	draft := l.overlay.Draft(l.Log)
	l.runner.Run(draft, &c, Clocks{Wall: l.Wall}, &r)
	end(draft)
	return show(&r)
}

func (l *lateLeader) advance(to stamp) {
	if to.Log > l.Log {
		l.overlay.Stamp(l.Log)
		l.entries = append(l.entries, slices.Clone(l.overlay.Seal()))
	}
	l.stamp = to
	l.runner.call.advance(to.Log, to.Wall)
}

func (l *lateLeader) commit(entries int) {
	for _, entry := range l.entries[:entries] {
		l.State.Apply(entry)
		l.overlay.Trim()
	}
	l.entries = l.entries[entries:]
}
