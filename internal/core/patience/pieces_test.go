package patience

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// verdictOf offers one write that may be put off, with so much input behind it.
func (c *client) verdictOf(write, following string) Verdict {
	return c.step(Event{Kind: Take, Write: hashOf(write), Since: c.now, CanWait: true, CanHold: true, Bytes: []byte(following)})
}

// stallAfter has each volley answered but the last, which the client gives up.
func (f *forwarder) stallAfter(volleys ...string) {
	c := f.connect()
	for _, v := range volleys {
		c.answer(len(c.owed)).send(v, strings.Repeat("R", len(strings.Fields(v))))
	}
	f.wait(time.Second)
	c.close(false)
}

func TestEarlierVolleysMayBePiecesOfTheOneThatIsGivenUp(t *testing.T) {
	job := func(n int) string { return fmt.Sprint("push", n, strings.Repeat("x", n)) }
	for name, story := range map[string]func(f *forwarder){
		"the whole copy is refused once": func(f *forwarder) {
			f.stallAfter("a b", "get", "c", "d")
			f.connect().send("a b get c d", "CCRCC")
			f.connect().send("a b get c d", "RRRRR")
		},
		"a copy may begin at any of them": func(f *forwarder) {
			f.stallAfter("a", "b", "c")
			f.connect().send("b c", "CC")
		},
		"a caller that waits for each reply is only delayed": func(f *forwarder) {
			f.stallAfter("a", "b", "c")
			if f.connect().verdictOf("a", "") != Wait {
				f.t.Error("it was judged at once")
			}
			f.connect().send("a", "R").answer(1).send("b", "R").answer(1).send("c", "C")
		},
		"equal pieces leave the last volley its mark": func(f *forwarder) {
			f.stallAfter("x x", "x x x")
			f.connect().send("x x x x x", "CCCCC")
		},
		"a piece does not cut the copy of a volley short": func(f *forwarder) {
			f.stallAfter("a", "b", "a b c d")
			f.connect().send("a b c d", "CCCC")
		},
		"a shorter job is not even delayed": func(f *forwarder) {
			f.stallAfter("sadd "+job(200), "sadd "+job(201))
			if f.connect().verdictOf("sadd", job(100)) != Run {
				f.t.Error("it did not run")
			}
		},
		"a copy may come on the same connection": func(f *forwarder) {
			c := f.connect().send("a", "R").answer(1).send("b", "R")
			f.wait(3 * time.Second)
			c.send("a b", "CC")
		},
		"equal pieces of different lengths are all refused": func(f *forwarder) {
			f.stallAfter("x", "x x x", "x x", "x")
			f.connect().send("x x x x", "CCCC").send("x", "C").send("x x", "CC")
		},
		"a slow copy outlasts the marks' usual time": func(f *forwarder) {
			f.stallAfter("a", "b", "c", "d")
			f.wait(ResendWithin - 100*ms)
			c := f.connect().send("a b", "CC")
			for _, write := range []string{"c", "d"} {
				f.wait(200 * ms)
				c.send(write, "C")
			}
		},
		"a pipeline waits only once for more input": func(f *forwarder) {
			f.stallAfter("x x x x", "y")
			c := f.connect()
			first := c.verdictOf("x", "x ")
			f.wait(RestWithin)
			c.step(Event{Kind: Take, Write: hashOf("x"), Since: f.now, Bytes: []byte("x ")})
			if second := c.verdictOf("x", ""); first != Wait || second != Run {
				f.t.Errorf("the verdicts are %d and %d", first, second)
			}
		},
		"only the latest are remembered": func(f *forwarder) {
			var all []string
			for i := range piecesMax + 3 {
				all = append(all, job(i))
			}
			f.stallAfter(all...)
			f.connect().send(strings.Join(all, " "), "RR"+strings.Repeat("C", piecesMax+1))
		},
	} {
		t.Run(name, func(t *testing.T) { story(&forwarder{t: t}) })
	}
}

func TestAnEqualVolleyIsHeldUntilABackloggedClientIsKnownToBeThere(t *testing.T) {
	f := &forwarder{t: t}
	busy, other := f.connect().send(strings.TrimSpace(strings.Repeat("a ", 20)), strings.Repeat("R", 20)), f.connect()
	serve := func(ticks int) {
		for range ticks {
			f.now += TickEvery
			busy.answer(1).step(Event{Kind: Tick, Backlogged: true})
		}
	}
	serve(10)
	f.now += ms
	offer := Event{Kind: Take, Write: hashOf("a"), Since: f.now, CanHold: true, Bytes: []byte("a a ")}
	for _, want := range []Verdict{Hold, Hold, Run} {
		if got := other.step(offer); got != want {
			t.Fatalf("at %v the verdict is %d, and not %d", f.now, got, want)
		}
		serve(1)
	}
}
