package command

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

func TestAFeedThatHasLostItsStreamBeginsAnother(t *testing.T) {
	commit := func(s *leader, write func(*kv.Draft)) {
		overlay := kv.NewOverlay(s.State)
		draft := overlay.Draft(s.Now())
		write(draft)
		draft.Admit()
		s.State.Apply(overlay.Seal())
	}
	for op, change := range map[string]func(*leader){
		"set":     func(s *leader) { do(s, cmd("set", "{t}:seat:2", "sold")) },
		"expired": func(s *leader) { commit(s, func(d *kv.Draft) { new(Runner).Reap(d, 10) }) },
	} {
		s, declare := newLeader(), cmd("feed", "{t}:feed", "prefix", "{t}:seat:")
		do(s, declare)
		do(s, cmd("set", "{t}:seat:1", "held", "px", 10))
		commit(s, func(d *kv.Draft) { d.Tx(declare.Slot).Delete([]byte("{t}:feed")) })
		s.Advance(stamp{Log: time.Second})
		change(s)
		got := do(s, cmd("xrange", "{t}:feed", "-", "+"))
		if !strings.HasPrefix(got, "[['2-0' ['op' 'restored' 'last' '1']] ['2-1' ['op' '"+op) {
			t.Errorf("the feed has %s", got)
		}
	}
}
