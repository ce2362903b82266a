package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/dispatch"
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
	client     *dispatch.Client
	role       role
	window     *semaphore.Weighted
	hasWork    chan struct{}
	stop       context.CancelFunc
	writesSent atomic.Int64 // This counts commands, and not calls.

	mu      sync.Mutex
	waiting []*dispatch.Call
}

func (t Tappet) connect(ctx context.Context, as role) server {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx)) // Drafts are deleted even after an interruption.
	c := &tappet{client: (*dispatch.Client)(t.Client), role: as, window: semaphore.NewWeighted(windowBytes), hasWork: make(chan struct{}, 1), stop: stop}
	go c.send(ctx)
	return c
}

func (t *tappet) close() { t.stop() }

func (t *tappet) send(ctx context.Context) {
	for calls := []*dispatch.Call(nil); ; clear(calls) {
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

// featuresOf asks a Tappet for a field's expiry. Release 1.1 lacks the command, and this one refuses it until the upgrade is finished.
func featuresOf(ctx context.Context, s store) (features, error) {
	replies, err := s.do(ctx, draftPrefix, words{"HPTTL", draftPrefix, "FIELDS", "1", ""})
	has := features{streamCounters: true}
	said, _ := errors.AsType[resp.ServerError](err)
	switch _, refused := err.(refusal); {
	case strings.HasPrefix(string(said), "NOPERM"): // The user is limited to other keys, which no earlier release could do.
		has.fieldsExpire = true
	case refused:
	case err != nil:
		return has, err
	default:
		has.fieldsExpire = !strings.HasPrefix(replies[0].Text, "ERR")
	}
	return has, nil
}

func (t *tappet) survey(ctx context.Context) (v survey, err error) {
	if v.features, err = featuresOf(ctx, t.database(0)); err != nil {
		return v, err
	}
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

func (t *tappet) open(ctx context.Context, s shard) (store, listing, error) {
	d := t.database(s.database)
	if s.database == 0 {
		return d, scanSlots(ctx, t.client), nil
	}
	return d, scan(ctx, d, false), nil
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
	return w.tappetDatabase.do(ctx, key, watchedBy(w.ticket, key, commands)...)
}

func watchedBy(ticket, key string, commands []words) []words {
	return slices.Insert(commands, 0, words{command.WatchSince, ticket, key})
}

// A request is what one call needs.
type request struct {
	commands command.Batch
	batch    resp.Batch
	call     dispatch.Call
	text     []byte
	args     [][]byte
}

// requests end together. They are used again, since making them would take much of an import's time.
type requests struct {
	all     []*request
	pending atomic.Int64
	done    chan struct{}
}

var spareRequests = sync.Pool{New: func() any { return &requests{done: make(chan struct{}, 1)} }}

func (rs *requests) take(n int) []*request {
	for len(rs.all) < n {
		q := new(request)
		q.call.Batch, q.call.Finished = &q.batch, func(*dispatch.Call) {
			if rs.pending.Add(-1) == 0 {
				rs.done <- struct{}{}
			}
		}
		rs.all = append(rs.all, q)
	}
	rs.pending.Store(int64(n))
	return rs.all[:n]
}

// encode returns the commands' share of the window.
func (q *request) encode(slot uint16, commands []words) (share int64) {
	q.commands.Empty()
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
	q.batch = resp.Batch{Slot: slot, Commands: q.commands.Encoded(), Writes: q.commands.Writes(), Reply: q.batch.Reply}
	q.batch.Reply.Reset()
	if q.commands.Transaction {
		q.batch.Mode = resp.AsTransaction
	}
	if !q.batch.Writes {
		return 0
	}
	return share
}

// errUncertain is for a write that may have been applied. The key's copy must then begin again.
var errUncertain = errors.New("the target did not say whether it took a write")

// do runs the commands at one instant. It returns no replies if they were watched and did not run.
func (d *tappetDatabase) do(ctx context.Context, key string, commands ...words) ([]resp.Value, error) {
	q := []question{{key: key, commands: commands}}
	err := d.doAll(ctx, q)
	return q[0].replies, cmp.Or(err, q[0].err)
}

func (d *tappetDatabase) doAll(ctx context.Context, questions []question) error {
	if d.number >= placement.Databases {
		for i := range questions {
			questions[i].err = refusal("Tappet's databases end at 15; --into can put it in one of those")
		}
		return nil
	}
	rs := spareRequests.Get().(*requests)
	all := rs.take(len(questions))
	var share int64
	for i, q := range questions {
		share += all[i].encode(placement.Database(d.number).Slot([]byte(q.key)), q.commands)
	}
	if share = min(share, windowBytes); share > 0 {
		if err := d.window.Acquire(ctx, share); err != nil {
			return err
		}
		defer d.window.Release(share)
	}
	d.start(all)
	select {
	case <-rs.done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for i, q := range all {
		questions[i].replies, questions[i].err = q.answer(d.role)
	}
	spareRequests.Put(rs)
	return nil
}

func (t *tappet) start(all []*request) {
	deadline := time.Now().Add(callPatience)
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.waiting) == 0 {
		t.hasWork <- struct{}{}
	}
	var writes int64
	for _, q := range all {
		q.call.Deadline, t.waiting = deadline, append(t.waiting, &q.call)
		for _, row := range q.commands.Rows() {
			if row.Flags&command.Write != 0 {
				writes++
			}
		}
	}
	t.writesSent.Add(writes)
}

// answer is for a request that has ended.
func (q *request) answer(who role) ([]resp.Value, error) {
	if q.call.Outcome != dispatch.Done {
		return nil, failureOf(&q.call, who)
	}
	items := q.batch.Reply.Cursor()
	switch v := readValue(&items); {
	case !q.commands.Transaction:
		return []resp.Value{v}, nil
	case v.Kind == resp.Error:
		return nil, refusal(v.Text)
	default:
		return v.Items, nil
	}
}

func failureOf(call *dispatch.Call, who role) error {
	said, _ := errors.AsType[resp.ServerError](call.Err)
	switch {
	case call.Outcome == dispatch.Unknown:
		return fmt.Errorf("%w: %w", errUncertain, call.Err)
	case strings.HasPrefix(string(said), "ERR") && !strings.Contains(string(said), "token"), errors.Is(call.Err, dispatch.ErrTooLarge):
		return refusal(call.Err.Error())
	}
	return fmt.Errorf("%s: %w", who, call.Err)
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
