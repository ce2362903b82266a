package command

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/format"
)

// A leader says that it has put a batch off before that is committed, so the next leader may know nothing of it.
func TestRivalsWordsCountOnlyIfTheLogHasPutTheBatchOff(t *testing.T) {
	s, now := newLeader(), time.UnixMilli(1_800_000_000_000)
	s.Advance(stamp{Wall: now.UnixMilli(), Agreed: now.UnixMilli()})
	s.runner.WriteAt(format.Fourth)
	token := func(n uint64) kv.Token { return retry.NewToken(retry.Ticks(now), n<<2) }
	sell := cmd("incr", "sales")
	report := func(node uint64, after tally.Token) *tally.Report {
		return &tally.Report{Of: tally.Address{Node: node, Process: node}, Serial: 1, Tallies: []tally.Tally{{Key: tally.Key{Slot: sell.Slot}, Count: 1}}, SeenAt: now.UnixMilli(), After: after}
	}
	send := func(n, node uint64, after tally.Token, isFirst bool) (r Reply) {
		b := once(token(n), sell)
		b.Tallies, b.First = report(node, after), isFirst
		s.Apply(b, &r)
		return r
	}
	rivalsOf := func(r Reply) int {
		rivals, _ := report(2, tally.Token{}).HearPutOff(r.First().Bytes)
		return len(rivals)
	}
	spend := func(after tally.Token) {
		b := New(SpendTallies, report(2, after).Append(nil), tally.AppendRivals(nil, []tally.Contender{{Rival: tally.Rival{Address: report(1, after).Of}}}))
		b.Slot = sell.Slot
		do(s, b)
	}
	lost := token(99)
	send(1, 1, tally.Token{}, true)
	spend(lost)
	if r := send(2, 2, lost, true); rivalsOf(r) != 1 || !r.NeedsNoCommit {
		t.Errorf("after an entry that was lost, a batch got %q", show(&r))
	}
	if r := send(3, 2, lost, false); !strings.Contains(show(&r), "PUTOFF") || r.NeedsNoCommit {
		t.Errorf("an attempt that may have others got %q, at once: %v", show(&r), r.NeedsNoCommit)
	}
	if r := send(4, 2, token(2), true); r.First().Int != 2 || r.NeedsNoCommit {
		t.Errorf("after an entry that was kept, a batch got %q", show(&r))
	}
	spend(token(2))
	if r := send(5, 2, tally.Token{}, true); rivalsOf(r) != 1 {
		t.Errorf("with only its own address's write open, a batch got %q", show(&r))
	}
}

// B3241. The node was frozen after it had taken the write, and has only now made its token. The group may have forgotten a copy meanwhile.
func TestABatchIsPutOffByTheAgeOfItsWritesAndNotOfItsToken(t *testing.T) {
	s, now := newLeader(), time.UnixMilli(1_800_000_000_000)
	s.Advance(stamp{Wall: now.UnixMilli(), Agreed: now.UnixMilli()})
	s.runner.WriteAt(format.Fourth)
	b := once(retry.NewToken(retry.Ticks(now), 4), cmd("incr", "sales"))
	sent := tally.Report{Of: tally.Address{Node: 1, Process: 1}, Tallies: []tally.Tally{{Count: 1}}, SeenAt: now.Add(-5 * time.Second).UnixMilli()}
	report, _ := tally.Decode(sent.Append(nil))
	b.Tallies = &report
	var r Reply
	if s.Apply(b, &r); !strings.Contains(show(&r), "PUTOFF") {
		t.Errorf("it got %q", show(&r))
	}
}
