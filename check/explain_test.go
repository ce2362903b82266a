package check_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

// A fault's name is the first that is listed. The others are what clients may truly see of it: a
// write that is gone makes a later read stale, and so does one that is torn, of the key that it missed.
var namesOf = map[fault][]string{
	staleRead:    {"stale read"},
	lostWrite:    {"lost write", "stale read"},
	appliedTwice: {"applied twice"},
	tornWrite:    {"torn write", "stale read"},
	earlyExpiry:  {"early expiry"},
	garbage:      {"phantom value"},
}

func drawFaulty(r *rand.Rand) shape {
	register, keys := severalKeys{1, 1, 0.6, oneOf(r, 0, 0.3), false}.shape(), severalKeys{3, 3, 0.6, oneOf(r, 0, 0.3), r.IntN(2) == 0}.shape()
	counts, swaps := count(0.6, oneOf(r, []int64{1}, []int64{-1, -2}, []int64{1, -1})...), fiveValues()
	counts.blind = r.IntN(2) == 0
	f := oneOf(r, slices.Sorted(maps.Keys(namesOf))...)
	s := oneOf(r, map[fault][]shape{
		staleRead: {register, keys, counts, swaps, list(0.6)}, lostWrite: {register, keys, counts, swaps, list(0.6), holds(0.6, 1000*ms)},
		appliedTwice: {counts, list(0.6)}, tornWrite: {keys}, earlyExpiry: {holds(0.6, 20*ms)}, garbage: {register, keys, counts, swaps, list(0.6)},
	}[f]...)
	s.ops, s.clients, s.unknown, s.fault, s.share = 20+r.IntN(100), 1+r.IntN(4), oneOf(r, 0, 0, 0.05), f, oneOf(r, 0.05, 0.3)
	return s
}

func TestNoPlantedFaultIsMisnamed(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	named := map[fault]map[string]int{}
	eachSeed(t, 5000, func(seed uint64) (bool, error) {
		s := drawFaulty(rand.New(rand.NewPCG(seed, 5)))
		s.seed = seed
		ops := s.history()
		file, err := check.Ops(t.Context(), ops, unhurried)
		stream, _ := check.FollowEagerly(t.Context(), streamOf(ops, 1), unhurried, 5*ms)
		for _, result := range []check.Result{file, stream} {
			// A cycle and a contradiction say only that there is no order.
			if err != nil || result.Verdict == check.Invalid && !slices.Contains(append([]string{"cycle", "contradiction"}, namesOf[s.fault]...), result.Anomaly) {
				return true, fmt.Errorf("%s: %v\n%s\n%s", s.fault, err, dump(ops), result)
			}
		}
		if file.Verdict != check.Invalid {
			return false, nil
		}
		mu.Lock()
		defer mu.Unlock()
		if named[s.fault] == nil {
			named[s.fault] = map[string]int{}
		}
		named[s.fault][file.Anomaly]++
		return true, nil
	})
	for f, names := range named {
		var all int
		for _, n := range names {
			all += n
		}
		if t.Log(f, names); all > 100 && (names[namesOf[f][0]] == 0 || names["cycle"]+names["contradiction"] > all/2) {
			t.Error("too few of those got their name")
		}
	}
}

func TestExplanationsThatWereOnceFalse(t *testing.T) {
	same := func(f, value string) string { return ednOp(f, value, value) }
	for _, c := range []struct{ name, text, want string }{
		{"a lost increment", ednOp("read", "nil", "0") + same("add", "1") + same("add", "1") + ednOp("read", "nil", "1"), "stale read"},
		{"a lost append", same("txn", "[[:append 1 2]]") + same("txn", "[[:append 1 20]]") + same("txn", "[[:append 1 3]]") +
			ednOp("txn", "[[:r 1 nil]]", "[[:r 1 [2 20]]]"), "stale read"},
		{"a hole in a list", same("txn", "[[:append 1 2]]") + same("txn", "[[:append 1 20]]") + ednOp("txn", "[[:r 1 nil]]", "[[:r 1 [20]]]"), "lost write"},
		{"a value that nobody wrote", same("write", "1") + ednOp("read", "nil", "7"), "phantom value"},
	} {
		if result, err := check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", c.text)}, unhurried); result.Anomaly != c.want {
			t.Errorf("%s: %v\n%s", c.name, err, result)
		}
	}
}

func TestACommittedWriteOfTwoKeysIsStillOneOperation(t *testing.T) {
	keys, two := []string{"a", "b"}, history.Some("2")
	ops := []history.Op{
		{Kind: history.Incr, Keys: keys, By: 2, Saw: []history.Value{two, two}, Call: 1, Return: 2, Outcome: history.OK},
		{Kind: history.Set, Keys: keys, Values: []string{"0", "0"}, If: history.IfEquals, Expect: "2", Call: 6, Return: 7, Outcome: history.Refused},
	}
	result, err := check.FollowEagerly(t.Context(), streamOf(ops, 1), unhurried, 0)
	if len(result.Core) != 2 || result.Core[0].Line != 1 || strings.Contains(result.String(), "before itself") {
		t.Errorf("%v\n%s", err, result)
	}
}

func TestALongCoreIsFolded(t *testing.T) {
	// Each of twenty increments is needed to show that the read is one short.
	var ops []history.Op
	for i := range int64(20) {
		ops = append(ops, history.Op{Kind: history.Incr, Keys: oneKey, Call: 2 * i, Return: 2*i + 1, Outcome: history.OK})
	}
	ops = append(ops, history.Op{Kind: history.Get, Keys: oneKey, Saw: []history.Value{history.Some("19")}, Call: 50, Return: 51, Outcome: history.OK})
	result, err := check.Ops(t.Context(), ops, unhurried)
	var page bytes.Buffer
	if err != nil || result.WriteHTML(&page) != nil {
		t.Fatal(err)
	}
	open, folded, _ := strings.Cut(page.String(), "<details>")
	if strings.Count(open, `<p class="line`) != 1 || !strings.Contains(open, "<b>(21)</b>") || strings.Count(folded, `<p class="line`) != 20 ||
		strings.Index(open, "1 short") > strings.Index(open, "<svg") || !strings.Contains(result.String(), "and 20 more operations") {
		t.Errorf("%s\n%s", result, &page)
	}
}
