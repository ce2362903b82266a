package command

import (
	"fmt"
	"testing"
	"time"
)

// The comparison with Valkey runs in real time, so it cannot tell whether a command renews an idle time. These are Valkey's answers.
func TestWhichCommandsRenewIdleTimes(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]struct{ entry, idle, inactive int }{
		"xack s g 9":                         {1000, 1000, 1000},
		"xgroup createconsumer s g ann":      {1000, 1000, 1000},
		"xreadgroup group g ann streams s >": {1000, 0, 1000},
		"xreadgroup group g ann streams s 0": {0, 0, 1000},
		"xclaim s g ann 0 1":                 {0, 0, 0},
		"xclaim s g ann 0 1 justid":          {0, 0, 0},
		"xclaim s g ann 9000 1":              {1000, 0, 1000},
		"xclaim s g ann 0 1 idle 700":        {700, 0, 0},
		"xautoclaim s g ann 0 0":             {0, 0, 0},
		"xautoclaim s g ann 0 0 justid":      {0, 0, 0},
		"xautoclaim s g ann 9000 0":          {1000, 0, 1000},
	} {
		s := newLeader()
		s.Advance(stamp{Wall: 50_000, Agreed: 50_000})
		for _, before := range []string{"xadd s 1 f v", "xgroup create s g 0", "xreadgroup group g ann streams s >"} {
			do(s, line(before))
		}
		s.Advance(stamp{Log: time.Second, Wall: 51_000, Agreed: 51_000})
		do(s, line(text))
		var entry, idle, inactive int
		pending, consumers := do(s, line("xpending s g - + 1")), do(s, line("xinfo consumers s g"))
		_, err := fmt.Sscanf(pending, "[['1-0' 'ann' %d", &entry)
		if err == nil {
			_, err = fmt.Sscanf(consumers, "[['name' 'ann' 'pending' 1 'idle' %d 'inactive' %d", &idle, &inactive)
		}
		if err != nil || entry != want.entry || idle != want.idle || inactive != want.inactive {
			t.Errorf("after %s, got %s and %s, want the times %+v", text, pending, consumers, want)
		}
	}
}
