package handoff

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/format"
)

// plainToken was made n milliseconds before the groups' wall clocks stopped.
func plainToken(n uint64) (token kv.Token) {
	binary.BigEndian.PutUint64(token[:], (wall-n)<<16)
	return token
}

func awaitedToken(n uint64) kv.Token {
	patient := retry.Call{Terms: retry.Terms{Writes: true, Waiting: retry.Waiting{OutTrouble: true}}}
	return patient.Adopt(plainToken(n))
}

// forwarded runs a command as a forwarder sends it, and returns its error or the last value of its reply.
func (g *lone) forwarded(token kv.Token, words ...string) string {
	b := command.New(words[0], words[1:]...)
	b.Slot, b.Token, b.Blocking = order.Last, token, command.Blocking{InTries: true, Confirms: true}
	spelled := spell(g.run(b))
	return strings.TrimPrefix(spelled, "queue ")
}

func (g *lone) about(name string, token kv.Token) string {
	return g.forwarded(kv.Token{}, name, string(token[:]))
}

func pairAt(level format.Level) *pair {
	p := newPair()
	p.giver.runner.WriteAt(level)
	p.taker.runner.WriteAt(level)
	return p
}

// B711. The retry records expire before the copy, or after it, and either group restarts before any one step.
func TestAwaitedRepliesMoveWithTheirSlot(t *testing.T) {
	item := strings.Repeat("j", 9000)
	for _, age := range []time.Duration{0, time.Minute} {
		for crashAt, crashed := 0, true; crashed; crashAt++ {
			p, steps := pairAt(format.Third), 0
			p.giver.do("rpush queue " + item + " short")
			want(t, p.giver.forwarded(awaitedToken(9), "incr", "count"), "1")
			want(t, p.giver.forwarded(awaitedToken(8), "blpop", "queue", "1"), item)
			want(t, p.giver.forwarded(plainToken(7), "blpop", "queue", "1"), "short")
			p.giver.forwarded(plainToken(1), "incr", "count")
			p.giver.pass(age)
			p.before = func(command.Step) {
				if steps++; steps == (crashAt+1)/2 {
					g := []*lone{p.giver, p.taker}[crashAt%2]
					g.restart(t)
					g.runner.WriteAt(format.Third)
				}
			}
			if p.mover().Run() != nil {
				p.move(t)
			}
			crashed = steps >= (crashAt+1)/2
			p.taker.pass(10 * time.Minute)
			p.taker.restart(t)
			want(t, p.taker.forwarded(awaitedToken(9), "incr", "count"), "1")
			want(t, p.taker.forwarded(awaitedToken(8), "blpop", "queue", "1"), item)
			want(t, p.taker.forwarded(plainToken(7), "blpop", "queue", "1"), "short")
			want(t, p.taker.about(command.Void, awaitedToken(9)), "0")
			want(t, p.taker.about(command.Void, awaitedToken(5)), "1")
			want(t, p.taker.about(command.Void, plainToken(5)), "0")
		}
	}
}

// Otherwise the last 30 s of a busy queue would crowd out the replies that went astray.
func TestATakerKeepsNoReplyThatWasConfirmed(t *testing.T) {
	p := pairAt(format.Third)
	for n := range uint64(3) {
		p.giver.forwarded(awaitedToken(n+1), "incr", "count")
	}
	p.giver.about(command.Confirm, awaitedToken(1))
	p.before = func(s command.Step) {
		if s.Name == command.Pause {
			p.giver.about(command.Confirm, awaitedToken(2))
		}
	}
	p.move(t)
	p.taker.pass(time.Minute)
	want(t, p.taker.forwarded(awaitedToken(1), "incr", "count"), command.TokenTooOld.String())
	want(t, p.taker.forwarded(awaitedToken(2), "incr", "count"), command.TokenTooOld.String())
	want(t, p.taker.forwarded(awaitedToken(3), "incr", "count"), "3")
}

func TestATakerVouchesForNoTimeWhoseRecordsItHasMissed(t *testing.T) {
	for name, miss := range map[string]func(*pair){
		"the giver has dropped them": func(p *pair) { p.giver.do("incr count"); p.giver.pass(25 * time.Hour) },
		"the copy is from before the upgrade": func(p *pair) {
			p.giver.runner.WriteAt(format.Second)
			p.before = func(s command.Step) {
				if s.Name == command.Pause {
					p.giver.runner.WriteAt(format.Third)
				}
			}
		},
		"a time is closed during the copy": func(p *pair) {
			p.giver.do("incr count")
			p.before = func(s command.Step) {
				if s.Name == command.Pause {
					d := p.giver.overlay.Draft(p.giver.now + time.Microsecond)
					d.Spend(wall-9, wall-1)
					d.Admit()
					p.giver.pass(time.Microsecond)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := pairAt(format.Second)
			p.giver.forwarded(awaitedToken(1), "incr", "count")
			p.giver.pass(time.Minute)
			p.giver.runner.WriteAt(format.Third)
			p.taker.runner.WriteAt(format.Third)
			miss(p)
			p.move(t)
			want(t, p.taker.about(command.Void, awaitedToken(1)), "0")
			want(t, p.taker.about(command.Void, awaitedToken(5)), "0")
		})
	}
}
