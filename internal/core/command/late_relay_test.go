package command

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

func TestALateMessageThatHasBeenOvertakenBecomesAGap(t *testing.T) {
	s := newLeader()
	s.runner.call.level = format.Second
	var heard []string
	send := func(at int64, name string, args ...string) {
		s.Advance(stamp{Wall: today + at, Agreed: today + at})
		b := New(name, args...)
		b.Slot = placement.Slot([]byte("sales"))
		do(s, b)
		s.runner.Shed()
		for _, n := range s.TakeNotices() {
			heard = append(heard, map[bool]string{false: string(n.Payload), true: "a gap"}[n.Kind == kv.Missed])
		}
	}
	late := func(at int64, text string) {
		id := tokenAt(today, uint64(at))
		send(at, RelayBy, fmt.Sprint(today+1700), string(id[:]), "publish", "sales", text)
	}
	send(1000, "publish", "sales", "before the reply")
	late(2000, "late")
	late(2001, "late too")
	send(2002, "publish", "sales", "after the reply")
	late(2003, "overtaken")
	if want := []string{"before the reply", "late", "late too", "after the reply", "a gap"}; !slices.Equal(heard, want) {
		t.Fatalf("subscribers got %q", heard)
	}
}
