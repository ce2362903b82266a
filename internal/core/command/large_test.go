package command

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"
)

var megabyte = strings.Repeat("v", 1<<20)

func withLargeValue() *leader {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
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
		"an INCR":          func(int) Command { return Command{Verb: Incr, Keys: keys("big")} },
		"a retry record":   glance,
		"a repeated token": func(int) Command { return glance(0) },
		"a GETDEL with a token": func(i int) Command {
			return Command{Verb: Delete, Keys: keys("big"), Previous: true, Token: tokenAt(today, uint64(i))}
		},
		"a key beside it": func(i int) Command { return Command{Verb: Set, Keys: keys(fmt.Sprint(i)), Values: keys("x")} },
	} {
		const count = 100
		s := withLargeValue()
		logged := s.logged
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
		if each := (after.TotalAlloc - before.TotalAlloc) / count; each > 32<<10 {
			t.Errorf("%s takes %d bytes", name, each)
		}
		if each := (s.logged - logged) / count; each > 100 {
			t.Errorf("%s logs %d bytes", name, each)
		}
	}
}

func TestRetryRecordsShareALargeValueUntilTheLastGoes(t *testing.T) {
	s := withLargeValue()
	for i := range 1000 {
		s.Advance(stamp{})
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
		s.Advance(stamp{Log: time.Minute, Agreed: today + 60_000})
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
