package libraries

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/handoff"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/format"
)

// This simulation runs the real changes, commands, states and movers of slots in virtual time. It takes Raft as given, so a group
// commits each step at once. Senders die, steps are lost or come late and twice, groups stop and restart, and slots move.
//
// Each edit adds its name to the source of the one library. So any call must see all that an earlier call has seen, or that has been acknowledged.

var seeds = flag.Uint64("seeds", 60, "how many runs to simulate")

const (
	groupCount = 4 // The last has only the slots that move to it, so a change may pass it by.
	stormTime  = 10 * time.Second
	// mendTime is the promised time in which calls are served once the faults have ended.
	mendTime = 5 * time.Second
)

var (
	table       = placement.EvenSlots(groupCount - 1)
	usedSlots   = []uint16{0, 100, 6000, 9000, 12000, placement.Slots - 1}
	errNoAnswer = errors.New("UNCERTAIN no answer came")
)

type simulatedGroup struct {
	state     *kv.State
	overlay   *kv.Overlay
	runner    command.Runner
	downUntil time.Time
}

type world struct {
	seed   uint64
	level  format.Level
	calmAt time.Time
	actors sync.WaitGroup

	mu      sync.Mutex
	groups  [groupCount + 1]*simulatedGroup
	owners  map[uint16]placement.GroupID // These are of the slots that have moved.
	seen    string                       // This is the latest source that a call or a list has shown.
	acked   []string
	waited  bool // A request has met a staged catalog.
	breach  error
	changes int
	moves   int
}

// dice depend only on who throws them and when, so the order in which goroutines run decides nothing.
func (w *world) dice(who ...any) *rand.Rand {
	hash := fnv.New64a()
	fmt.Fprint(hash, time.Now().UnixNano(), who)
	return rand.New(rand.NewPCG(w.seed, hash.Sum64()))
}

func (w *world) stormy() bool { return time.Now().Before(w.calmAt) }

func sleepUpTo(dice *rand.Rand, most time.Duration) {
	time.Sleep(1 + time.Duration(dice.Int64N(int64(most))))
}

func (w *world) start(id placement.GroupID, state *kv.State) {
	g := &simulatedGroup{state: state, overlay: kv.NewOverlay(state)}
	g.runner.TellStandingWith(func() command.Standing { return command.Standing{Slots: table} })
	g.runner.WriteAt(w.level)
	w.groups[id] = g
}

// restart keeps only what a snapshot has.
func (w *world) restart(id placement.GroupID, downFor time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	var file bytes.Buffer
	frozen := w.groups[id].state.Freeze()
	_, written := frozen.WriteTo(&file)
	frozen.End()
	state, err := kv.Load(&file)
	if err != nil || written != nil {
		panic(errors.Join(err, written))
	}
	w.groups[id].state.Close()
	w.start(id, state)
	w.groups[id].downUntil = time.Now().Add(downFor)
}

func (w *world) ownerOf(slot uint16) placement.GroupID {
	if id, moved := w.owners[slot]; moved {
		return id
	}
	return table.GroupOf(slot)
}

// run returns nil if the group is down, or the batch has to wait. The caller must hold the lock.
func (w *world) run(id placement.GroupID, b command.Batch) *group.Request {
	g, req := w.groups[id], &group.Request{Batch: b, Outcome: group.Done}
	if time.Now().Before(g.downUntil) || b.Flags()&command.AnySlot == 0 && !g.state.Tx(b.Slot).Serves() {
		return nil
	}
	now, wall := g.state.Now()+time.Microsecond, time.Now().UnixMilli()
	if b.Writes() {
		draft := g.overlay.Draft(now)
		g.runner.Run(draft, &req.Batch, command.Clocks{Wall: wall, Agreed: wall}, &req.Reply)
		g.runner.Admit(draft)
		g.overlay.Stamp(now)
		entry := g.overlay.Seal()
		g.state.Apply(entry)
		g.overlay.Trim()
		g.runner.Applied(entry)
		g.runner.Committed(g.state)
	} else {
		g.runner.Read(g.state, &req.Batch, now, wall, &req.Reply)
	}
	if req.Reply.Err.Postpones() {
		w.waited = true
		return nil
	}
	return req
}

// send takes a batch to the group that has its slot, and tries for as long as an address would.
func (w *world) send(dice *rand.Rand, b command.Batch, onReply func(*command.Reply)) error {
	for began := time.Now(); time.Since(began) < group.Deadline; {
		sleepUpTo(dice, 30*time.Millisecond)
		w.mu.Lock()
		req := w.run(w.ownerOf(b.Slot), b)
		if req != nil {
			onReply(&req.Reply)
		}
		w.mu.Unlock()
		if req != nil {
			sleepUpTo(dice, 30*time.Millisecond)
			return nil
		}
	}
	return errNoAnswer
}

// A sender is an address or a node. It sends nothing once it has died.
type sender struct {
	*world
	name   string
	diesAt time.Time
}

func (s sender) Ranges() (all []placement.SlotRange, _ error) {
	if s.dice(s.name).IntN(4) > 0 { // They may be out of date, or missing.
		all = table.Ranges()
	}
	return all, nil
}

func (s sender) Ask(step Step) (held Holding, _ error) {
	dice := s.dice(s.name, step.First, step.Name)
	if time.Now().After(s.diesAt) {
		return held, errNoAnswer
	}
	unlucky := s.stormy() && dice.IntN(30) == 0
	if s.stormy() && dice.IntN(8) == 0 {
		late := s.dice(s.name, step.First, "a late copy")
		s.actors.Go(func() {
			sleepUpTo(late, 2*time.Second)
			_ = s.send(late, step.Batch(), func(*command.Reply) {})
		})
	}
	if unlucky && dice.IntN(2) == 0 {
		return held, errNoAnswer
	}
	if err := s.send(dice, step.Batch(), func(r *command.Reply) { held = step.HoldingIn(&r.Values) }); err != nil || unlucky {
		return Holding{}, errNoAnswer
	}
	return held, nil
}

func sourceIn(c command.Catalog) string {
	if len(c.Libraries) == 0 {
		return ""
	}
	return c.Libraries[0].Source
}

// load makes one edit, from an address that may die at any step.
func (w *world) load(name string) {
	s := sender{w, name, time.Now().Add(time.Hour)}
	if dice := w.dice(name); dice.IntN(3) == 0 {
		s.diesAt = time.Now().Add(time.Duration(dice.Int64N(int64(300 * time.Millisecond))))
	}
	err := Change(s, func(c *command.Catalog) error {
		if strings.Contains(sourceIn(*c), name) { // A late copy of its own offer may have come first.
			return nil
		}
		return c.Load(command.Library{Name: "app", Source: sourceIn(*c) + name}, true)
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil {
		w.acked = append(w.acked, name)
		w.changes++
	}
}

// A probe is a function that shows its world the source that it runs.
type probe struct {
	command.Script
	*world
}

func (probe) SHA() string    { return command.FunctionPrefix + "probe" }
func (probe) Source() string { return "" }

func (p probe) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	catalog, _ := command.DecodeCatalog(e.Catalog())
	p.observe(sourceIn(catalog))
	return 0, e.Return(reply.Item{Kind: reply.Null})
}

func (w *world) observe(source string) {
	if !strings.HasPrefix(source, w.seen) {
		w.fail("old code ran: %q after %q", source, w.seen)
	}
	for _, name := range w.acked {
		if !strings.Contains(source, name) {
			w.fail("old code ran: %q lacks %s, which was acknowledged", source, name)
		}
	}
	w.seen = source
}

func (w *world) fail(format string, args ...any) {
	if w.breach == nil {
		w.breach = fmt.Errorf(format, args...)
	}
}

func (w *world) call(slot uint16) error {
	b := command.New("fcall", "probe", "0")
	b.Slot = slot
	_ = b.Attach(probe{world: w})
	return w.send(w.dice("a call", slot), b, func(*command.Reply) {})
}

// list requires that whatever FUNCTION LIST has shown can be called from then on (L6).
func (w *world) list() {
	catalog, err := Read(sender{w, "a list", time.Now().Add(time.Hour)})
	w.mu.Lock()
	defer w.mu.Unlock()
	if source := sourceIn(catalog); err == nil && strings.HasPrefix(source, w.seen) {
		w.seen = source
	} else if err == nil && !strings.HasPrefix(w.seen, source) {
		w.fail("the list has %q, and calls have run %q", source, w.seen)
	}
}

// finish is L8.
func (w *world) finish() {
	w.mu.Lock()
	waited := w.waited
	w.waited = false
	w.mu.Unlock()
	if waited {
		_ = Finish(sender{w, "a node", time.Now().Add(time.Hour)})
	}
}

// A carrier is the Host of a mover.
type carrier struct {
	*world
	order placement.Handoff
}

func (c carrier) AskGiver(s command.Step) handoff.Answer { return c.ask(c.order.Group, s) }
func (c carrier) AskTaker(s command.Step) handoff.Answer { return c.ask(c.order.To, s) }
func (c carrier) Allowance() int                         { return handoff.PartBytes }
func (c carrier) Random() uint64                         { return c.dice("a copy").Uint64() }

func (c carrier) ask(id placement.GroupID, s command.Step) handoff.Answer {
	sleepUpTo(c.dice("a mover"), 60*time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	req := c.run(id, s.Batch())
	if req == nil {
		return handoff.Answer{}
	}
	if s.Name == command.Take && c.groups[id].state.Tx(c.order.First).Serves() {
		c.owners[c.order.First] = id
	}
	return handoff.AnswerTo(req)
}

func (w *world) move(ctx context.Context) {
	dice := w.dice("a move")
	slot := usedSlots[dice.IntN(len(usedSlots))]
	w.mu.Lock()
	w.moves++
	from := w.ownerOf(slot)
	order := placement.Handoff{SlotRange: placement.SlotRange{First: slot, Last: slot, Group: from}, Version: uint64(w.moves)}
	w.mu.Unlock()
	order.To = 1 + (from+placement.GroupID(dice.IntN(groupCount-1)))%groupCount
	mover := handoff.Mover{Host: carrier{w, order}, Handoff: order, PartBytes: handoff.PartBytes}
	for mover.Run() != nil && ctx.Err() == nil {
	}
}

// repeat has an actor act again and again, with rests, while a condition holds.
func (w *world) repeat(name string, restMax time.Duration, goesOn func() bool, act func(round int)) {
	w.actors.Go(func() {
		for round := 0; goesOn(); round++ {
			sleepUpTo(w.dice(name), restMax)
			act(round)
		}
	})
}

func simulate(t *testing.T, seed uint64, level format.Level) (w *world) {
	synctest.Test(t, func(t *testing.T) {
		w = &world{seed: seed, level: level, calmAt: time.Now().Add(stormTime), owners: map[uint16]placement.GroupID{}}
		for id := placement.GroupID(1); id <= groupCount; id++ {
			w.start(id, kv.New())
		}
		ctx, end := context.WithCancel(t.Context())
		lasts := func() bool { return ctx.Err() == nil }
		for _, admin := range []string{"a", "b", "c"} {
			w.repeat(admin, time.Second, w.stormy, func(round int) { w.load(fmt.Sprintf("<%s%d>", admin, round)) })
		}
		for _, slot := range usedSlots {
			w.repeat(fmt.Sprint(slot), 20*time.Millisecond, lasts, func(int) { _ = w.call(slot) })
		}
		w.repeat("lists", 100*time.Millisecond, w.stormy, func(int) { w.list() })
		w.repeat("nodes", 500*time.Millisecond, lasts, func(int) { w.finish() })
		w.repeat("moves", 200*time.Millisecond, w.stormy, func(int) { w.move(ctx) })
		w.repeat("crashes", 3*time.Second, w.stormy, func(int) {
			if dice := w.dice("a crash"); w.stormy() {
				w.restart(1+placement.GroupID(dice.IntN(groupCount)), time.Duration(dice.Int64N(int64(time.Second))))
			}
		})

		time.Sleep(stormTime + mendTime)
		for _, slot := range usedSlots {
			if err := w.call(slot); err != nil {
				t.Errorf("seed %d: slot %d still serves no calls", seed, slot)
			}
		}
		end()
		w.actors.Wait()
		for _, g := range w.groups[1:] {
			g.state.Close()
		}
	})
	return w
}

// A load reaches every group or none.
func TestNoCallRunsOldCodeWhateverBecomesOfALoad(t *testing.T) {
	t.Parallel()
	var changes, moves uint64
	for seed := range *seeds {
		w := simulate(t, seed, format.Fourth)
		if changes, moves = changes+uint64(w.changes), moves+uint64(w.moves); w.breach != nil {
			t.Fatalf("seed %d: %v", seed, w.breach)
		}
	}
	if t.Logf("%d changes were acknowledged, and %d slots moved", changes, moves); min(changes, moves) < 3**seeds {
		t.Error("too little has happened")
	}
}

func TestTheSimulationCatchesALoadThatIsNotStaged(t *testing.T) {
	t.Parallel()
	if w := simulate(t, 1, format.Third); w.breach == nil || !strings.HasPrefix(w.breach.Error(), "old code ran") {
		t.Errorf("it found %v", w.breach)
	}
}

func TestASeedDecidesASimulation(t *testing.T) {
	t.Parallel()
	if a, b := simulate(t, 1, format.Fourth), simulate(t, 1, format.Fourth); a.seen != b.seen || a.moves != b.moves {
		t.Errorf("one run ended with %q, and the other with %q", a.seen, b.seen)
	}
}
