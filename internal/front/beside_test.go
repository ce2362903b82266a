package front

import (
	"log/slog"
	"net"
	"net/netip"
	"testing"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/lab/known"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/net/security"
)

// twoAddresses returns the loops of a node with logins. Nothing runs them.
func twoAddresses(t *testing.T) (loops [2]*loop) {
	config := Config{Log: slog.New(slog.DiscardHandler), Users: func() *security.Users { return nil }}
	for i := range loops {
		poller, err := poll.New(0)
		must(t, err)
		t.Cleanup(poller.Close)
		config.Pollers = poll.Pollers{poller}
		config.Beside = New(config)
		loops[i] = config.Beside.first()
	}
	return loops
}

func (l *loop) logIn(user string, host int) *conn {
	return l.connect(origin{sourceOfHost(host), security.NewLogin(user, "")})
}

func sourceOfHost(host int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 1, byte(host >> 8), byte(host)}), 32)
}

func (l *loop) connect(client origin) *conn {
	pipe, _ := net.Pipe()
	c := &conn{server: l.server, loop: l, origin: client, socket: poll.Wrap(pipe)}
	l.open(c)
	c.checkProbation()
	l.population.Add(1)
	l.enqueue(c)
	l.conns[c] = true
	return c
}

// readSlowly has a user hoard replies at so many addresses.
func (l *loop) readSlowly(user string, hosts int) {
	for i := range 4 * hosts {
		l.logIn(user, i/4).hoardReplies()
	}
}

// hoardReplies takes all the replies that it may, and never reads them.
func (c *conn) hoardReplies() {
	k := c.newCall()
	for k.Spend(1 << 10) {
	}
	k.done = true
	c.push(k)
	c.countBuffers()
	c.loop.shed()
}

func (c *conn) couldGet(bytes int) bool {
	k := c.newCall()
	defer k.release()
	return k.Spend(bytes)
}

func TestAUsersSlowReadersLeaveAnotherUserALargeReply(t *testing.T) {
	loops := twoAddresses(t)
	loops[0].readSlowly("slow", 1000)
	if !loops[0].logIn("other", 0).couldGet(reply.BytesMax) {
		t.Errorf("they hold %d MiB at one address, and the longest reply is refused", loops[0].server.memory.ReplyBytes()>>20)
	}
	loops[1].readSlowly("slow", 1000)
	for _, l := range loops {
		if !l.logIn("other", 0).couldGet(reply.BytesMax/2) || l.server.dropped.Load() > 0 {
			t.Errorf("they hold %d MiB at one of two addresses: a large reply is refused, or %d are dropped", l.server.memory.ReplyBytes()>>20, l.server.dropped.Load())
		}
	}
}

func TestAUsersOverdraftLeavesAnotherUserALargeReply(t *testing.T) {
	l := twoAddresses(t)[1]
	writer := l.logIn("slow", 0)
	writer.replies.Hold(budget.ReplyBytes + budget.OverdraftBytes)
	if !l.logIn("other", 0).couldGet(reply.BytesMax) || !l.logIn("slow", 1).couldGet(budget.ModestBytes) {
		t.Error("another user's longest reply is refused, or the same user's modest one")
	}
	if writer.couldGet(1 << 10) {
		t.Error("the writer's own reads are let in")
	}
}

func TestAFullAddressLeavesTheOtherHalfOfThePoolOfReplies(t *testing.T) {
	loops := twoAddresses(t)
	loops[1].logIn("app", 0).replies.Hold(budget.ReplyBytes + budget.OverdraftBytes)
	if !loops[0].logIn("app", 0).couldGet(reply.BytesMax / 2) {
		t.Error("a large reply is refused")
	}
	for _, user := range []string{"a", "b", "c", "d"} {
		loops[0].readSlowly(user, 10)
	}
	if held := loops[0].server.memory.ReplyBytes(); held > budget.ReplyBytes/2 {
		t.Errorf("it holds %d MiB", held>>20)
	}
}

// fillBuffersAndMessages has clients at each address ask for far more than the pools have.
func fillBuffersAndMessages(loops [2]*loop) {
	megabyte := make([]byte, 1<<20)
	for _, l := range loops {
		for host := range 200 {
			writer, reader := l.logIn("app", host), l.logIn("reader", host)
			writer.in = megabyte
			writer.countBuffers()
			reader.asSubscriber().QueueReplies(megabyte)
			l.shed()
			loops[0].turn(func(*loop, []*group.Request) bool { return false })
		}
	}
}

func expectEvenParts(t *testing.T, loops [2]*loop, bufferBytes, messageBytes int) {
	t.Helper()
	for _, l := range loops {
		if held := l.memory.Held()[budget.Buffers]; held > bufferBytes/2+2<<20 || held < bufferBytes/2-4<<20 {
			t.Errorf("an address has %d MiB of buffers", held>>20)
		}
		if held := l.room.ParcelBytes; held > messageBytes/2+2<<20 || held < messageBytes/2-4<<20 {
			t.Errorf("an address has %d MiB of messages", held>>20)
		}
	}
}

func TestTwoAddressesShareThePoolsOfBuffersAndMessages(t *testing.T) {
	loops := twoAddresses(t)
	fillBuffersAndMessages(loops)
	expectEvenParts(t, loops, budget.BufferBytes, budget.MessageBytes)
}

// B3680. Each address takes what the other gives up, so only full pools show what has really been freed.
func TestAnOverdraftIsTakenFromTheOtherPools(t *testing.T) {
	for _, overdraft := range []int{budget.OverdraftBytes / 2, budget.OverdraftBytes} {
		loops := twoAddresses(t)
		loops[1].logIn("slow", 0).replies.Hold(budget.ReplyBytes + budget.ReserveBytes + overdraft)
		fillBuffersAndMessages(loops)
		expectEvenParts(t, loops, budget.BufferBytes-overdraft/2, budget.MessageBytes-overdraft/2)
	}
}

func TestBuffersPassTheirPoolOnlyByWhatANodesOtherPoolsLeave(t *testing.T) {
	loops := twoAddresses(t)
	plain, beyond := loops[1].server.memory, budget.BufferBytes+budget.ReplyBytes
	if plain.IsDire(beyond) {
		t.Error("writers are closed while the other pools are empty")
	}
	fillBuffersAndMessages(loops)
	if !plain.IsDire(beyond) {
		t.Error("they are spared while the other pools are full")
	}
}

func TestALargeCommandMakesLittleGarbageAsItArrives(t *testing.T) {
	c, piece, garbage := twoAddresses(t)[0].logIn("app", 0), make([]byte, readBytesMax), 0
	for c.take([]byte("*2\r\n$4\r\nECHO\r\n$8000000\r\n"), 0); len(c.in) < 7<<20; {
		before := cap(c.in)
		if c.take(piece, 0); cap(c.in) != before {
			garbage += before
		}
	}
	if garbage > 2*len(c.in) {
		t.Errorf("%d MiB of a command have left %d MiB of garbage", len(c.in)>>20, garbage>>20)
	}
}

func TestAWaitingReplyHoldsLittleMoreThanItCountsFor(t *testing.T) {
	l := twoAddresses(t)[0]
	l.logIn("slow", 0).replies.Hold(budget.ReplyBytes / 3)
	k := l.logIn("other", 1).newCall()
	k.Reply.Budget = k
	for range 9 {
		k.Reply.Bulk(make([]byte, 1e6))
	}
	if k.Answered(nil); k.Reply.HeldBytes() > k.replyBytes/8*9 || k.Reply.Len() != 9 {
		t.Errorf("its %d items count for %d bytes, and hold %d", k.Reply.Len(), k.replyBytes, k.Reply.HeldBytes())
	}
}

// There are no logins here, so no user's share sets the overdraft apart (B104).
func TestAnOverdraftLeavesOthersTheReserve(t *testing.T) {
	l := loneLoop(Config{Plain: new(Plain), Log: slog.New(slog.DiscardHandler)})
	var writes []*call
	for host := range 30 {
		k := l.connect(origin{source: sourceOfHost(host)}).newCall()
		l.add(&k.Batch, commands["incr"].Row, [][]byte{[]byte("incr"), []byte("k")})
		if k.Spend(12 << 20); host%2 == 0 {
			k.KeepReply()
			k.Reply.Budget.Spend(12 << 20)
		}
		writes = append(writes, k)
	}
	other := l.connect(origin{source: sourceOfHost(30)})
	if !other.couldGet(budget.ModestBytes) {
		t.Error("a modest reply is refused")
	}
	for _, k := range writes {
		k.release()
	}
	if l.connect(origin{source: sourceOfHost(31)}).replies.Hold(budget.ReplyBytes + budget.ReserveBytes); other.couldGet(budget.ModestBytes) {
		t.Error("the reserve has grown")
	}
}

func TestAUsersOverdraftHoldsBackNoPopOfAnotherUser(t *testing.T) {
	l := twoAddresses(t)[1]
	l.logIn("slow", 0).replies.Hold(budget.ReplyBytes + budget.OverdraftBytes)
	if !l.logIn("other", 1).newCall().HasRoom() {
		t.Error("the other user is held back")
	}
	if l.logIn("slow", 2).newCall().HasRoom() {
		t.Error("the slow user may take more, from a new address")
	}
}

func TestAnOverdraftHoldsBackNoPopOfAnotherClient(t *testing.T) {
	known.Bug(t, 104, "held back")
	l := twoAddresses(t)[1]
	for host := range 18 {
		l.logIn("app", host).replies.Hold(12 << 20)
	}
	if !l.logIn("app", 18).newCall().HasRoom() {
		t.Error("a client that holds nothing is held back")
	}
}
