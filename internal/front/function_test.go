package front

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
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

// loadAppend deploys a function that runs some code, and then appends to the key k.
func (u user) loadAppend(first string) {
	u.t.Helper()
	u.send(encode("FUNCTION", "LOAD", "REPLACE", "#!lua name=app\nredis.register_function('add', function() "+first+" return redis.call('append', 'k', '+') end)"))
	u.expect(`"app"`)
}

// oneCatalogThatServes also says OK to whatever a cluster address relays.
type oneCatalogThatServes struct{ oneCatalog }

func (*oneCatalogThatServes) Forward(requests []*group.Request) {
	for _, req := range requests {
		req.Reply.OK()
		req.Answer(group.Done, 0)
	}
}

// B3823.
func TestAFunctionThatDeclaresNoKeysPassesNoCommandThatWasTurnedAway(t *testing.T) {
	t.Parallel()
	cluster := &oneCatalogThatServes{oneCatalog{state: kv.New(), before: func() {}}}
	r := newRig(t, Config{NewRelay: func(func()) Relay { return cluster }})
	u := r.dial()
	u.loadAppend("")
	r.busyOnce()
	u.send("SET k first\r\nFCALL add 0\r\n")
	u.expect("TRYAGAIN…", "TRYAGAIN…")
}

// B3821. A copy of a write is known only in the slot of its original.
func TestAForwarderSendsAFunctionThatDeclaresNoKeysToOneSlotWhateverItsCode(t *testing.T) {
	t.Parallel()
	cluster := &oneCatalog{state: kv.New(), before: func() {}}
	r := newLoneRig(t, Config{Plain: &Plain{Cluster: func() string { return "test" }, Trouble: func() string { return "" }, Forward: cluster.Ask}})
	forwarded := make(chan *group.Request, 1)
	r.setIntercept(func(req *group.Request) bool { forwarded <- req; return true })
	u := r.dial()
	slotOfCall := func(first string) uint16 {
		u.loadAppend(first)
		u.send("FCALL add 0\r\n")
		req := nextOf(t, forwarded, "add")
		slot := req.Slot
		r.sayOK(req)
		u.expect("OK")
		return slot
	}
	if before, after := slotOfCall(""), slotOfCall("redis.call('get', 'open')"); before != after {
		t.Errorf("it went to slot %d before the deploy, and to %d after it", before, after)
	}
}
