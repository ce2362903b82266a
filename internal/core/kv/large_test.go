package kv

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"
)

var megabyte = strings.Repeat("v", 1<<20)

func withLargeValue() *State {
	s := New()
	s.Advance(Stamp{Agreed: today})
	do(s, Command{Verb: Set, Keys: keys("big"), Values: keys(megabyte)})
	return s
}

func glance(serial int) Command {
	return Command{Verb: Set, Keys: keys("big"), Values: keys("x"), If: IfAbsent, Previous: true, Token: tokenAt(today, uint64(serial))}
}

// While the state is frozen nothing can be overwritten, so every copy shows as an allocation.
func TestNoShortRequestCopiesALargeValue(t *testing.T) {
	for name, command := range map[string]func(i int) Command{
		"a read":           func(int) Command { return Command{Verb: Get, Keys: keys("big")} },
		"a new expiry":     func(i int) Command { return Command{Verb: Expire, Keys: keys("big"), Expiry: After, N: int64(1 + i)} },
		"a retry record":   glance,
		"a repeated token": func(int) Command { return glance(0) },
		"a key beside it":  func(i int) Command { return Command{Verb: Set, Keys: keys(fmt.Sprint(i)), Values: keys("x")} },
	} {
		const count = 100
		s := withLargeValue()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for i := range count {
			s.Freeze()
			if op, r := new(command(i)).Append(nil), new(Reply); op.Writes() {
				s.Apply(op, r)
			} else {
				s.Read(op, 0, r)
			}
		}
		runtime.ReadMemStats(&after)
		if each := (after.TotalAlloc - before.TotalAlloc) / count; each > pageBytesMax {
			t.Errorf("%s takes %d bytes", name, each)
		}
	}
}

func TestRetryRecordsShareALargeValueUntilTheLastGoes(t *testing.T) {
	s := withLargeValue()
	for i := range 1000 {
		s.Advance(Stamp{})
		s.Apply(new(glance(i)).Append(nil), nil)
	}
	do(s, Command{Verb: Delete, Keys: keys("big")})
	saved := len(snapshot(s.Freeze()))
	s = reload(t, s)
	if size := s.Size(); saved > 2<<20 || size > 2<<20 || size < 1<<20 {
		t.Errorf("the state takes %d bytes, and its snapshot %d", size, saved)
	}
	if do(s, glance(500)) != "0 '"+megabyte+"'" {
		t.Error("a repeat did not get its first reply")
	}
	for range 10 {
		s.Advance(Stamp{Log: time.Minute, Agreed: today + 60_000})
	}
	if s.Size() != 0 {
		t.Errorf("%d bytes are left", s.Size())
	}
}

func TestAReplyOutlivesItsLargeValue(t *testing.T) {
	s, r := withLargeValue(), new(Reply)
	s.Read((&Command{Verb: Get, Keys: keys("big")}).Append(nil), 0, r)
	do(s, Command{Verb: Set, Keys: keys("big"), Values: keys(strings.ToUpper(megabyte))})
	if got, _ := r.Value(0); !bytes.Equal(got, []byte(megabyte)) {
		t.Error("a later write changed it")
	}
}

func TestAFullNodeKeepsOnlySoManyRetryRecords(t *testing.T) {
	s := holdSeats(100)
	remove := func(token Token) Op { return (&Command{Verb: Delete, Keys: keys("a"), Token: token}).Append(nil) }
	if s.Adds(remove(tokenAt(today, 100)), 1<<20) || s.Adds(remove(Token{}), 0) || s.Adds(remove(tokenAt(today, 1)), 0) {
		t.Error("a delete is refused that has room for its record, or needs none")
	}
	if !s.Adds(remove(tokenAt(today, 100)), 1000) {
		t.Error("a delete adds a record for which there is no room")
	}
}

func TestScanPassesOverOnlySoManyExpiredKeys(t *testing.T) {
	s, r := holdSeats(2*scanExpiredMax), new(Reply)
	s.Advance(Stamp{}) // uses up the sweeping that those writes paid for
	s.Advance(Stamp{Log: time.Hour})
	s.Read((&Command{Verb: Scan, N: 10}).Append(nil), 0, r)
	if r.Len() > 0 || r.Int == 0 {
		t.Errorf("it found %d keys, and its cursor is %d", r.Len(), r.Int)
	}
}
