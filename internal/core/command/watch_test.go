package command

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// watching returns the WATCHSINCE for a new ticket.
func watching(s *leader, keys ...any) Batch {
	ticket := strings.Trim(do(s, cmd(WatchTicket, keys...)), "'")
	return cmd(WatchSince, append([]any{ticket}, keys...)...)
}

// behindTheRunner changes the slot of {t} as no command does.
func behindTheRunner(s *leader, change func(kv.Tx)) {
	overlay := kv.NewOverlay(s.State)
	draft := overlay.Draft(s.Now())
	change(draft.Tx(cmd("get", "{t}").Slot))
	draft.Admit()
	s.State.Apply(overlay.Seal())
}

func TestWhatAWatchNotices(t *testing.T) {
	const aborted, ran = "nil", "[OK]"
	send := func(batches ...Batch) func(*leader) {
		return func(s *leader) {
			for _, b := range batches {
				do(s, b)
			}
		}
	}
	for name, c := range map[string]struct {
		meanwhile func(*leader)
		want      string
	}{
		"nothing":                   {send(), ran},
		"a write to another key":    {send(cmd("set", "{t}other", 1)), ran},
		"a write that is refused":   {send(cmd("set", "{t}held", 2, "nx"), cmd("del", "{t}free")), ran},
		"a write that fails":        {send(cmd("incr", "{t}held")), ran},
		"another watch":             {send(cmd(WatchTicket, "{t}held")), ran},
		"the same value":            {send(cmd("set", "{t}held", "ann", "keepttl")), aborted},
		"a key that came and went":  {send(cmd("set", "{t}free", 1), cmd("del", "{t}free")), aborted},
		"that in one transaction":   {send(transaction(cmd("set", "{t}free", 1), cmd("del", "{t}free"))), aborted},
		"a write and another watch": {send(cmd("set", "{t}held", "ann"), cmd(WatchTicket, "{t}held")), aborted},
		"a new expiry":              {send(cmd("persist", "{t}held")), aborted},
		"the expiry":                {func(s *leader) { s.Advance(stamp{Log: time.Minute}) }, aborted},
		"a flush":                   {func(s *leader) { behindTheRunner(s, kv.Tx.Flush) }, aborted},
		"a move of the slot": {func(s *leader) {
			behindTheRunner(s, func(tx kv.Tx) { tx.SetAttribute(kv.Ownership, []byte{2}) })
		}, aborted},
		"a new leader with a ticket of that number": {func(s *leader) {
			s.runner.Lead(2)
			watching(s, "{t}held", "{t}free")
		}, aborted},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLeader()
			do(s, cmd("set", "{t}held", "ann", "px", 1000))
			watch := watching(s, "{t}held", "{t}free")
			s.runner.Shed()
			c.meanwhile(s)
			expect(t, s, transaction(watch, cmd("set", "{t}sale", 1)), c.want)
			expect(t, s, cmd("exists", "{t}sale"), map[string]string{aborted: "0", ran: "1"}[c.want])
		})
	}
}

func TestATicketIsOnlyForItsKeys(t *testing.T) {
	s := newLeader()
	watching(s, "{t}b")
	ticket := strings.Trim(do(s, cmd(WatchTicket, "{t}a")), "'")
	for _, watch := range []Batch{cmd(WatchSince, ticket, "{t}b"), cmd(WatchSince, "9"+ticket, "{t}a"), cmd(WatchSince, "", "{t}a")} {
		expect(t, s, transaction(watching(s, "{t}c"), watch, cmd("ping")), "nil")
	}
	good := cmd(WatchSince, ticket, "{t}a")
	expect(t, s, transaction(watching(s, "{t}c"), good, cmd("ping")), "[PONG]")
	expect(t, s, transaction(cmd("get", "{t}a"), good), "[nil ERR WATCHSINCE must come before MULTI]")
}

func TestALeaderForgetsOnlyOldWatches(t *testing.T) {
	s, others := newLeader(), 0
	watchOthers := func(n int) {
		for range n {
			others++
			s.runner.call.watched.note(0, fmt.Append(nil, others))
		}
	}
	watchOthers(notesMax - 1)
	exec := transaction(watching(s, "k"), cmd("ping"))
	watchOthers(notesMax)
	expect(t, s, exec, "[PONG]")
	watchOthers(2 * notesMax)
	expect(t, s, exec, "nil")
	if w := s.runner.call.watched; len(w.recent)+len(w.older) > 2*notesMax {
		t.Errorf("it keeps %d notes", len(w.recent)+len(w.older))
	}
}
