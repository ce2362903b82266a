package handoff

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/base/arena"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
)

const wall = 1_800_000_000_000

// A lone group commits each command at once.
type lone struct {
	state   *kv.State
	overlay *kv.Overlay
	runner  command.Runner
	now     time.Duration
}

func newLone(now time.Duration) *lone {
	state := kv.New()
	return &lone{state: state, overlay: kv.NewOverlay(state), now: now}
}

func (g *lone) run(b command.Batch) *group.Request {
	req := &group.Request{Batch: b, Outcome: group.Done}
	if !b.Writes() {
		g.runner.Read(g.state, &b, g.now, wall, &req.Reply)
		return req
	}
	g.now += time.Microsecond
	draft := g.overlay.Draft(g.now)
	g.runner.Run(draft, &b, command.Clocks{Wall: wall, Agreed: wall}, &req.Reply)
	g.runner.Admit(draft)
	g.pass(0)
	return req
}

func (g *lone) pass(d time.Duration) {
	g.now += d
	g.overlay.Stamp(g.now)
	entry := g.overlay.Seal()
	g.state.Apply(entry)
	g.overlay.Trim()
	g.runner.Applied(entry)
}

// restart keeps only what a snapshot has.
func (g *lone) restart(t *testing.T) {
	var file bytes.Buffer
	_, _ = g.state.Freeze().WriteTo(&file)
	state, err := kv.Load(&file)
	if err != nil {
		t.Fatal(err)
	}
	*g = lone{state: state, overlay: kv.NewOverlay(state), now: g.now}
}

// once runs a line of words under a numbered token, or with 0 under none, and spells out the reply.
func (g *lone) once(token byte, line string) string {
	words := strings.Fields(line)
	b := command.New(words[0], words[1:]...)
	b.Slot = order.Last
	if token != 0 {
		binary.BigEndian.PutUint64(b.Token[:], (wall+1000*uint64(token))<<16)
	}
	return spell(g.run(b))
}

func spell(req *group.Request) string {
	if req.Reply.Err != command.OK {
		return req.Reply.Err.String()
	}
	var items []string
	for cursor := req.Reply.Cursor(); cursor.More(); {
		if item := cursor.Next(); item.Kind == reply.Int {
			items = append(items, fmt.Sprint(item.Int))
		} else if len(item.Bytes) > 0 {
			items = append(items, string(item.Bytes))
		}
	}
	return strings.Join(items, " ")
}

func (g *lone) do(line string) string { return g.once(0, line) }

func (g *lone) serves() bool { return g.state.Tx(order.Last).Serves() }

// takesWrites reports whether a group would run a write now, and not hold it.
func (g *lone) takesWrites() bool {
	write := command.New("incr", "count")
	write.Slot = order.Last
	return g.serves() && g.runner.Brake(&write) == nil
}

var order = placement.Handoff{SlotRange: placement.SlotRange{First: 10, Last: 12, Group: 1}, To: 2, Version: 5}

// A pair is a giver and a taker, whose log time is far ahead.
type pair struct {
	giver, taker *lone
	before       func(command.Step) // It sees each step.
}

func newPair() *pair { return &pair{newLone(time.Second), newLone(time.Hour), func(command.Step) {}} }

func (p *pair) mover() *Mover  { return &Mover{Host: p, Handoff: order, PartBytes: 1 << 10} }
func (p *pair) Allowance() int { return allowanceMax }
func (p *pair) Random() uint64 { return rand.Uint64() }

func (p *pair) AskGiver(s command.Step) Answer {
	p.before(s)
	return AnswerTo(p.giver.run(s.Batch()))
}

// AskTaker delivers every step twice.
func (p *pair) AskTaker(s command.Step) Answer {
	p.before(s)
	p.taker.run(s.Batch())
	return AnswerTo(p.taker.run(s.Batch()))
}

func (p *pair) move(t *testing.T) {
	t.Helper()
	if err := p.mover().Run(); err != nil || p.giver.serves() || p.giver.state.Keys() > 0 || p.taker.state.Handed() != order.Version {
		t.Fatalf("the handoff is not over: %v", err)
	}
}

func want(t *testing.T, got, wanted string) {
	t.Helper()
	if got != wanted {
		t.Errorf("got %.200q, want %.200q", got, wanted)
	}
}

func TestAHandoffSurvivesARestartBeforeAnyStep(t *testing.T) {
	reads := []string{"get count", "lrange queue 0 -1", "zrange fares 0 -1 withscores", "get large", command.Scan + " 12 0 1000"}
	for crashAt, crashed := 1, true; crashed; crashAt++ {
		for _, giverCrashes := range []bool{true, false} {
			p, steps := newPair(), 0
			for i := range 100 {
				p.giver.do(fmt.Sprint("zadd fares ", i, " fare", i))
				p.giver.do(fmt.Sprint("set seat", i, " sold"))
			}
			p.giver.do("set large " + strings.Repeat("v", 5000))
			expected := map[string]string{}
			p.before = func(command.Step) {
				steps++
				if steps == crashAt && giverCrashes {
					p.giver.restart(t)
				} else if steps == crashAt {
					p.taker.restart(t)
				}
				if p.giver.serves() {
					p.giver.do("incr count")
					p.giver.do(fmt.Sprint("rpush queue ", steps))
					p.giver.do(fmt.Sprint("rename seat", steps, " moved", steps))
					for _, read := range reads {
						expected[read] = p.giver.do(read)
					}
				}
			}
			_ = p.mover().Run() // The restart may end it.
			crashed = steps >= crashAt
			p.move(t)
			for _, read := range reads {
				want(t, p.taker.do(read), expected[read])
			}
		}
	}
}

// The export ends early. Were that taken for its end, the giver would drop keys that the taker lacks.
func TestAHandoffWhoseFrozenStateIsLostBeginsAgain(t *testing.T) {
	p, value := newPair(), strings.Repeat("v", 5000)
	for i := range 50 {
		p.giver.do(fmt.Sprint("set seat", i, " ", value))
	}
	noDisk, lost := arena.Spiller{Open: func() (arena.File, error) { return nil, errors.New("no room") }}, false
	p.before = func(s command.Step) {
		if s.Name == command.Part && !lost {
			for i := range 25 {
				p.giver.do(fmt.Sprint("set seat", 2*i, " ", value))
			}
			for lost = true; noDisk.Spill().Freed > 0; {
			}
		}
	}
	if err := p.mover().Run(); err == nil || !p.giver.serves() {
		t.Errorf("the first run gave %v", err)
	}
	p.move(t)
	for i := range 50 {
		want(t, p.taker.do(fmt.Sprint("get seat", i)), value)
	}
}

// The giver's leader fails before each step in turn. Its successor never sends a part while the giver does not serve.
func TestNoFailureOfTheGiverMakesClientsWaitForACopy(t *testing.T) {
	for failAt, failed := 1, true; failed; failAt++ {
		p, steps, partsAwaited := newPair(), 0, 0
		for i := range 500 {
			p.giver.do(fmt.Sprint("set seat", i, " sold"))
		}
		dying := mortal{p, func() bool { steps++; return steps < failAt }}
		failed = (&Mover{Host: dying, Handoff: order, PartBytes: 1 << 10}).Run() != nil
		p.giver.restart(t)
		p.before = func(s command.Step) {
			if s.Name == command.Part && !p.giver.serves() {
				partsAwaited++
			}
		}
		p.move(t)
		if want(t, p.taker.do(command.Count), "500"); partsAwaited > 0 {
			t.Errorf("after a failure at step %d, clients waited for %d parts", failAt, partsAwaited)
		}
	}
}

// A mortal is a host whose steps all go unanswered once it has died.
type mortal struct {
	*pair
	lives func() bool
}

func (m mortal) AskGiver(s command.Step) Answer {
	if !m.lives() {
		return Answer{}
	}
	return m.pair.AskGiver(s)
}

func (m mortal) AskTaker(s command.Step) Answer {
	if !m.lives() {
		return Answer{}
	}
	return m.pair.AskTaker(s)
}

func TestAGiveOfAnEarlierPauseIsRefused(t *testing.T) {
	p := newPair()
	ask := func(step string, name uint64) command.Verdict {
		return p.AskGiver(command.Step{Name: step, Handoff: order, Copy: name}).Verdict
	}
	ask(command.Pause, 1)
	ask(command.Resume, 0)
	whileServed := ask(command.Give, 1)
	ask(command.Pause, 2)
	if whilePaused := ask(command.Give, 1); whileServed != command.CopyLost || whilePaused != command.CopyLost {
		t.Errorf("the verdicts are %d and %d", whileServed, whilePaused)
	}
}

func TestHoldsKeepWhatWasLeftOfThem(t *testing.T) {
	p := newPair()
	p.giver.do("msetex 2 a held b held px 5000")
	p.giver.do("set ended held px 1000")
	p.giver.do("set extended held px 1000")
	p.giver.do("set endless held px 9000000000000000000")
	p.before = func(s command.Step) {
		if s.Name == command.Pause {
			p.taker.pass(time.Hour)
			p.giver.do("pexpire extended 9000")
			p.giver.pass(1001 * time.Millisecond)
			want(t, p.giver.do("exists ended"), "0")
		}
	}
	p.move(t)
	want(t, p.taker.do("exists ended"), "0")
	p.taker.pass(3999 * time.Millisecond)
	want(t, p.taker.do("exists a b"), "2")
	p.taker.pass(3 * time.Millisecond)
	want(t, p.taker.do("exists a b"), "0")
	want(t, p.taker.do("exists extended endless"), "2")
}

func TestNoTokenRunsAgainAtTheTaker(t *testing.T) {
	p, large := newPair(), strings.Repeat("v", 5000)
	p.giver.once(1, "incr count")
	p.giver.pass(time.Minute)
	p.giver.once(2, "incr count")
	p.giver.do("mset early " + large + " late " + large)
	p.giver.once(3, "getdel early")
	p.before = func(s command.Step) {
		if s.Name == command.Pause {
			p.giver.once(4, "getdel late")
		}
	}
	p.move(t)
	want(t, p.taker.once(1, "incr count"), command.TokenTooOld.String())
	want(t, p.taker.once(2, "incr count"), "2")
	want(t, p.taker.once(3, "getdel early"), large)
	want(t, p.taker.once(4, "getdel late"), large)
	want(t, p.taker.once(5, "incr count"), "3")
	want(t, p.taker.do(command.Count), "1")
}

func TestOnlySlotsThatAreNotYetGivenAreRefusedForLackOfRoom(t *testing.T) {
	p, room := newPair(), false
	p.giver.do("set seat sold")
	p.taker.runner.CheckRoomWith(func(int64) bool { return room })
	if err := p.mover().Run(); !errors.Is(err, ErrNoRoom) || !p.giver.serves() {
		t.Fatal(err)
	}
	p.AskGiver(command.Step{Name: command.Pause, Handoff: order})
	p.AskGiver(command.Step{Name: command.Give, Handoff: order})
	p.move(t)
	want(t, p.taker.do("get seat"), "sold")
}

func TestWritesThatOutrunACopyAreStoppedForTheNext(t *testing.T) {
	p, flood := newPair(), "set large "+strings.Repeat("v", 1<<20)
	p.giver.do("set seat sold")
	p.before = func(s command.Step) {
		for i := 0; s.Name == command.Part && p.giver.takesWrites() && i < 70; i++ {
			p.giver.do(flood)
		}
	}
	m := p.mover()
	if first, second, third := m.Run(), m.Run(), m.Run(); !errors.Is(first, errOutrun) || !errors.Is(second, errOutrun) || third != nil {
		t.Fatal(first, second, third)
	}
	want(t, p.taker.do("exists seat large"), "2")
}

func TestATakerRefusesACopyWithAGapOrWithDamage(t *testing.T) {
	p := newPair()
	for _, tc := range []struct {
		step command.Step
		want command.Verdict
	}{
		{command.Step{Name: command.Begin}, command.Agreed},
		{command.Step{Name: command.Part, N: 2}, command.CopyLost},
		{command.Step{Name: command.Part, N: 1, Data: []byte("damaged")}, 0},
		{command.Step{Name: command.Take, N: 1}, command.CopyLost},
		{command.Step{Name: "set"}, 0},
	} {
		tc.step.Handoff, tc.step.Copy = order, 1
		if got := p.AskTaker(tc.step).Verdict; got != tc.want || p.taker.serves() {
			t.Errorf("%+v got the verdict %d", tc.step, got)
		}
	}
}

func TestARunOfSlotsFromAnOldTableIsRefused(t *testing.T) {
	p := newPair()
	p.move(t)
	want(t, p.taker.do(command.CountSlots+" 12"), "0")
	want(t, p.taker.do(command.FlushSlots+" 13"), command.RunDivided.String())
	want(t, p.taker.do(command.Scan+" 13 0 1000"), command.RunDivided.String())
	if got := p.giver.run(command.New(command.CountSlots, "20")).Reply.Err; got != command.RunDivided {
		t.Errorf("the giver answered %v", got)
	}
}

// B400. For each part that is sent, nearly a part's worth is written, so rounds of the first size would gain only a little each.
func TestACopyThatBarelyGainsOnTheWritesEndsSoon(t *testing.T) {
	p, write := newPair(), "set seat "+strings.Repeat("v", 1<<10)
	for i := range 200 {
		p.giver.do(fmt.Sprint("set seat", i, " ", strings.Repeat("v", 1<<10)))
	}
	parts, partsWhilePaused := 0, 0
	p.before = func(s command.Step) {
		if s.Name != command.Part {
			return
		}
		if parts++; !p.giver.serves() {
			partsWhilePaused++
		} else if parts%20 != 0 {
			p.giver.do(write)
		}
	}
	if err := p.mover().Run(); err != nil || parts > 400 || partsWhilePaused > 2 {
		t.Fatalf("it took %d parts, and clients waited for %d: %v", parts, partsWhilePaused, err)
	}
}

// outrun moves slots that get five writes for each part, if they take them.
func outrun(t *testing.T, partTime time.Duration) (partsWhilePaused, paces int) {
	p, value := newPair(), strings.Repeat("v", 1<<10)
	for i := range 200 {
		p.giver.do(fmt.Sprint("set seat", i, " ", value))
	}
	p.before = func(s command.Step) {
		if s.Name == command.Pace {
			paces++
		}
		if s.Name != command.Part {
			return
		}
		if p.giver.pass(partTime); !p.giver.serves() {
			partsWhilePaused++
		}
		for i := 0; p.giver.takesWrites() && i < 5; i++ {
			p.giver.do(fmt.Sprint("set seat", s.N, ".", i, " ", value))
		}
	}
	p.move(t)
	return partsWhilePaused, paces
}

// B1370.
func TestClientsDoNotWaitForAWholeCopyIfWritesOutrunIt(t *testing.T) {
	if partsWhilePaused, _ := outrun(t, 10*time.Millisecond); partsWhilePaused > 10 {
		t.Errorf("clients waited for %d parts", partsWhilePaused)
	}
}

func TestWritesAreNotBrakedIfAShortPauseWillDo(t *testing.T) {
	if partsWhilePaused, paces := outrun(t, 2*time.Millisecond); partsWhilePaused > 500 || paces > 0 {
		t.Errorf("clients waited for %d parts, and were braked for %d", partsWhilePaused, paces)
	}
}
