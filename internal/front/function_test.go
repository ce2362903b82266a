package front

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

// oneCatalog is a Relay to a cluster in which one group has all slots.
type oneCatalog struct {
	heldRelays
	before func() // It is called before each step.
	mu     sync.Mutex
	state  *kv.State
}

func (c *oneCatalog) Ask(_ Credentials, b *resp.Batch, _ time.Time) error {
	if c.before(); len(b.Read) > 0 { // This is CLUSTER SLOTS.
		return resp.ServerError(resp.NoClusterSupport)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	d := wire.NewDecoder(b.Commands)
	words := make([][]byte, d.Count())
	for i := range words {
		words[i] = d.Bytes()
	}
	step := command.New(string(words[0]), words[1:]...)
	step.Slot = b.Slot
	var runner command.Runner
	var r command.Reply
	overlay := kv.NewOverlay(c.state)
	draft := overlay.Draft(c.state.Now() + 1)
	runner.TellStandingWith(func() command.Standing { return command.Standing{Slots: placement.EvenSlots(1)} })
	runner.WriteAt(format.Spoken.Newest)
	runner.Run(draft, &step, command.Clocks{}, &r)
	draft.Admit()
	c.state.Apply(overlay.Seal())
	b.Reply.Append(&r.Values)
	return nil
}

// B3088. The address stands still in the first step, for longer than a client waits.
func TestNoLibraryIsLoadedForAClientThatHasGivenUp(t *testing.T) {
	t.Parallel()
	users := make(chan user, 1)
	cluster := &oneCatalog{state: kv.New(), before: sync.OnceFunc(func() {
		if err := (<-users).Conn.Conn.(*net.TCPConn).CloseWrite(); err != nil {
			t.Error(err)
		}
		time.Sleep(UsualPatience)
	})}
	r := newRig(t, Config{NewRelay: func(func()) Relay { return cluster }})
	load := encode("FUNCTION", "LOAD", "#!lua name=app\nredis.register_function('f', function() end)")
	u := r.dial()
	u.send(load)
	users <- u
	u.expect(errOverdue)

	u = r.dial()
	u.play("FUNCTION LIST -> []")
	u.send(load)
	u.expect(`"app"`)
}
