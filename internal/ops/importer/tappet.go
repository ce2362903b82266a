package importer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// callPatience outlasts several elections, and is within a token's life.
	callPatience = 20 * time.Second
	// windowBytes bounds the writes that are unanswered, so the import slows down by itself when the target does.
	// Each word counts for wordBytes more than its length.
	windowBytes, wordBytes = 1 << 20, 64
)

// A Tappet is a cluster as one side of a copy.
type Tappet struct{ Client *client.Client }

// A tappet is a Tappet in use. The calls that many goroutines start meanwhile go out together.
type tappet struct {
	client  *client.Client
	role    role
	window  *semaphore.Weighted
	hasWork chan struct{}
	stop    context.CancelFunc

	mu      sync.Mutex
	waiting []*client.Call
}

func (t Tappet) connect(ctx context.Context, as role) server {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx)) // Drafts are deleted even after an interruption.
	c := &tappet{client: t.Client, role: as, window: semaphore.NewWeighted(windowBytes), hasWork: make(chan struct{}, 1), stop: stop}
	go c.send(ctx)
	return c
}

func (t *tappet) close() { t.stop() }

func (t *tappet) send(ctx context.Context) {
	for calls := []*client.Call(nil); ; clear(calls) {
		select {
		case <-t.hasWork:
		case <-ctx.Done():
			return
		}
		runtime.Gosched() // Those who are about to call join these.
		t.mu.Lock()
		calls, t.waiting = t.waiting, calls[:0]
		t.mu.Unlock()
		t.client.GoAll(calls)
	}
}

func (t *tappet) survey(ctx context.Context) (survey, error) {
	v := survey{features: features{streamCounters: true, fieldsExpire: command.Lookup([]byte("hpttl")) != nil}}
	for number := range placement.Databases {
		_, keys, _ := t.open(ctx, shard{database: number})
		for _, err := range keys {
			if err != nil {
				return v, err
			}
			v.shards = append(v.shards, shard{database: number})
			break
		}
	}
	return v, nil
}

func (t *tappet) open(ctx context.Context, s shard) (store, iter.Seq2[string, error], error) {
	d := t.database(s.database)
	if s.database == 0 {
		return d, t.client.Scan(ctx, "*"), nil
	}
	return d, scan(ctx, d), nil
}

func (t *tappet) database(number int) database { return &tappetDatabase{t, number} }

type tappetDatabase struct {
	*tappet
	number int
}

func (d *tappetDatabase) watch(j job) (_ store, end func(), _ error) {
	replies, err := ask(j.ctx, d, j.key, words{command.WatchTicket, j.key})
	if err != nil {
		return nil, nil, err
	}
	return tappetWatch{d, replies[0].Text}, func() {}, nil
}

type tappetWatch struct {
	*tappetDatabase
	ticket string
}

func (w tappetWatch) do(ctx context.Context, key string, commands ...words) ([]resp.Value, error) {
	return w.tappetDatabase.do(ctx, key, slices.Insert(commands, 0, words{command.WatchSince, w.ticket, key})...)
}

// A request is what one call needs. It is used again, since making these would take most of an import's time.
type request struct {
	commands command.Batch
	batch    resp.Batch
	call     client.Call
	text     []byte
	args     [][]byte
	done     chan struct{}
}

var requests = sync.Pool{New: func() any {
	q := &request{done: make(chan struct{}, 1)}
	q.call.Batch, q.call.Finished = &q.batch, func(*client.Call) { q.done <- struct{}{} }
	return q
}}

// encode returns the commands' share of the window.
func (q *request) encode(slot uint16, commands []words) (share int64) {
	q.commands = q.commands.Emptied()
	q.commands.Transaction = len(commands) > 1
	for _, c := range commands {
		q.text, q.args = q.text[:0], q.args[:0]
		for _, word := range c {
			q.text = append(q.text, word...)
			q.args = append(q.args, q.text[len(q.text)-len(word):])
		}
		q.commands.Add(command.Lookup(q.args[0]), q.args)
		share += int64(len(q.text) + len(c)*wordBytes)
	}
	q.batch = resp.Batch{Slot: slot, Commands: q.commands.Encoded(), Writes: q.commands.Writes()}
	if q.commands.Transaction {
		q.batch.Mode = resp.AsTransaction
	}
	return min(share, windowBytes)
}

// errUncertain is for a write that may have been applied. The key's copy must then begin again.
var errUncertain = errors.New("the target did not say whether it took a write")

// do runs the commands at one instant. It returns no replies if they were watched and did not run.
func (d *tappetDatabase) do(ctx context.Context, key string, commands ...words) ([]resp.Value, error) {
	if d.number >= placement.Databases {
		return nil, refusal("Tappet's databases end at 15; --into can put it in one of those")
	}
	q := requests.Get().(*request)
	if share := q.encode(placement.Database(d.number).Slot([]byte(key)), commands); q.batch.Writes {
		if err := d.window.Acquire(ctx, share); err != nil {
			return nil, err
		}
		defer d.window.Release(share)
	}
	if err := d.call(ctx, q); err != nil {
		return nil, err
	}
	items := q.batch.Reply.Cursor()
	v := readValue(&items)
	if q.commands.Bytes() < smallBytes {
		requests.Put(q)
	}
	switch {
	case len(commands) == 1:
		return []resp.Value{v}, nil
	case v.Kind == resp.Error:
		return nil, refusal(v.Text)
	default:
		return v.Items, nil
	}
}

func (t *tappet) call(ctx context.Context, q *request) error {
	call := &q.call
	call.Deadline = time.Now().Add(callPatience)
	t.mu.Lock()
	if t.waiting = append(t.waiting, call); len(t.waiting) == 1 {
		t.hasWork <- struct{}{}
	}
	t.mu.Unlock()
	select {
	case <-q.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	if call.Outcome == client.Done {
		return nil
	}
	said, _ := errors.AsType[resp.ServerError](call.Err)
	switch {
	case call.Outcome == client.Unknown:
		return fmt.Errorf("%w: %w", errUncertain, call.Err)
	case strings.HasPrefix(string(said), "ERR") && !strings.Contains(string(said), "token"), errors.Is(call.Err, client.ErrTooLarge):
		return refusal(call.Err.Error())
	}
	return fmt.Errorf("%s: %w", t.role, call.Err)
}

// readValue gives a reply the form that it has in RESP2, which is how a Redis's come.
func readValue(items *reply.Cursor) (v resp.Value) {
	switch it := items.Next().InRESP2(); it.Kind {
	case reply.Array:
		v = resp.Value{Kind: resp.Array, Items: make([]resp.Value, it.Int)}
		for i := range v.Items {
			v.Items[i] = readValue(items)
		}
		return v
	case reply.Int:
		return resp.Value{Kind: resp.Int, Int: it.Int}
	case reply.Error:
		return resp.Value{Kind: resp.Error, Text: string(it.Bytes)}
	case reply.Null, reply.NullArray:
		return resp.Value{Kind: resp.Null}
	default:
		return resp.Value{Kind: resp.Bulk, Text: string(it.Bytes)}
	}
}
