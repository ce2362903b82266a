package patience

import (
	"hash/fnv"
	"slices"
	"strings"
	"testing"
	"time"
)

const ms = time.Millisecond

// A forwarder plays the part of package front. A command is a word. One that begins with "get" only reads, and "pop" blocks.
type forwarder struct {
	t       *testing.T
	now     time.Duration
	marks   Marks
	clients []*client
}

type client struct {
	*forwarder
	Conn
	owed []string
}

func (f *forwarder) connect() *client {
	f.clients = append(f.clients, &client{forwarder: f})
	return f.clients[len(f.clients)-1]
}

func (f *forwarder) wait(d time.Duration) {
	for end := f.now + d; f.now < end; {
		f.now = min(f.now+TickEvery, end)
		for _, c := range f.clients {
			if len(c.owed) > 0 {
				c.step(Event{Kind: Tick, Blocks: c.owed[0] == "pop"})
			}
		}
		f.marks.Forget(f.now)
	}
}

func (c *client) step(e Event) Verdict { return c.Step(c.now, e, &c.marks) }

func hashOf(command string) uint64 {
	if strings.HasPrefix(command, "get") || command == "pop" {
		return 0
	}
	h := fnv.New64()
	h.Write([]byte(command))
	return h.Sum64()
}

// send takes commands that arrive together, and checks their verdicts: R for Run, C for Copy and G for Gone. Refusals are answered at once.
func (c *client) send(commands, want string) *client {
	c.t.Helper()
	return c.sendUnread(0, commands, want)
}

func (c *client) sendUnread(unreadFor time.Duration, commands, want string) *client {
	c.t.Helper()
	wasOwed, got := len(c.owed) > 0, ""
	c.step(Event{Kind: Input, Paused: true, Owed: wasOwed, Bytes: []byte(commands + " ")})
	for rest := commands + " "; rest != ""; {
		var command string
		command, rest, _ = strings.Cut(rest, " ")
		verdict := c.step(Event{Kind: Take, Write: hashOf(command), Since: c.now - unreadFor, Unseen: unreadFor >= StalledAfter, Bytes: []byte(rest)})
		if got += string("RCG"[verdict]); verdict != Gone {
			c.owed = append(c.owed, command)
		}
	}
	if got != want {
		c.t.Fatalf("at %v, %.40q got %.40s, and not %.40s", c.now, commands, got, want)
	}
	if !wasOwed && !strings.Contains(got, "R") {
		c.answer(len(c.owed))
	}
	return c
}

func (c *client) answer(n int) *client {
	for _, command := range c.owed[:n] {
		c.step(Event{Kind: Reply, Write: hashOf(command), Blocks: command == "pop", Succeeded: true})
	}
	c.owed = c.owed[n:]
	return c
}

func (c *client) close(reset bool) {
	c.step(Event{Kind: End, Owed: len(c.owed) > 0, Reset: reset})
}

func TestTheRule(t *testing.T) {
	long := strings.TrimSpace(strings.Repeat("incr decr ", 1000))
	for name, story := range map[string]func(f *forwarder){
		"a copy is refused once": func(f *forwarder) {
			c := f.connect().send("incr", "R")
			f.wait(time.Second)
			c.close(false)
			f.wait(3 * time.Second)
			f.connect().send("other", "R").answer(1).send("incr", "C").send("incr", "R")
		},
		"a mark expires": func(f *forwarder) {
			c := f.connect().send("incr", "R")
			f.wait(time.Second)
			c.close(false)
			f.wait(ResendWithin + ms)
			if f.connect().send("incr", "R"); !f.marks.IsEmpty() {
				f.t.Error("it is still kept")
			}
		},
		"a client that leaves at once has not timed out": func(f *forwarder) {
			f.connect().send("incr", "R").close(false)
			f.connect().send("incr", "R")
		},
		"an open connection is marked from its stall until after its reply": func(f *forwarder) {
			first, second := f.connect().send("incr", "R"), f.connect().send("incr", "R")
			f.wait(2600 * ms)
			f.connect().send("incr", "R").answer(1)
			f.wait(400 * ms)
			f.connect().send("incr", "C")
			f.wait(time.Minute)
			first.answer(1)
			second.answer(1)
			f.wait(3 * time.Second)
			f.connect().send("incr", "C").send("incr", "R")
		},
		"a copy may come on the same connection": func(f *forwarder) {
			before, after := f.connect().send("get incr", "RR"), f.connect().send("get decr", "RR")
			f.wait(3 * time.Second)
			before.send("get incr", "RC")
			after.answer(2).send("get decr", "RC")
		},
		"a worker that has gone on may repeat its write": func(f *forwarder) {
			c := f.connect().send("expire", "R")
			f.wait(3 * time.Second)
			c.answer(1).send("hset", "R").answer(1).send("expire", "R")
			f.connect().send("expire", "C")
		},
		"the answered writes of a pipeline are not run again": func(f *forwarder) {
			c := f.connect().send("get a b pop", "RRRR").answer(3)
			f.wait(time.Minute)
			f.connect().send("a b pop", "RRR") // To block is not to stall.
			c.close(false)
			f.connect().send("get a b pop c", "RCCCR")
		},
		"ioredis resends only what is unanswered": func(f *forwarder) {
			c := f.connect().send("a b c c", "RRRR").answer(1)
			f.wait(time.Second)
			c.close(false)
			f.connect().send("b c c c d", "CCCRR")
		},
		"a pipeline that only begins alike is no copy": func(f *forwarder) {
			f.connect().send("sadd job1", "RR")
			f.wait(3 * time.Second)
			f.connect().send("sadd job2", "RR")
			f.connect().send("sadd job1", "CC")
		},
		"a write that has come without its pipeline waits for that": func(f *forwarder) {
			f.connect().send("sadd job1", "RR")
			f.wait(3 * time.Second)
			c := f.connect()
			if c.step(Event{Kind: Take, Write: hashOf("sadd"), Since: f.now, CanWait: true}) != Wait {
				f.t.Error("it was judged at once")
			}
			c.send("sadd", "C").step(Event{Kind: Input, Bytes: []byte("job2 ")}) // It has waited in vain, and the rest comes with no pause.
			if c.step(Event{Kind: Take, Write: hashOf("job2"), Since: f.now}) != Run {
				f.t.Error("another job was refused")
			}
		},
		"a shorter volley does not use up the mark": func(f *forwarder) {
			c := f.connect().send("a b get", "RRR").answer(2)
			f.wait(time.Second)
			c.close(false)
			f.connect().send("a", "C").send("c", "R")
			f.connect().send("a b get", "CCC").send("a b get", "RRR")
		},
		"the network may cut the first or the copy": func(f *forwarder) {
			c := f.connect().send("a", "R").send("b get", "RR").answer(2)
			f.wait(time.Second)
			c.close(false)
			f.connect().send("a b", "CC").send("get", "C").send("a", "R")
		},
		"a long copy is refused to its end, also when it is given up": func(f *forwarder) {
			c := f.connect().send(long, strings.Repeat("R", 2000)).send("x get", "RR").answer(2001)
			f.wait(time.Second)
			c.close(true)
			c = f.connect().send("get "+long, "R"+strings.Repeat("C", 2000))
			f.wait(time.Second)
			c.close(false)
			f.wait(10 * time.Second)
			f.connect().send(long, strings.Repeat("C", 2000)).send("x get y", "CCR")
		},
		"a late reply may cross the end of its connection": func(f *forwarder) {
			crossed, unread, read := f.connect().send("a", "R"), f.connect().send("b", "R"), f.connect().send("c", "R")
			f.wait(time.Second)
			crossed.answer(1).close(false)
			unread.answer(1)
			read.answer(1)
			f.wait(500 * ms)
			unread.close(true)
			read.close(false)
			f.connect().send("a", "C").send("b", "C").send("c", "R")
		},
		"a bulk load that is being served is neither marked nor cut": func(f *forwarder) {
			c := f.connect().send("a a a a a a a a", "RRRRRRRR")
			for range 8 {
				f.wait(500 * ms)
				c.answer(1)
			}
			c.close(false)
			c = f.connect().send("a a a", "RRR")
			f.wait(600 * ms)
			c.answer(1)
			f.wait(600 * ms)
			c.close(false)
			c.sendUnread(1200*ms, "b", "R")
		},
		"unread input may hide the end of a connection": func(f *forwarder) {
			c := f.connect().send("a", "R")
			f.wait(900 * ms)
			c.step(Event{Kind: Tick, Backlogged: true})
			f.connect().send("a", "C")
		},
		"nothing is begun for a client that has given up": func(f *forwarder) {
			c := f.connect().send("get", "R")
			f.wait(time.Second)
			c.close(false)
			c.send("incr", "G")
			f.connect().send("incr", "R")
		},
		"both may have arrived while the forwarder stood still": func(f *forwarder) {
			f.wait(7 * time.Second)
			closed := f.connect()
			closed.close(false)
			closed.sendUnread(time.Second, "a", "G")
			f.connect().sendUnread(time.Second, "a", "R")
			for _, want := range []string{"RR", "CC", "CC"} {
				f.connect().sendUnread(7*time.Second, "b c", want)
			}
			f.connect().sendUnread(7*time.Second, "d e d e", "RRCC")
		},
	} {
		t.Run(name, func(t *testing.T) { story(&forwarder{t: t}) })
	}
}

func TestAnIdleConnectionHoldsNoMemory(t *testing.T) {
	f := &forwarder{t: t}
	c := f.connect().send("a b", "RR").answer(2)
	if c.Shrink(f.now); c.HeldBytes() == 0 {
		t.Fatal("its last volley was forgotten at once")
	}
	f.wait(4 * time.Second)
	if c.Shrink(f.now); c.HeldBytes() != 0 {
		t.Fatalf("it holds %d bytes", c.HeldBytes())
	}
}

func TestASettingComesBeforeTheDefaults(t *testing.T) {
	var got []time.Duration
	for _, c := range []Circumstances{
		{AtProxy: true},
		{AtProxy: true, Blocks: true},
		{AtProxy: true, OfQueue: true},
		{OfQueue: true},
		{OfQueue: true, Blocks: true},
		{OfQueue: true, Tallied: true, NearWrite: true},
		{OfQueue: true, NearWrite: true},
		{AtProxy: true, OfQueue: true, Listener: time.Second},
		{Login: Unlimited, Listener: time.Second},
	} {
		got = append(got, For(c))
	}
	if want := []time.Duration{Usual, Usual, Unlimited, Usual, Unlimited, WhileHeard, Brief, time.Second, Unlimited}; !slices.Equal(got, want) {
		t.Fatalf("the requests were given %v, and not %v", got, want)
	}
}
