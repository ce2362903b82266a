package command

import (
	"strings"
	"testing"
)

func TestARunOfSlotsThatEndsBeforeItBeginsOrPastTheLastIsRefused(t *testing.T) {
	s := newLeader()
	do(s, cmd("set", "k", "v"))
	for _, last := range []any{-1, -65536, 4, 65535, 1 << 40, "x"} {
		for _, b := range []Batch{cmd(FlushSlots, last), cmd(CountSlots, last), cmd(Scan, last, 0, 10)} {
			b.Slot = 5
			if got := do(s, b); !strings.HasPrefix(got, "ERR") {
				t.Errorf("%q got %s", b.Encoded(), got)
			}
		}
	}
	if got := do(s, cmd("get", "k")); got != "'v'" {
		t.Errorf("the key holds %s", got)
	}
}
