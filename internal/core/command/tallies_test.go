package command

import (
	"hash/crc32"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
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

// pushers are addresses whose batches meet at one leader, in a numbered database.
type pushers struct {
	t      *testing.T
	leader *leader
	now    time.Time
	slot   uint16
	tokens uint64
}

type pusher struct {
	*pushers
	node uint64
	book *tally.Book
}

// A sending is a batch with a lone write for each of its commands.
type sending struct {
	*pusher
	batch   Batch
	lot     tally.Lot
	entries []*tally.Entry
	report  tally.Report
}

func newPushers(t *testing.T, db placement.Database) (a, b *pusher) {
	all := &pushers{t: t, leader: newLeader(), now: time.UnixMilli(1_800_000_000_000), slot: db.Slot([]byte("{q}"))}
	all.leader.Advance(stamp{Wall: all.now.UnixMilli(), Agreed: all.now.UnixMilli()})
	all.leader.runner.WriteAt(format.Fourth)
	return &pusher{all, 1, tally.NewBook(2, new(sync.Mutex))}, &pusher{all, 2, tally.NewBook(4, new(sync.Mutex))}
}

func (all *pushers) do(b Batch) string {
	b.Slot = all.slot
	return do(all.leader, b)
}

func (a *pusher) open(commands ...Batch) *sending {
	p := &sending{pusher: a, batch: transaction(commands...)}
	for _, c := range commands {
		p.entries = append(p.entries, a.book.Open(&p.lot, tally.Key{Slot: a.slot, Hash: uint64(crc32.ChecksumIEEE(c.Encoded()))}, nil))
	}
	p.batch.Slot, p.report = a.slot, a.book.Report(a.node, p.entries)
	p.report.SeenAt = a.now.UnixMilli()
	return p
}

// send sends the batch, and checks whether it is put off. To send it again is to say that its rivals have vouched.
func (p *sending) send(wantsPutOff bool) *sending {
	p.t.Helper()
	p.tokens++
	b := once(retry.NewToken(retry.Ticks(p.now), p.tokens<<2), p.batch)
	sent, _ := tally.Decode(p.report.Append(nil))
	b.Tallies = &sent
	var r Reply
	p.leader.Apply(b, &r)
	if _, isPutOff := p.report.HearPutOff(r.First().Bytes); isPutOff != wantsPutOff || r.Err != OK {
		p.t.Fatalf("%q got %q", b.Encoded(), show(&r))
	}
	return p
}

func (p *sending) settle() {
	p.book.Move(&p.lot, tally.Settled, 0)
	p.do(New(SettleTallies, p.book.Report(p.node, p.book.Settle(0)).Append(nil)))
}

// B3420. Each push of Sidekiq's begins with the same SADD.
func TestAnSaddIsPutOffOnlyIfItOrAnOpenRivalChangesSomething(t *testing.T) {
	const runs, isPutOff = false, true
	add, remove := cmd("sadd", "{q}s", "default"), cmd("srem", "{q}s", "default")
	job := func(n int) Batch { return cmd("lpush", "{q}", n) }
	for name, story := range map[string]func(a, b *pusher){
		"another job runs, and a copy does not": func(a, b *pusher) {
			a.do(add)
			a.open(add, job(1)).send(runs)
			b.open(add, job(2)).send(runs)
			b.open(add).send(runs)
			b.open(add, job(1)).send(isPutOff)
		},
		"a copy is not told that its member was there": func(a, b *pusher) {
			a.open(add).send(runs)
			for n := range 5 {
				a.open(add, job(n)).send(runs).settle()
			}
			b.open(add).send(isPutOff)
		},
		"a busy address gets over the write that made the queue": func(a, b *pusher) {
			last := a.open(add, job(0)).send(runs)
			for n := range 5 {
				next := a.open(add, job(1+n)).send(runs)
				last.settle()
				last = next
			}
			b.open(add, job(9)).send(runs)
		},
		"a copy that would add the member again": func(a, b *pusher) {
			a.do(add)
			a.open(add).send(runs)
			a.do(remove)
			b.open(add).send(isPutOff)
		},
		"an original that arrives after its copy and a removal": func(a, b *pusher) {
			a.do(add)
			original := a.open(add)
			b.open(add).send(runs)
			a.do(remove)
			original.send(isPutOff)
		},
		"an original that has been cleared and would now add the member": func(a, b *pusher) {
			a.do(add)
			b.open(job(1)).send(runs)
			original := a.open(add, job(1)).send(isPutOff)
			b.open(add).send(runs)
			a.do(remove)
			original.send(isPutOff).send(runs)
			b.open(add).send(isPutOff)
		},
		"a batch that removes the member and adds it": func(a, b *pusher) {
			a.do(add)
			a.open(add, remove, add).send(runs)
			b.open(add).send(isPutOff)
		},
	} {
		t.Run(name, func(t *testing.T) { story(newPushers(t, 1)) })
	}
	a, b := newPushers(t, 0)
	a.do(add)
	a.open(add).send(runs)
	b.open(add).send(isPutOff)
}
