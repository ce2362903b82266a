package command

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// The replies of these commands are compared with Valkey's in internal/lab/e2e/commands. These tests are of what that cannot see.

// line makes a command of words.
func line(text string) Batch {
	words := strings.Fields(text)
	return New(words[0], words[1:]...)
}

// grow sends a command with so many items, numbered from 0, a thousand at a time.
func grow(s *leader, command, item string, n int) {
	for from := 0; from < n; from += 1000 {
		text := []byte(command)
		for i := from; i < min(from+1000, n); i++ {
			text = fmt.Appendf(text, " "+item, i)
		}
		s.Apply(line(string(text)), nil)
	}
}

// words returns the strings of a reply.
func words(s *leader, b Batch) []string {
	return strings.FieldsFunc(do(s, b), func(r rune) bool { return strings.ContainsRune("[' ]", r) })
}

// Logs, snapshots and backups hold these bytes.
func TestTheEncodingsOfCollections(t *testing.T) {
	for command, want := range map[string]string{
		"hset k a 1":    "cd93a24961=31",
		"sadd k a":      "cd93a24961=",
		"zadd k 1.5 a":  "00bff800000000000061= cd93a24961=bff8000000000000",
		"zadd k -1.5 a": "004007ffffffffffff61= cd93a24961=4007ffffffffffff",
		"rpush k a b":   "80=61 8101=62",
		"lpush k a b c": "7efe=63 7f=62 80=61",
	} {
		s, b := newLeader(), line(command)
		do(s, b)
		var got []string
		for name, value := range s.Tx(b.Slot).Elements([]byte("k")).All() {
			got = append(got, fmt.Sprintf("%x=%x", name, value))
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s stored %s, not %s", command, got, want)
		}
	}
}

func TestScoresAndOrdinalsSortAsTheirNumbersDo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x, y := rapid.Float64().Draw(t, "x"), rapid.Float64().Draw(t, "y")
		a, b := new(Call).encodeScore(x), new(Call).encodeScore(y)
		if bytes.Compare(a, b) < 0 != (x < y) || decodeScore(a) != x {
			t.Fatalf("the scores are %x and %x", a, b)
		}
		m, n := rapid.Int64().Draw(t, "m"), rapid.Int64().Draw(t, "n")
		a, b = appendOrdinal(nil, m), appendOrdinal(nil, n)
		if back, rest := cutOrdinal(a); bytes.Compare(a, b) < 0 != (m < n) || back != m || len(rest) > 0 {
			t.Fatalf("the ordinals are %x and %x", a, b)
		}
	})
}

func TestThereIsAlwaysAPositionBetweenTwo(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		positions := [][]byte{nil, nil} // These stand for the ends.
		for range 300 {
			i := rapid.IntRange(1, len(positions)-1).Draw(t, "index")
			low, high := positions[i-1], positions[i]
			p := appendBetween(nil, low, high)
			if bytes.Compare(low, p) >= 0 || high != nil && bytes.Compare(p, high) >= 0 {
				t.Fatalf("%x is not between %x and %x", p, low, high)
			}
			positions = slices.Insert(positions, i, p)
		}
	})
}

func TestPositionsStayShortOnEitherSideOfAnItem(t *testing.T) {
	first, second := appendOrdinal(nil, 0), appendOrdinal(nil, 1)
	low, high := first, second
	for range 100_000 {
		low, high = appendBetween(nil, low, second), appendBetween(nil, first, high)
	}
	if len(low) > 5 || len(high) > 5 {
		t.Errorf("they have become %x and %x", low, high)
	}
}

func TestAScanFindsEachLastingMemberOnceWhileOthersComeAndGo(t *testing.T) {
	for _, c := range []struct{ add, item, remove, scan string }{
		{"hset k", "%s v", "hdel k", "hscan k %s match kept* count 50 novalues"},
		{"sadd k", "%s", "srem k", "sscan k %s match kept* count 50"},
		{"zadd k", "1 %s", "zrem k", "zscan k %s match kept* count 50 noscores"},
	} {
		s := newLeader()
		grow(s, c.add, fmt.Sprintf(c.item, "kept%d"), 3000)
		var found []string
		for cursor, call := "0", 0; cursor != "0" || call == 0; call++ {
			page := words(s, line(fmt.Sprintf(c.scan, cursor)))
			if cursor, found = page[0], append(found, page[1:]...); len(page) > 52 {
				t.Fatalf("one call found %d members", len(page)-1)
			}
			grow(s, c.add, fmt.Sprintf(c.item, fmt.Sprint(call, ":%d")), 40)
			grow(s, c.remove, fmt.Sprint(call-1, ":%d"), 30)
			s = reload(t, s)
		}
		slices.Sort(found)
		if len(found) != 3000 || len(slices.Compact(found)) != 3000 {
			t.Errorf("%s found %d members, or found one twice", c.scan, len(found))
		}
	}
}

func TestRandomMembersAreDrawnEvenly(t *testing.T) {
	s := newLeader()
	grow(s, "sadd s", "%d", 10)
	grow(s, "zadd z", "%d %[1]d", 10)
	for _, command := range []string{"srandmember s", "srandmember s 7", "srandmember s -7", "zrandmember z 3"} {
		counts, all := map[string]float64{}, 0.0
		for all < 10_000 {
			members := words(s, line(command))
			for i, member := range members {
				if slices.Contains(members[:i], member) && !strings.Contains(command, "-") {
					t.Fatalf("%s repeated a member: %s", command, members)
				}
				counts[member]++
				all++
			}
		}
		for i := range 10 {
			if share := counts[fmt.Sprint(i)] / all; math.Abs(share-0.1) > 0.015 {
				t.Errorf("%s gave member %d a share of %.3f", command, i, share)
			}
		}
	}
}

func TestSpopRemovesJustWhatItReturns(t *testing.T) {
	s := newLeader()
	grow(s, "sadd s", "%d", 1000)
	all := slices.Concat(words(s, line("spop s 400")), words(s, line("spop s")), words(s, line("smembers s")))
	slices.Sort(all)
	if len(all) != 1000 || len(slices.Compact(all)) != 1000 {
		t.Errorf("there are %d members, or one was returned and kept", len(all))
	}
	expect(t, s, line("scard s"), "599")
}

func TestARestoreAddsToACollectionUntilItsLifeEnds(t *testing.T) {
	s := newLeader()
	part := func(name string) Batch {
		return restoring(monday, cmd(FillCollection, "k", int(kv.List), 100, name, "item"))
	}
	do(s, restoring(monday, cmd(Close)))
	for _, name := range []string{"\x80", "\x7f", "\x80"} {
		expect(t, s, part(name), "OK")
	}
	expect(t, s, restoring(monday, line("llen k")), "2")
	expect(t, s, restoring(monday, line("pttl k")), "100")
	s.Advance(stamp{Log: time.Second})
	expect(t, s, part("\x80"), "OK")
	expect(t, s, restoring(monday, line("exists k")), "0")
	expect(t, s, restoring(monday, cmd(FillCollection, "k", int(kv.String), 0)), ErrSyntax)
}

// Whatever its arguments, a command gives one whole reply, changes nothing if it fails, and leaves no empty collection.
func FuzzCommands(f *testing.F) {
	for row := range Rows() {
		for _, rest := range []string{"%s", "%s 1", "%s a", "%s 0 -1", "%s {t}z", "%s 1 a", "2 %s {t}s", "{t}l 2 %s {t}z"} {
			for _, key := range []string{"{t}k", "{t}h", "{t}s", "{t}z", "{t}l"} {
				f.Add(row.Name + " " + fmt.Sprintf(rest, key))
			}
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		words := strings.Split(text, " ")
		row, b := Lookup([]byte(words[0])), New(words[0], words[1:]...)
		if row == nil || !b.WellFormed() {
			return
		}
		s := newLeader()
		do(s, transaction(line("set {t}k 10"), line("hset {t}h a 1"), line("sadd {t}s a 1"), line("zadd {t}z 1 a 2 b"), line("rpush {t}l a 1")))
		before, r := s.Digest(), new(Reply)
		s.Apply(b, r)
		if shown := show(r); (r.First().Kind == reply.Error || !b.Writes()) && s.Digest() != before {
			t.Fatalf("it changed something, and replied %s", shown)
		}
		for item := range s.All() {
			if item.Type != kv.String && s.Tx(item.Slot).Elements(item.Key).Len() == 0 {
				t.Fatalf("it left %s empty", item.Key)
			}
		}
	})
}
