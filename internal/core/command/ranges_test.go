package command

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// B788.
func TestARangeOfAnyLengthIsRemovedByOneShortEffect(t *testing.T) {
	t.Parallel()
	s := withLargeKeys(150_000)
	grow(s, "rpush {t}long", "%02000d", 20_000) // What stays of this could not be logged again.
	for i := range 60_000 {
		s.Apply(cmd("xadd", "{t}x", i+1, "f", "v"), nil)
	}
	logged := s.logged
	expect(t, s, transaction(line("pexpire {t}z 500"), line("zremrangebyscore {t}z 1 75000"), line("zmscore {t}z 0 1 75000 75001"), line("pttl {t}z")),
		"[1 75000 [0 nil nil 75001] 500]")
	expect(t, s, line("ltrim {t}l 40000 99999"), "OK")
	expect(t, s, line("ltrim {t}long 0 8999"), "OK")
	expect(t, s, line("xtrim {t}x maxlen 30000"), "30000")
	expect(t, s, transaction(line("zcard {t}z"), line("zrange {t}z 0 1"), line("llen {t}l"), line("lindex {t}l 0"), line("xrange {t}x - + count 1")),
		"[75000 ['0' '75001'] 60000 '40000' [['30001-0' ['f' 'v']]]]")
	if s.logged-logged > 1000 {
		t.Errorf("it logged %d bytes", s.logged-logged)
	}
}

// propose runs a batch in an entry of its own.
func (l *lateLeader) propose(b Batch) string {
	l.Log++
	defer l.advance(stamp{Log: l.Log + 1})
	return l.do(b, (*kv.Draft).Admit)
}

func TestASortedSetLosesARangeAsIfOneByOne(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(7, 88))
	plain, late := newLeader(), newLateLeader()
	both := func(b Batch) { expect(t, plain, b, late.propose(b)) }
	for range 30 {
		args := []any{"z"}
		for range 4500 { // Few scores make a range end among equal ones.
			args = append(args, random.IntN(9)-4, strings.TrimLeft(fmt.Sprint(random.IntN(40_000)), "0"))
		}
		both(cmd("zadd", args...))
		for range random.IntN(3) {
			late.commit(random.IntN(len(late.entries) + 1))
			from := random.IntN(2) * random.IntN(10_000)
			both(cmd("zremrangebyrank", "z", from, from+2500+random.IntN(1000)))
			both(line("zunion 1 z withscores"))
		}
	}
	late.commit(len(late.entries))
	both(line("zunion 1 z withscores"))
	both(line("zrange z 0 -1 withscores"))
}

func TestUncommittedSiftingIsBounded(t *testing.T) {
	t.Parallel()
	late, sifts := newLateLeader(), 0
	grow(late.leader, "zadd z", "%d %0100[1]d", 120_000)
	sift := func() bool {
		return late.propose(line("zremrangebyrank z 0 2499")) == "2500" && len(late.entries[len(late.entries)-1]) < 1000
	}
	for sift() {
		sifts++
	}
	if late.commit(len(late.entries)); sifts == 0 || sifts > 15 || !sift() {
		t.Errorf("it sifted %d times before a commit, or not after it", sifts)
	}
}

// B1640.
func TestASmallShareOfALargeSetIsNotSifted(t *testing.T) {
	t.Parallel()
	s := newLeader()
	grow(s, "zadd z", "%d %036[1]d", 200_000)
	logged := s.logged
	if expect(t, s, line("zremrangebyrank z 0 2499"), "2500"); s.logged-logged < 2500 {
		t.Errorf("a replica must read the whole set for %d bytes of the log", s.logged-logged)
	}
}

// BenchmarkSifting compares the time to remove a range of a sorted set with what is counted for it.
func BenchmarkSifting(b *testing.B) {
	for _, set := range []struct{ members, bytes int }{{2_000_000, 7}, {1_600_000, 36}, {200_000, 500}} {
		s := newLeader()
		grow(s, "zadd z", fmt.Sprintf("%%d %%0%d[1]d", set.bytes), set.members)
		for _, percent := range []int{5, 50, 90} {
			batch := cmd("zremrangebyrank", "z", 0, set.members/100*percent)
			b.Run(fmt.Sprint(set, percent), func(b *testing.B) {
				for b.Loop() {
					s.runner.Run(kv.NewOverlay(s.State).Draft(s.Now()), &batch, Clocks{}, new(Reply))
				}
				b.ReportMetric(float64(s.runner.Took()), "counted-ns")
			})
		}
	}
}

func TestPopsOfManyItemsCountAsClearingABacklog(t *testing.T) {
	l, pops := newLeader(), []Batch{}
	for range backlogMin / 100 {
		l.Apply(New("rpush", append([]string{"l"}, make([]string, 101)...)...), nil)
		pops = append(pops, cmd("lpop", "l", 100))
	}
	if l.Apply(NewTransaction(pops...), new(Reply)); !l.runner.ClearsBacklog() {
		t.Errorf("they count as %d items", l.runner.call.shrunk)
	}
}
