package command

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/format"
)

// B1821. A node could not send a forwarder its reply. Each step is followed by what it must answer.
func TestAPopsItemGoesToItsWithdrawalOrToItsRepeatAndNeverToBoth(t *testing.T) {
	for _, story := range []string{
		"withdraw, llen 1, withdraw, llen 1, repeat refused, void 2",
		"repeat job, withdraw, llen 0, repeat job, withdraw, llen 0, void 0",
		"repeat job, repeat job, withdraw, snapshot, withdraw, llen 0, withdraw, llen 1, repeat refused",
		"repeat job, repeat job, repeat job, repeat job, withdraw, withdraw, withdraw, withdraw, llen 0",
		"withdraw, snapshot, wait, wait, wait, wait, snapshot, wait, repeat refused, void 2, llen 1",
		"repeat job, wait, wait, wait, wait, wait, wait, wait, wait, withdraw, llen 0",
		"wait, wait, withdraw, llen 0, repeat job",
		"del, withdraw, llen 0, repeat refused",
		"set, withdraw, repeat job",
	} {
		s, now := newLeader(), int64(1_800_000_000_000)
		s.Advance(stamp{Wall: now, Agreed: now})
		run := func(b Batch) (r *Reply) {
			r = new(Reply)
			s.runner.WriteAt(format.Fourth)
			s.Apply(b, r)
			return r
		}
		run(New("rpush", "q", "job"))
		pop := New("blpop", "q", "1")
		pop.Token, pop.Blocking.TellsLife = awaitedAt(now-1, 7), true
		taken := run(pop)
		if !pop.MayBeWithdrawn(&taken.Values) {
			t.Fatal("the pop got", show(taken))
		}
		for step := range strings.SplitSeq(story, ", ") {
			var r *Reply
			verb, want, _ := strings.Cut(step, " ")
			switch verb {
			case "wait":
				now += 20_000
				s.Advance(stamp{s.Now() + 20*time.Second, now, now})
			case "snapshot":
				s = reload(t, s)
			case "withdraw":
				run(pop.Withdrawal(&taken.Values)[0])
			case "set":
				run(New("set", "q", "closed"))
			case "repeat":
				r = run(pop)
			case "void":
				void := New(Void, pop.Token[:])
				void.Slot = pop.Slot
				r = run(void)
			default:
				r = run(New(verb, "q"))
			}
			if want == "refused" && r.Err != TokenTooOld || want != "" && want != "refused" && !strings.Contains(show(r), want) {
				t.Errorf("%s: %s got %s", story, step, show(r))
			}
		}
	}
}

func TestThePopsOfAJoinedBatchAreWithdrawnTogetherOrNotAtAll(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		s := newLeader()
		s.advanceAll(0)
		run := func(b Batch) (r *Reply) {
			r = new(Reply)
			s.runner.WriteAt(format.Fourth)
			s.Apply(b, r)
			return r
		}
		run(New("rpush", "q", "a", "b", "c"))
		run(New("sadd", "{q}s", "m"))
		joined := NewTransaction(New("spop", "{q}s"), New("lpop", "q"), New("incr", "{q}n"), New("lpop", "q", "1"))
		joined.Joined, joined.Token, joined.Blocking.TellsLife = true, tokenAt(today, 1), true
		withdrawal, want := joined.Withdrawal(&run(joined).Values)[0], "['a' 'b' 'c']"
		if isBlocked {
			run(New("set", "{q}s", "closed"))
			want = "['c']"
		}
		run(withdrawal)
		run(withdrawal)
		if got, repeat := show(run(New("lrange", "q", "0", "-1"))), run(joined); got != want || (repeat.Err == OK) != isBlocked {
			t.Errorf("the list is %s, and the repeat got %s", got, show(repeat))
		}
	}
}

// Any client can send such a batch. Its replies are not where those of its requests would be.
func TestAJoinedBatchWithAWatchGivesNothingBack(t *testing.T) {
	b := Batch{Transaction: true, Joined: true}
	b.Add(table[WatchSince], [][]byte{[]byte(WatchSince), []byte("q")})
	b.Add(table["zpopmin"], [][]byte{[]byte("zpopmin"), []byte("q")})
	var r Reply
	r.Bulks([][]byte{[]byte("popped"), []byte("another command's")})
	if pushes := b.GiveBack(&r.Values); len(pushes) > 0 {
		t.Errorf("it would send %q", pushes[0].Encoded())
	}
}
