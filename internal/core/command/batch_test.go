package command

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

func TestAFailedCommandUndoesOnlyItsOwnChanges(t *testing.T) {
	halfway := &Row{Name: "halfway", Flags: Write, Run: func(c *Call, _ [][]byte) error {
		c.Run(table["incr"], [][]byte{nil, []byte("n")}, c.Reply)
		return ErrSyntax
	}}
	b := transaction(cmd("incr", "n"))
	b.Add(halfway, [][]byte{nil})
	b.Add(table["incr"], [][]byte{nil, []byte("n")})
	expect(t, newLeader(), b, "[1 ERR syntax error 2]")
}

func TestABatchThatWritesTooMuchChangesNothing(t *testing.T) {
	s := newLeader()
	expect(t, s, transaction(slices.Repeat([]Batch{cmd("set", "k", megabyte)}, 9)...), errWritesTooMuch)
	expect(t, s, cmd(Count), "0")
}

func TestATransactionWithATokenRunsOnce(t *testing.T) {
	s := withLargeValue()
	b := once(tokenAt(today, 1), transaction(cmd("get", "big"), cmd("incr", "big"), cmd("getdel", "big"), cmd("incr", "big")))
	want := "['" + megabyte + "' " + ErrNotInteger.Error() + " '" + megabyte + "' 1]"
	expect(t, s, b, want)
	s = reload(t, s)
	expect(t, s, b, want)
	expect(t, s, cmd("get", "big"), "'1'")
}

// A record can refer only to a value that its key had before the batch, and not to one that the batch wrote. This batch removes nothing.
func TestAReplyThatIsTooLargeToRememberIsSentOnce(t *testing.T) {
	s, value := withLargeValue(), strings.Repeat("w", kv.RecordBytesMax)
	b := once(tokenAt(today, 1), transaction(cmd("set", "big", value, "xx"), cmd("getset", "big", "0"), cmd("incr", "big")))
	expect(t, s, b, "[OK '"+value+"' 1]")
	s = reload(t, s)
	expect(t, s, b, ReplyForgotten)
	expect(t, s, cmd("get", "big"), "'1'")
}

func TestABatchOfReadsIgnoresItsToken(t *testing.T) {
	s, read := newLeader(), once(tokenAt(today, 1), transaction(cmd("get", "n")))
	expect(t, s, read, "[nil]")
	do(s, cmd("incr", "n"))
	expect(t, s, read, "['1']")
}

func TestStringCommandsOnAnotherType(t *testing.T) {
	s, create := newLeader(), Batch{Slot: cmd("get", "k").Slot}
	create.Add(&Row{Flags: Write, Run: func(c *Call, _ [][]byte) error {
		c.Create([]byte("k"), kv.Hash, kv.Never)
		c.Reply.OK()
		return nil
	}}, [][]byte{nil})
	do(s, create)
	for _, b := range []Batch{
		cmd("get", "k"), cmd("strlen", "k"), cmd("getdel", "k"), cmd("incr", "k"),
		cmd("set", "k", "v", "get"), cmd("set", "k", "v", "ifne", "x"), cmd("delifeq", "k", ""),
	} {
		expect(t, s, b, ErrWrongType)
	}
	expect(t, s, transaction(cmd("mget", "k"), cmd("type", "k"), cmd("setnx", "k", "v"), cmd("set", "k", "v", "xx")), "[[nil] hash 0 OK]")
}

// hotPath returns a function that takes a line from its words to its reply, as a connection and a leader do between them.
func hotPath(line string) func() {
	s := holdSeats(1000)
	overlay, args := kv.NewOverlay(s.State), bytes.Fields([]byte(line))
	var p Parsed
	var b Batch
	var r Reply
	return func() {
		_ = p.Parse(Lookup(args[0]), args)
		b.Empty()
		b.Token = p.Token
		b.Slot, _ = p.Slot(0)
		b.Add(p.Row, p.Args)
		if b.Writes() {
			draft := overlay.Draft(time.Millisecond)
			s.runner.Run(draft, &b, Clocks{today, today}, &r)
			draft.Discard()
		} else {
			s.runner.Read(s.State, &b, 0, today, &r)
		}
		if r.Err != OK {
			panic(r.Err)
		}
	}
}

const hotToken = "01a3185c-5000-73e4-a310-744d2167fc5b"

var hotLines = map[string]string{
	"read":                 "GET {train:0}:seat:1",
	"refusal":              "SET {train:0}:seat:1 bob NX PX 600000",
	"hold":                 "SET free bob NX PX 600000",
	"hold with a token":    "ONCE free " + hotToken + " SET free bob NX PX 600000",
	"hold with the option": "SET free bob NX PX 600000 ONCE " + hotToken,
}

func TestTheCommonestCommandsAllocateNothing(t *testing.T) {
	for name, line := range hotLines {
		if allocations := testing.AllocsPerRun(100, hotPath(line)); allocations > 0 {
			t.Errorf("a %s allocates %v times", name, allocations)
		}
	}
}

func BenchmarkCommand(b *testing.B) {
	for name, line := range hotLines {
		b.Run(name, func(b *testing.B) {
			for run := hotPath(line); b.Loop(); {
				run()
			}
		})
	}
}

// B3681. Each word that stayed would keep its whole command alive.
func TestARunnerKeepsNoWordOfItsCommands(t *testing.T) {
	l := newLeader()
	l.Apply(NewTransaction(cmd("exists", "{t}a", "{t}b", "{t}c"), cmd("exists", "{t}a")), nil)
	for _, words := range [][][]byte{l.runner.args, l.runner.keys} {
		if kept := bytes.Join(words[:cap(words)], nil); len(kept) > 0 {
			t.Errorf("it keeps %q", kept)
		}
	}
}
