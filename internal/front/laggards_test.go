package front

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/front/budget"
)

// hoard has many addresses ask for all the replies that they can have, and read none.
func (r *rig) hoard(first string) {
	before := r.Stats().Commands
	for host := range byte(40) {
		u := r.dialFrom(100 + host)
		u.Conn.Conn.(*net.TCPConn).SetReadBuffer(4 << 10)
		io.WriteString(u, first+strings.Repeat("GET part\r\n", 400))
		await(r.t, "its commands are taken", func() bool { return r.Stats().Commands > before })
		r.settleDown()
		before = r.Stats().Commands
	}
}

func (r *rig) settleDown() {
	for idle := 0; idle < 3; {
		idle++
		r.onEachLoop(func(l *loop) {
			if l.ready.len() > 0 {
				idle = 0
			}
		})
	}
}

// servedWithin asks for a large reply in each tick, and reports whether one had room.
func (r *rig) servedWithin(ticks int) (served bool) {
	for ; !served && ticks >= 0; ticks-- {
		r.first().await(func() {
			c := r.first().arrive(1)
			c.dequeue()
			k := c.newCall()
			served = k.Spend(8 << 20)
			k.release()
			c.hold(budget.Sockets, -1)
		})
		r.onEachLoop((*loop).tick)
		r.settleDown()
	}
	return served
}

func newHoardedRig(t *testing.T, first string) *rig {
	r := newRig(t, Config{tick: time.Hour})
	u := r.dial()
	u.send(encode("SET", "part", bigValue[:256<<10]))
	u.expect("OK")
	r.hoard(first)
	return r
}

func TestSlowReadersGiveUpThePoolOfRepliesAndCannotTakeItAgain(t *testing.T) {
	r := newHoardedRig(t, "")
	if !r.servedWithin(2*paceTicks + 1) { // The kernel may still take some in the first stretch.
		t.Fatal("slow readers keep the pool")
	}
	for range 20 { // Those that had got nothing have yet to show that they are slow, and a few do in each round.
		if r.hoard(""); r.servedWithin(0) {
			return
		}
		r.servedWithin(paceTicks + 1)
	}
	t.Error("they take the pool again whenever they connect")
}

// B104
func TestSlowReadersThatHaveWrittenGiveUpThePoolToo(t *testing.T) {
	for _, first := range []string{"SET k v\r\n", "RPUSH q item\r\nLPOP q\r\n", strings.Repeat("GET part\r\nLPOP {part}none\r\nINCR {part}n\r\n", 100)} {
		if r := newHoardedRig(t, first); !r.servedWithin(2*paceTicks + 1) {
			t.Errorf("slow readers that begin with %.30q keep the pool", first)
		}
	}
}

func TestASlowReaderLosesNoItemThatItHasPopped(t *testing.T) {
	const gets = 60
	r := newRig(t, Config{tick: time.Hour})
	r.narrow()
	u := r.dial()
	u.send(encode("SET", "part", bigValue[:256<<10]) + "RPUSH {part}q first last\r\n")
	u.expect("OK", "2")
	early, late := r.dialFrom(50), r.dialFrom(51)
	early.send("LPOP {part}q\r\n" + strings.Repeat("GET part\r\n", gets))
	await(t, "the first item is taken", func() bool { return u.ask("LLEN {part}q") == "1" })
	late.send(strings.Repeat("GET part\r\n", gets/2) + "LPOP {part}q\r\n")
	await(t, "the last item is taken", func() bool { return u.ask("LLEN {part}q") == "0" })
	r.hoard("")
	for range 3 * paceTicks { // This goes on as if the pool were never free enough, so that every laggard has its turn.
		r.memory.WantReplies()
		giveBack := r.holdReplies(budget.ReplyBytes)
		r.onEachLoop((*loop).tick)
		giveBack()
		r.settleDown()
	}

	early.expect(`"first"`)
	whole := 0
	for ; strings.HasPrefix(early.reply(), `"`); whole++ {
	}
	if whole >= gets {
		t.Error("the reader that was owed no item was not cut off")
	}
	for range gets / 2 {
		late.expect(`"…`)
	}
	late.expect(`"last"`)
}

func TestASlowReaderCostsItsHostsOtherConnectionsNothing(t *testing.T) {
	l := twoAddresses(t)[0]
	healthy := l.logIn("app", 0)
	l.server.laggards.add(healthy.origin)
	l.shedLaggards()
	l.logIn("other", 1).replies.Hold(budget.ReplyBytes * 3 / 5)
	if !healthy.couldGet(1 << 20) {
		t.Error("a connection that was open already is refused")
	}
	if fresh := l.logIn("app", 0); !fresh.couldGet(budget.ModestBytes) || fresh.couldGet(1<<20) {
		t.Error("a new connection should get a modest reply, and no large one")
	}
}
