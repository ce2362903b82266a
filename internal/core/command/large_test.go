package command

import (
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
	do(s, cmd("set", "big", megabyte))
	return s
}

func glance(serial int) Batch {
	return once(tokenAt(today, uint64(serial)), cmd("set", "big", "x", "nx", "get"))
}

// While the state is frozen nothing can be overwritten, so every copy shows as an allocation.
func TestNoShortRequestCopiesALargeValue(t *testing.T) {
	for name, command := range map[string]func(i int) Batch{
		"a read":           func(int) Batch { return cmd("get", "big") },
		"a new expiry":     func(i int) Batch { return cmd("pexpire", "big", int64(1+i)) },
		"an INCR":          func(int) Batch { return cmd("incrby", "big", 0) },
		"a retry record":   glance,
		"a repeated token": func(int) Batch { return glance(0) },
		"a GETDEL with a token": func(i int) Batch {
			return once(tokenAt(today, uint64(i)), cmd("getdel", "big"))
		},
		"a key beside it": func(i int) Batch { return cmd("set", fmt.Sprint(i), "x") },
	} {
		const count = 100
		s := withLargeValue()
		logged := s.logged
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for i := range count {
			s.Freeze()
			if op, r := command(i), new(Reply); op.Writes() {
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
		s.Apply(glance(i), nil)
	}
	do(s, cmd("del", "big"))
	saved := len(snapshot(s.Freeze()))
	s = reload(t, s)
	if size := s.Size(); saved > 2<<20 || size > 2<<20 || size < 1<<20 {
		t.Errorf("the state takes %d bytes, and its snapshot %d", size, saved)
	}
	if do(s, glance(500)) != "'"+megabyte+"'" {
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
	s.Read(cmd("get", "big"), 0, r)
	do(s, cmd("set", "big", strings.ToUpper(megabyte)))
	if string(r.First().Bytes) != megabyte {
		t.Error("a later write changed it")
	}
}
