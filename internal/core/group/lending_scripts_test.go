package group

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/reply/replytest"
)

// A chain is a script that runs commands, in each of which a $ stands for the reply to the one before. It returns the last reply.
type chain struct {
	tellsTime
	commands []string
}

func (s chain) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	last := ""
	for _, text := range s.commands {
		items, err := e.Call(bytes.Fields([]byte(strings.ReplaceAll(text, "$", last))))
		if err != nil {
			return 0, err
		}
		last = strings.Trim(replytest.Show(items), "'")
	}
	return 0, e.Return(reply.Item{Kind: reply.Bulk, Bytes: []byte(last)})
}

func scripted(text string, commands ...string) command.Batch {
	b := batchOf(text)
	_ = b.Attach(chain{commands: commands})
	return b
}

func TestAScriptBorrowsTheKeysThatItHasNotDeclaredInOneRoundIfItCan(t *testing.T) {
	w := newTrio(t)
	w.replied(w.sendBatch(scripted("evalsha sha 1 b", "incr b", "incr f", "incr c", "incr g", "incrby d 5")), "'5'")
	w.B.expect(len(w.sent(command.Lend)) == 2, "it sent %d Lends", len(w.sent(command.Lend)))
	w.play("mget b f c g d", "['1' '1' '1' '1' '5']")
	w.replied(w.sendBatch(scripted("evalsha_ro sha 1 b", "get f", "get d")), "'5'")
	w.replied(w.sendBatch(scripted("evalsha_ro sha 1 b", "get f")), "'1'")
	w.replied(w.sendBatch(scripted("exists b d; evalsha sha 0", "get d")), "[2 '5']")
	w.endsClean()
}

func TestAScriptKeepsItsLoansFromRoundToRoundAndOneOutcomeEndsThemAll(t *testing.T) {
	w := newTrio(t)
	w.keep(command.Lend)
	add := func() *Request { return w.sendBatch(scripted("evalsha sha 1 b", "incr c", "incr {c}$")) }
	requests := []*Request{add(), add(), add()}
	w.release()
	w.endsClean()
	w.B.ended(Done, requests...)

	w.keep(command.Return)
	w.replied(add(), "'1'")
	w.pass(300 * time.Millisecond)
	w.deliver(w.kept[0])
	w.pass(consensus.TickInterval)
	w.succeed(w.B)
	w.pass(300 * time.Millisecond)
	w.endsClean()
	w.play("mget c {c}1 {c}2 {c}3 {c}4", "['4' '1' '1' '1' '1']")
}

func TestScriptsThatEachFindTheOthersKeyBothFinish(t *testing.T) {
	w := newTrio(t)
	w.play("mset c g g c", "OK")
	w.keep(command.Granted)
	first, second := w.sendBatch(scripted("evalsha sha 1 b", "get c", "get $")), w.sendBatch(scripted("evalsha sha 1 d", "get g", "get $"))
	w.release()
	w.pass(2 * consensus.TickInterval)
	w.replied(first, "'c'")
	w.replied(second, "'g'")
	w.endsClean()
}

func TestAScriptThatKeepsFindingKeysIsRefused(t *testing.T) {
	w, walk := newTrio(t), []string{"incr b"}
	for i := 1; i < 100; i++ {
		w.play(fmt.Sprint("set ", i, " ", i+1), "OK")
		walk = append(walk, "get $")
	}
	w.replied(w.sendBatch(scripted("evalsha sha 1 b", walk...)), "ERR the script still found…")
	w.replied(w.sendBatch(scripted("evalsha sha 1 b", walk[:50]...)), "'50'")
	w.endsClean()
}

func TestAStreamWaitsForAScriptThatTurnsOutToSpanSlots(t *testing.T) {
	for name, then := range map[string]func(w *trio, script, next *Request){
		"it runs": func(w *trio, script, next *Request) { w.release(); w.replied(next, "2") },
		"it waits at its home": func(w *trio, script, next *Request) {
			w.pass(consensus.TickInterval)
			w.keep(command.Return)
			w.play("incr d; incr k", "[1 1]")
			w.release()
			w.replied(next, "3")
		},
		"it is turned away":     func(w *trio, script, next *Request) { w.pass(Deadline); w.B.ended(Contended, script, next) },
		"its leader is deposed": func(w *trio, script, next *Request) { w.C.depose(); w.B.ended(Moved, script, next) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newTrio(t)
			w.keep(command.Granted)
			script, next := w.C.submit(scripted("evalsha sha 1 k", "incr b", "incr k")), w.C.add(1)
			w.settle()
			w.waiting(script, next)
			then(w, script, next)
		})
	}
}

var crowds = flag.Int("crowds", 3, "seeds of TestACrowdOnThreeKeysNeitherDeadlocksNorStarves")

func TestACrowdOnThreeKeysNeitherDeadlocksNorStarves(t *testing.T) {
	for seed := range uint64(*crowds) {
		w, dice := newTrio(t), rand.New(rand.NewPCG(seed, 0))
		w.play("mset b 0 c 0 d 0", "OK")
		w.keeps = func(*command.Letter) bool { return dice.IntN(8) == 0 }
		next := func() *Request {
			k := []string{"b", "c", "d"}
			dice.Shuffle(len(k), func(i, j int) { k[i], k[j] = k[j], k[i] })
			return w.sendBatch([]command.Batch{
				batchOf("incr " + k[0] + "; decr " + k[1]),
				batchOf("incrby " + k[0] + " 2; decr " + k[1] + "; decr " + k[2]),
				batchOf("mget " + strings.Join(k, " ")),
				scripted("evalsha sha 2 "+k[0]+" "+k[1], "incr "+k[1], "decr "+k[2]),
			}[dice.IntN(4)])
		}
		clients := make([]*Request, 20)
		for range 300 {
			for i, req := range clients {
				if req != nil && req.Outcome == 0 {
					continue
				}
				if clients[i] = next(); req == nil {
					continue
				}
				var x, y, z int
				_, _ = fmt.Sscanf(shown(&req.Reply), "['%d' '%d' '%d']", &x, &y, &z)
				w.B.expect(req.Outcome == Done && x+y+z == 0, "seed %d: %q got outcome %d and %s", seed, req.Encoded(), req.Outcome, shown(&req.Reply))
			}
			late := w.kept
			w.kept = nil
			w.pass(consensus.TickInterval)
			w.deliver(late...)
			w.forgetMessages()
		}
		w.endsClean()
	}
}

// cached is a script that looks at a second key only if it finds nothing in the first.
type cached struct {
	tellsTime
	first, second string
}

func (s cached) Run(e *command.Eval, allowed time.Duration) (time.Duration, error) {
	items, err := e.Call([][]byte{[]byte("get"), []byte(s.first)})
	if err != nil {
		return 0, err
	} else if found := items.Next(); found.Kind == reply.Bulk {
		return 0, e.Return(found)
	}
	return chain{commands: []string{"hlen " + s.second}}.Run(e, allowed)
}

// B3089.
func TestAScriptDoesNotFailForAKeyOfABranchThatItDoesNotTake(t *testing.T) {
	w := newTrio(t)
	for i := range 5 {
		w.play(fmt.Sprintf("hset g %d %s", i, strings.Repeat("x", 900<<10)), "1")
	}
	w.play("set c cached", "OK")
	call := func(name, first, second string) *Request {
		b := batchOf(name + " sha 1 b")
		_ = b.Attach(cached{first: first, second: second})
		req := w.sendBatch(b)
		w.pass(200 * time.Millisecond) // To show so much uses up the lender's turn.
		return req
	}
	for _, name := range []string{"evalsha", "evalsha_ro"} {
		w.replied(call(name, "c", "g"), "'cached'")
		w.replied(call(name, "k", "g"), "ERR a request across slots may read at most…")

		w.keeps = func(l *command.Letter) bool { return l.To == 3 }
		req := call(name, "c", "d")
		w.pass(time.Second)
		w.replied(req, "'cached'")
		w.release()
	}
	w.endsClean()
}

// stamps is a script that pushes its TIME on the list c.
type stamps struct{ tellsTime }

func (stamps) Run(e *command.Eval, allowed time.Duration) (time.Duration, error) {
	items, err := e.Call([][]byte{[]byte("time")})
	if err != nil {
		return 0, err
	}
	items.Next()
	seconds := string(items.Next().Bytes)
	return chain{commands: []string{fmt.Sprintf("rpush c %012s%06s", seconds, items.Next().Bytes)}}.Run(e, allowed)
}

// B3662.
func TestARiderThatKeepsItsFirstTimeDoesNotGoBack(t *testing.T) {
	for _, order := range [][]string{{"b c", "b"}, {"b c", "b c", "b"}} {
		w := newTrio(t)
		w.keep(command.Lend)
		all := []*Request{w.send("incr b; llen c")} // The others gather behind this.
		for _, keys := range order {
			b := batchOf(fmt.Sprintf("evalsha sha %d %s", len(strings.Fields(keys)), keys))
			_ = b.Attach(stamps{})
			if all = append(all, w.sendBatch(b)); keys == "b" {
				w.deliver(w.kept[len(w.kept)-1].Answer(command.Declined, nil))
				w.kept = w.kept[:len(w.kept)-1]
			}
		}
		w.pass(50 * time.Millisecond)
		w.release()
		w.endsClean()
		w.B.ended(Done, all...)
		times := strings.Fields(strings.Trim(shown(&w.send("lrange c 0 -1").Reply), "[]"))
		w.B.expect(len(slices.Compact(slices.Clone(times))) == len(order) && slices.IsSorted(times), "with %q, the list has the times %v", order, times)
	}
}
