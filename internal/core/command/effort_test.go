package command

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// inDatabase1 returns the batch for a numbered database.
func inDatabase1(b Batch) Batch {
	b.Slot = placement.Database(1).Slot(nil)
	return b
}

// hold stores so many keys, which all expire a second from now.
func hold(l *leader, keys int, place func(Batch) Batch, value func(i int) any) {
	for from := 0; from < keys; from += 5000 {
		args := []any{5000}
		for i := from; i < from+5000; i++ {
			args = append(args, fmt.Sprint("{t}", i), value(i))
		}
		do(l, place(cmd("msetex", append(args, "px", 1000)...)))
	}
}

func TestPassingOverExpiredKeysCountsAsWork(t *testing.T) {
	t.Parallel()
	s := newLeader()
	hold(s, 100_000, inDatabase1, func(int) any { return "held" })
	s.pass(2 * time.Second) // That sweeps only a few.
	for _, text := range []string{"randomkey", "keys *", "scan 0", "dbsize"} {
		if got := do(s, inDatabase1(transaction(slices.Repeat([]Batch{line(text)}, 2000)...))); got != string(errTooMuchWork) {
			t.Errorf("2,000 of %s got %.40s", text, got)
		}
	}
	expect(t, s, inDatabase1(line("randomkey")), "nil")
}

func TestAWriteToACrowdOfExpiredHoldsLooksThroughItOnce(t *testing.T) {
	t.Parallel()
	for name, value := range map[string]func(int) any{"own": func(i int) any { return i }, "same": func(int) any { return "held" }} {
		f := newFollower(t)
		hold(f.leader, 30_000, func(b Batch) Batch { return b }, value)
		f.pass(2 * time.Second)
		var args []any
		for i := range 12_000 {
			args = append(args, fmt.Sprint("{t}", i), "free")
		}
		if got := do(f.leader, cmd("mset", args...)); got != "OK" {
			t.Errorf("with %s values it got %s", name, got)
		}
	}
}

func TestLookingForPartiesCountsAsWork(t *testing.T) {
	t.Parallel()
	f := newFollower(t)
	var args []any
	for i := range 6000 {
		key := fmt.Sprint("{t}", i)
		f.expect(cmd("set", key, "held", "px", 1+i), "OK")
		args = append(args, key, "free")
	}
	f.pass(time.Minute)
	f.expect(cmd("mset", args...), "OK")
	if each := f.runner.Took() / stepTime / 6000; each < writeKeySteps+3*changeSteps { // Its two entries are most of the rest.
		t.Errorf("each key counted for %d steps", each)
	}
}

func TestComparingLongMembersCountsAsWork(t *testing.T) {
	t.Parallel()
	s, member := newLeader(), strings.Repeat("x", 1_000_000)+"1"
	expect(t, s, cmd("sadd", "k", member, "a", "b"), "3")
	expect(t, s, transaction(cmd("srem", "k", member), line("srandmember k -20000")), errTooMuchWork)
}

func TestComparingFeedsCountsAsWork(t *testing.T) {
	t.Parallel()
	s := newLeader()
	declare := func(stream, prefix int) Batch {
		return cmd("feed", fmt.Sprint("{t}f", stream), "prefix", fmt.Sprintf("{t}p%03d", prefix))
	}
	for i := range 126 {
		expect(t, s, declare(i, i/keyFeedsMax), "OK")
	}
	if got := do(s, transaction(slices.Repeat([]Batch{declare(126, 41)}, 1000)...)); got != string(errTooMuchWork) {
		t.Errorf("it got %.80s", got)
	}
}
