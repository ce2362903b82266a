package load

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/history"
)

// memory is a store in a map, which can be given a flaw.
type memory struct {
	mu      sync.Mutex
	values  map[string]string
	expires map[string]time.Time
	flaw    func(*client.Call) // may change a call before it is carried out
}

func (m *memory) Go(call *client.Call) {
	defer func() { call.Finished(call) }()
	m.mu.Lock()
	defer m.mu.Unlock()
	call.Result = client.Result{Outcome: client.Done}
	if m.flaw != nil {
		if m.flaw(call); call.Outcome != client.Done {
			return
		}
	}
	for _, key := range call.Keys {
		if at, ok := m.expires[key]; ok && time.Now().After(at) {
			delete(m.values, key)
		}
		value, found := m.values[key]
		call.Saw = append(call.Saw, client.Value{Data: value, Found: found})
		if call.If == client.IfAbsent && found || call.If == client.IfEquals && value != call.Expect {
			call.Refused = true
		}
	}
	if call.Kind == client.Get || call.Refused {
		return
	}
	for i, key := range call.Keys {
		delete(m.expires, key)
		if delete(m.values, key); call.Kind == client.Set {
			m.values[key] = call.Values[i]
		}
		if call.TTL > 0 {
			m.expires[key] = time.Now().Add(call.TTL)
		}
	}
}

func smallPlan() Plan {
	plan := Peak()
	plan.Seats, plan.Rate, plan.Clients, plan.Party, plan.CoachReads = 1000, 20_000, 100, 4, 0.02
	plan.Warmup, plan.Duration, plan.Hold = 0, 300*time.Millisecond, 50*time.Millisecond
	return plan
}

func drive(t *testing.T, plan Plan, flaw func(*client.Call)) *Run {
	run, _ := driveAndKeep(t, plan, flaw)
	return run
}

// all returns the preload and every request from a page on.
func (run *Run) all(from *page) []request {
	all := slices.Clone(run.preloaded.requests)
	for p := from; p != nil; p = p.next.Load() {
		all = append(all, p.requests...)
	}
	return all
}

func driveAndKeep(t *testing.T, plan Plan, flaw func(*client.Call)) (*Run, []request) {
	t.Helper()
	store := &memory{values: map[string]string{}, expires: map[string]time.Time{}}
	run, err := Prepare(t.Context(), plan, store)
	if err != nil {
		t.Fatal(err)
	}
	w := history.NewWriter(io.Discard)
	defer w.Close()
	run.Record(w)
	store.flaw = flaw
	first := run.reached[0]
	run.Drive(t.Context(), time.Now())
	store.flaw = nil
	if _, err := run.Sweep(t.Context()); err != nil {
		t.Fatal(err)
	}
	return run, run.all(first)
}

func TestTheLoadHasItsPlannedShape(t *testing.T) {
	run, requests := driveAndKeep(t, smallPlan(), func(call *client.Call) {
		for _, value := range call.Values {
			if len(value) != smallPlan().ValueBytes {
				t.Errorf("wrote %q, of %d bytes", value, len(value))
			}
		}
	})
	report := run.Report()
	if n := report.Answered(); n < 5700 || n > 6300 || report.Failed() != 0 {
		t.Errorf("%d answered and %d failed, want about 6000 and none", n, report.Failed())
	}
	if share := float64(report.Reads.Count()) / float64(report.Answered()); math.Abs(share-0.7) > 0.03 {
		t.Errorf("%.2f of the requests were reads", share)
	}
	if writes := report.Writes.Count(); report.Changed*3 < writes || report.Changed == writes {
		t.Errorf("%d of %d writes changed something, want at least a third but not all", report.Changed, writes)
	}
	done, parties := map[action]bool{}, 0
	for _, r := range requests {
		done[r.action] = done[r.action] || r.outcome == history.OK
		if r.action == hold && r.outcome == history.OK && r.seats > 1 {
			parties++
		}
	}
	for a := readSeat; a <= refund; a++ {
		if !done[a] {
			t.Errorf("action %d never succeeded", a)
		}
	}
	if parties == 0 {
		t.Error("no party was seated")
	}
	if err := run.Audit(); err != nil {
		t.Error(err)
	}
}

func TestTheAuditFindsAStoreThatIgnoresACondition(t *testing.T) {
	for _, ignored := range []client.Condition{client.Always, client.IfAbsent, client.IfEquals} {
		plan := smallPlan()
		plan.LostReplies, plan.Impatient = 0.05, true
		run := drive(t, plan, func(call *client.Call) {
			if call.If == ignored {
				call.If = client.Always
			}
			// Replies are slow, so that many customers act on old news.
			finished := call.Finished
			call.Finished = func(*client.Call) {
				call.Finished = finished
				time.AfterFunc(2*time.Millisecond, func() { finished(call) })
			}
		})
		if err := run.Audit(); (err == nil) != (ignored == client.Always) {
			t.Errorf("of a store that ignores condition %d, the audit said %v", ignored, err)
		}
	}
}

func TestAValueThatDiffersInAnyByteIsAnother(t *testing.T) {
	text := new(smallPlan()).appendPreloaded(nil, 7)
	written := valueOf(string(text))
	if written != written.sold() {
		t.Fatalf("%s was taken for %v", text, written)
	}
	for i := range text {
		text[i] ^= 1
		if got := valueOf(string(text)); got.booking() == written.booking() || got == free {
			t.Errorf("%s was taken for %v", text, got)
		}
		text[i] ^= 1
	}
}

func TestTheAuditAcceptsJustWhatCouldHaveHappened(t *testing.T) {
	const ok, refused, unknown, failed = history.OK, history.Refused, history.Unknown, history.Failed
	// Each request takes 1 ms, and a hold lasts for 50. Owners' calls are for the hold at 0, which is booking 1.
	at := func(millis time.Duration, a action, outcome history.Outcome, told news) request {
		call, expects := millis*time.Millisecond, value(1)
		if a == refund {
			expects = expects.sold()
		}
		return request{call: call, returned: call + time.Millisecond, seats: 1, action: a, other: expects, outcome: outcome, told: told}
	}
	rival := func(millis time.Duration) request {
		r := at(millis, hold, ok, toldHeld)
		r.other += value(millis)
		return r
	}
	read := func(millis time.Duration, saw value) request {
		r := at(millis, readSeat, ok, toldNothing)
		r.other = saw
		return r
	}
	bought := at(10, confirm, ok, toldSold)
	promptSale := at(101, confirm, ok, toldSold)
	promptSale.other = rival(100).other
	slow, slowSale, slowRefund := rival(100), at(155, confirm, ok, toldSold), at(200_000, refund, ok, toldEnded)
	slow.returned, slowSale.other, slowRefund.other = 149990*time.Microsecond, slow.other, slow.other.sold()
	for _, test := range []struct {
		name  string
		sound bool
		then  []request
	}{
		{"held after a hold ended", true, []request{rival(51)}},
		{"held while held", false, []request{rival(40)}},
		{"held while extended", false, []request{at(40, extend, ok, toldHeld), rival(80)}},
		{"held after an extension that may not have happened", true, []request{at(40, extend, unknown, toldNothing), rival(80)}},
		{"held after a release that may have happened", true, []request{at(10, release, unknown, toldNothing), rival(20)}},
		{"held after a release that failed", false, []request{at(10, release, failed, toldNothing), rival(20)}},
		{"held while sold", false, []request{bought, rival(900)}},
		{"sold on a hold that a rival has replaced", false, []request{rival(60), at(70, confirm, ok, toldSold)}},
		{"released, and then sold all the same", false, []request{at(5, release, ok, toldEnded), bought}},
		{"released, and then extended", false, []request{at(5, release, ok, toldEnded), at(10, extend, ok, toldHeld)}},
		{"refunded twice", false, []request{bought, at(20, refund, ok, toldEnded), at(20, refund, ok, toldEnded)}},
		{"a hold that ended early", false, []request{at(10, confirm, refused, toldEnded)}},
		{"a hold that ended in time", true, []request{at(60, confirm, refused, toldEnded), read(70, free)}},
		{"a sale that a late release freed", false, []request{at(5, release, unknown, toldNothing), bought, read(900, free)}},
		{"a sale that a late extension made expire", false, []request{at(5, extend, unknown, toldNothing), bought, rival(900)}},
		{"a sale that was gone before its refund", false, []request{bought, at(900, refund, refused, toldEnded)}},
		{"a sale that a refund may have freed", true, []request{bought, read(15, value(1).sold()), at(20, refund, unknown, toldNothing), rival(30)}},
		{"a sale that was only heard of", false, []request{at(10, confirm, unknown, toldNothing), at(20, release, refused, toldSold), read(900, free)}},
		{"sold long after a rival had come and gone", false, []request{rival(60), read(40_000, free), read(80_000, free), at(120_000, confirm, ok, toldSold)}},
		{"told that it was sold long after that", false, []request{rival(60), read(40_000, free), read(80_000, free), at(120_000, confirm, refused, toldSold)}},
		{"sold in the tick in which the hold was answered", true, []request{promptSale, rival(100)}},
		{"held after one whose news came late", true, []request{slow, rival(160), read(170, 161)}},
		{"a sale whose hold's news came late", true, []request{slow, slowSale, read(900, slow.other.sold()), slowRefund}},
		{"held before the sale of such a hold", false, []request{slow, rival(152), slowSale}},
		{"held after it", false, []request{slow, slowSale, rival(900)}},
		{"told that it had ended, and then that it was sold", false, []request{at(60, confirm, refused, toldEnded), at(70, confirm, refused, toldSold)}},
	} {
		for _, eager := range []bool{false, true} {
			run := &Run{plan: smallPlan()}
			run.seats = newSeats(&run.plan)
			run.auditor = newAuditor(run)
			for _, r := range append([]request{rival(0)}, test.then...) {
				if eager {
					run.auditor.advance(r.call)
				}
				run.auditor.add(r)
			}
			if err := run.Audit(); (err == nil) != test.sound {
				t.Errorf("%s: the audit said %v", test.name, err)
			}
		}
	}
}

// A pacer may lose its core between reading the clock and choosing an owner, whose hold is answered meanwhile.
func TestAnOwnersCallIsNotTimedBeforeItsBooking(t *testing.T) {
	plan := smallPlan()
	plan.Party, plan.Hold = 1, time.Hour
	run, err := Prepare(t.Context(), plan, &memory{values: map[string]string{}, expires: map[string]time.Time{}})
	if err != nil {
		t.Fatal(err)
	}
	run.auditor = newAuditor(run)
	const ownersDice = 99
	early, idle := run.now(), make(chan uint32, 3)
	for _, want := range []action{refund, hold, confirm} {
		p := &page{requests: []request{{due: ownersDice, action: hold, seats: 1}}, ended: make([]atomic.Bool, 1)}
		c := run.newCustomer().(*customer)
		c.pacer = &pacer{run: run, store: run.store, idle: idle}
		c.send(p, 0, early)
		if r := p.requests[0]; r.action != want || r.outcome != history.OK {
			t.Fatalf("want action %d: %+v", want, r)
		}
		run.audit(p, &p.requests[0])
	}
	if err := run.Audit(); err != nil {
		t.Error(err)
	}
}

func TestAStallCountsAgainstEveryRequestDueInIt(t *testing.T) {
	plan := smallPlan()
	plan.Rate, plan.Clients, plan.Duration = 2000, 1, 3*time.Second
	var once sync.Once
	run := drive(t, plan, func(*client.Call) { once.Do(func() { time.Sleep(600 * time.Millisecond) }) })
	// Only one request was sent during the stall, but a fifth of all were due in it.
	if p90 := run.Report().All().P(90); p90 < 250 {
		t.Errorf("p90 is %v, want about 300 ms", p90)
	}
	if recovery := run.Report().Recovery(0); recovery < 600 {
		t.Errorf("recovered after %v, within the stall", recovery)
	}
}

func TestFailuresAreInfinitelySlowEvenAfterAMerge(t *testing.T) {
	calls := 0
	failing := drive(t, smallPlan(), func(call *client.Call) {
		if calls++; calls%64 == 0 {
			call.Outcome, call.Err = client.NotDone, errors.New("no")
		}
	}).Report()
	if all := failing.All(); all.P(99) != Never || all.P(98) == Never || failing.FirstError != "no" {
		t.Fatalf("with 1.6%% failed: p98 %v, p99 %v, error %q", all.P(98), all.P(99), failing.FirstError)
	}
	data, err := json.Marshal(failing)
	var merged Report
	if err != nil || json.Unmarshal(data, &merged) != nil {
		t.Fatal("the report did not survive JSON:", err)
	}
	merged.Merge(drive(t, smallPlan(), nil).Report())
	if all := merged.All(); all.P(99.9) != Never || all.P(99) == Never || all.Count() != 2*failing.All().Count() {
		t.Errorf("with 0.8%% of %d failed: p99 %v, p99.9 %v", all.Count(), all.P(99), all.P(99.9))
	}
}

func TestPartsShareOutAPlanByKey(t *testing.T) {
	requests := func(part, parts int) map[string]int {
		plan := smallPlan()
		plan.Party, plan.OnSales, plan.Part, plan.Parts = 1, 2, part, parts
		run := &Run{plan: plan}
		run.seats = newSeats(&run.plan)
		run.schedulePreload()
		byKey := map[string]int{}
		for _, r := range run.all(run.beginSchedule()) {
			_, key, _ := strings.Cut(run.seats.key(r.seat), ":")
			byKey[key]++
		}
		return byKey
	}
	whole := requests(0, 1)
	for part := range 3 {
		for key, n := range requests(part, 3) {
			if whole[key] != n {
				t.Fatalf("part %d has %d requests for %s, of the %d left", part, n, key, whole[key])
			}
			delete(whole, key)
		}
	}
	if len(whole) > 0 {
		t.Errorf("%d keys belong to no part", len(whole))
	}
}

func TestPopularityFollowsZipf(t *testing.T) {
	const ranks, draws = 1000, 1_000_000
	for _, skew := range []float64{0, 0.8, 1, 1.2} {
		z, random, counts, total := newZipf(ranks, skew), rand.New(rand.NewPCG(1, 1)), [ranks]float64{}, 0.0
		for range draws {
			counts[z.rank(random)]++
		}
		for rank := range ranks {
			total += math.Pow(float64(rank+1), -skew)
		}
		for _, rank := range []int{0, 1, 9, 99} {
			if want := draws * math.Pow(float64(rank+1), -skew) / total; math.Abs(counts[rank]/want-1) > 0.12 {
				t.Errorf("skew %v: rank %d drawn %v times, want about %.0f", skew, rank, counts[rank], want)
			}
		}
	}
}

func TestARunCutShortReportsOnlyWhatWasDue(t *testing.T) {
	plan := smallPlan()
	plan.Rate, plan.Duration = 1000, time.Hour/10
	run, err := Prepare(t.Context(), plan, &memory{values: map[string]string{}, expires: map[string]time.Time{}})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	run.Drive(ctx, time.Now())
	if report := run.Report(); report.Failed() > 0 || report.Elapsed > time.Minute {
		t.Errorf("%d failed in %v", report.Failed(), report.Elapsed)
	}
}

// The checker refuses a line that comes after a watermark which promised it, so this tests those too.
func TestTheStreamIsTheWholeHistoryEvenOfARunCutShort(t *testing.T) {
	plan := smallPlan()
	plan.Duration, plan.LostReplies = time.Minute, 0.05
	store := &memory{values: map[string]string{}, expires: map[string]time.Time{}}
	run, err := Prepare(t.Context(), plan, store)
	if err != nil {
		t.Fatal(err)
	}
	var lines bytes.Buffer
	w := history.NewWriter(&lines)
	run.Record(w)
	first := run.reached[0]
	ctx, stop := context.WithCancel(t.Context())
	calls := 0
	store.flaw = func(*client.Call) {
		if calls++; calls == 5000 {
			stop()
		}
	}
	run.Drive(ctx, time.Now())
	if _, err := run.Sweep(t.Context()); err != nil {
		t.Fatal(err)
	}
	w.Watermark(history.End)
	w.Close()

	sent := slices.DeleteFunc(run.all(first), func(r request) bool { return r.client == 0 })
	result, err := check.Follow(t.Context(), "stream", &lines, check.Options{ClockRateError: plan.ClockRateError})
	looked := slices.DeleteFunc(slices.Clone(sent), func(r request) bool { return !r.looked[0] })
	if want := len(sent) + len(looked) + plan.Seats + 1; result.Verdict != check.Valid || result.Ops != want {
		t.Errorf("%d operations were made: %v\n%s", want, err, result)
	}
}

func TestARunLetsGoOfWhatItHasCollected(t *testing.T) {
	plan := smallPlan()
	plan.Duration = 24 * time.Hour
	store := &memory{values: map[string]string{}, expires: map[string]time.Time{}}
	run, err := Prepare(t.Context(), plan, store)
	if err != nil {
		t.Fatal(err)
	}
	w := history.NewWriter(io.Discard)
	defer w.Close()
	run.Record(w)
	ctx, stop := context.WithTimeout(t.Context(), 5*time.Minute)
	defer stop()
	freed := make(chan struct{})
	runtime.AddCleanup(run.reached[0].next.Load(), func(freed chan struct{}) { close(freed) }, freed)
	var driver sync.WaitGroup
	driver.Go(func() { run.Drive(ctx, time.Now()) })
	defer driver.Wait()
	for {
		select {
		case <-freed:
			stop()
			return
		case <-ctx.Done():
			t.Fatal("the first page is still there")
		case <-time.After(100 * time.Millisecond):
			runtime.GC()
		}
	}
}

// Two buyers of one seat are told that it is theirs, and neither asks for a refund. The clock is coarse, so there are many ties.
func TestTheAuditMissesNoSeatThatIsSoldTwice(t *testing.T) {
	for seed := range uint64(15_000) {
		dice := rand.New(rand.NewPCG(seed, 0))
		step := func() time.Duration {
			return []time.Duration{0, 0, 0, 1, 25, 49, 50, 40_000, 70_000}[dice.IntN(9)] * time.Millisecond
		}
		var all []request
		for buyer := range 2 + dice.IntN(3) {
			h := request{call: step(), seats: 1, action: hold, other: value(1 + buyer), outcome: history.OK, told: toldHeld}
			h.returned = h.call + []time.Duration{0, time.Millisecond, 49990 * time.Microsecond}[dice.IntN(3)]
			all = append(all, h, request{call: step(), seats: 1, action: readSeat, other: h.other, outcome: history.OK})
			all[len(all)-1].returned = all[len(all)-1].call + 200*time.Second
			at := h.returned
			call := func(a action, o history.Outcome, told news) {
				at += step()
				all = append(all, request{call: at, returned: at + step(), seats: 1, action: a, other: h.other, outcome: o, told: told})
			}
			for range dice.IntN(3) {
				call(extend+action(dice.IntN(3)), history.Unknown, toldNothing)
			}
			if buyer < 2 {
				call(confirm, []history.Outcome{history.OK, history.Refused}[dice.IntN(2)], toldSold)
			}
		}
		dice.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		run := &Run{plan: smallPlan()}
		run.seats = newSeats(&run.plan)
		run.auditor = newAuditor(run)
		for _, r := range all {
			run.auditor.add(r)
		}
		for to := time.Duration(0); seed%2 == 0 && to < 400*time.Second; to += step() {
			run.auditor.advance(to)
		}
		if run.Audit() == nil {
			t.Fatalf("seed %d: %+v", seed, all)
		}
	}
}
