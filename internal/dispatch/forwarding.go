package dispatch

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	typed "github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file has what a forwarder needs of the client.

// slotKeys has a key for each slot, since a batch need not name any of its own. They lie side by side, for the cache's sake.
var slotKeys = sync.OnceValue(func() string {
	keys := make([]byte, placement.Slots*slotKeyBytes)
	for n, missing := int64(36*36*36), placement.Slots; missing > 0; n++ {
		key := strconv.AppendInt(make([]byte, 0, slotKeyBytes), n, 36)
		if place := keys[int(placement.Slot(key))*slotKeyBytes:]; place[0] == 0 {
			copy(place, key)
			missing--
		}
	}
	return string(keys)
})

const slotKeyBytes = 4

// KeyFor returns a key by which requests for a slot are routed.
func KeyFor(slot uint16) string {
	return slotKeys()[int(placement.Home(slot))*slotKeyBytes:][:slotKeyBytes]
}

// prepareBatch is prepare for a call that has a Batch.
func (call *Call) prepareBatch() {
	b := call.Batch
	call.slot, call.ctx = placement.Home(b.Slot), b.Interest
	call.state.Terms = retry.Terms{
		Writes: b.Writes, Spans: b.Spans, Forwarded: true, Blocks: b.Blocks, Patience: b.Patience, Waiting: b.Waiting,
		HasToken: b.Token != [16]byte{}, First: b.First, Awaited: retry.IsAwaited(b.Token),
	}
	if !b.BlockedAt.IsZero() {
		call.state.Resume(b.BlockedAt)
	}
	encodeBatch(b, &call.request)
}

func encodeBatch(b *resp.Batch, r *Request) {
	key, mode := KeyFor(b.Slot), b.Mode
	if placement.DatabaseOf(b.Slot) != 0 {
		mode |= resp.InDatabase
	}
	r.Reset()
	if b.Read != nil {
		r.Word(b.Read...)
		return
	}
	if b.Writes {
		r.Word("ONCE", key)
		r.LeaveRoomForToken()
		r.setToken(b.Token)
	}
	r.Batch(key, mode, b.Label, b.Commands)
	if b.Queued > 0 {
		r.setElapsed(b.Queued)
	}
}

// resendWithSources is for a batch whose leader lacks a script. See also includeSource.
func (c *Client) resendWithSources(call *Call) {
	b := call.Batch
	call.request.replaceCommands(b.WithSources())
	if b.WithSources = nil; call.request.fits(0, 0) {
		c.dispatch(call, time.Now())
	} else {
		c.fail(call, ErrTooLarge)
	}
}

// takesNumber reports whether the call is a BATCH that has room for one, with any ticket.
func (call *Call) takesNumber() bool {
	return call.Batch != nil && call.Batch.Read == nil && call.request.fits(3, 256)
}

// lacksRoom reports whether a batch must wait unsent. One that is in doubt may have run, so its reply is worth having anyway.
func (call *Call) lacksRoom() bool {
	return call.Batch != nil && call.Batch.HasRoom != nil && !call.state.MayHaveRun() && !call.Batch.HasRoom()
}

// takeReply gives a batch its reply, unless there is no room for that.
func (call *Call) takeReply(r *Reply) error {
	b := call.Batch
	switch {
	case r.flat == nil:
		r.appendTo(&b.Reply)
	case r.flat.Cost() > typed.FreeBytes:
		b.Reply, *r.flat = *r.flat, typed.Values{}
	default: // Both keep their buffers, so a short reply allocates nothing.
		b.Reply.Reset()
		for items := r.flat.Cursor(); items.More(); {
			b.Reply.Add(items.Next())
		}
	}
	if b.Reserve == nil {
		return nil
	}
	err := b.Reserve(&b.Reply)
	if err != nil {
		b.DropReply()
		call.state.Lost() // It has run.
	}
	return err
}

var typedKinds = [128]typed.Kind{
	'_': typed.Null, ':': typed.Int, '#': typed.Bool, '*': typed.Array, '~': typed.Set, '%': typed.Map, '+': typed.Status,
	'!': typed.Error, '$': typed.Bulk, ',': typed.Double, '(': typed.BigNumber, '=': typed.Verbatim, '?': typed.Pending,
}

// appendTo converts a reply that came in the version resp.Exact.
func (r *Reply) appendTo(values *typed.Values) {
	kind := typedKinds[r.kind]
	if r.null && kind == typed.Array {
		kind = typed.NullArray
	}
	values.Add(typed.Item{Kind: kind, Int: r.number, Bytes: []byte(r.text)})
	for i := range r.items {
		r.items[i].appendTo(values)
	}
}

func (r *Reply) greeting() (resp.Greeting, error) {
	if len(r.items) < 4 {
		return resp.Greeting{}, r.refusal()
	}
	number := func(i int) int64 {
		if i < len(r.items) {
			return r.items[i].number
		}
		return 0
	}
	return resp.Greeting{
		Cluster: r.items[0].text, Role: r.items[1].text, Plain: r.items[2].text,
		UnixMilli: number(3), Guessed: number(4) != 0, Disputed: number(5) != 0, Patience: time.Duration(number(6)), TakesNumbers: number(7) != 0,
	}, nil
}

// askGreeting queues the question, and gives then the answer.
func (l *link) askGreeting(now time.Time, then func(resp.Greeting, error)) {
	l.ask(now, func(answer *Reply, err error) {
		if err != nil {
			then(resp.Greeting{}, err)
		} else {
			then(answer.greeting())
		}
	}, "CLIENT", "GREETING")
}

// Greeting asks one node after another about this client's login, until one admits or denies it.
func (c *Client) Greeting(ctx context.Context) (resp.Greeting, error) {
	type answer struct {
		greeting resp.Greeting
		err      error
	}
	nodes := c.routes.known()
	answers := make(chan answer, len(nodes))
	pace := time.Tick(askPatience)
	for ; ; nodes = nodes[min(1, len(nodes)):] {
		if len(nodes) > 0 && !c.closed.Load() {
			nodes[0].routesLink().askGreeting(time.Now(), func(g resp.Greeting, err error) {
				if err == nil || errors.Is(err, ErrDenied) {
					answers <- answer{g, err}
				}
			})
		}
		select {
		case a := <-answers:
			return a.greeting, a.err
		case <-pace:
		case <-ctx.Done():
			return resp.Greeting{}, fmt.Errorf("no node answered: %w", ctx.Err())
		}
	}
}

// Addrs returns the addresses of the client's seeds, and of the nodes that it has learned of.
func (c *Client) Addrs() (addrs []string) {
	for _, n := range c.routes.known() {
		addrs = append(addrs, n.addr)
	}
	return addrs
}

// known returns each node that is worth asking, in a random order.
func (r *routes) known() []*node {
	r.mu.Lock()
	nodes := slices.Clone(r.nodes)
	r.mu.Unlock()
	slices.SortFunc(nodes, func(a, b *node) int { return strings.Compare(a.addr, b.addr) })
	nodes = slices.Compact(nodes)
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}
