package importer

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// targetPatience outlasts several elections, and is within a token's life.
	targetPatience = 20 * time.Second
	// windowBytes bounds the writes that are unanswered, so the import slows down by itself when the target does.
	// Each word counts for wordBytes more than its length.
	windowBytes, wordBytes = 256 << 10, 64
)

// A database is one of the target's.
type database struct {
	client *client.Client
	number placement.Database
	window *semaphore.Weighted
}

// errUncertain is for a write that may have been applied. The key's copy must then begin again.
var errUncertain = errors.New("the target did not say whether it took a write")

// do runs the commands at one instant. It returns no replies if they were watched and did not run.
func (d database) do(ctx context.Context, key string, commands ...words) ([]resp.Value, error) {
	b := command.Batch{Transaction: len(commands) > 1}
	var args [][]byte
	weight := 0
	for _, c := range commands {
		args, weight = args[:0], weight+len(c)*wordBytes
		for _, word := range c {
			args = append(args, []byte(word))
		}
		b.Add(command.Lookup(args[0]), args)
	}
	batch := &resp.Batch{Slot: d.number.Slot([]byte(key)), Commands: b.Encoded(), Writes: b.Writes()}
	if b.Transaction {
		batch.Mode = resp.AsTransaction
	}
	if share := min(int64(weight+b.Bytes()), windowBytes); b.Writes() {
		if err := d.window.Acquire(ctx, share); err != nil {
			return nil, err
		}
		defer d.window.Release(share)
	}
	if err := d.call(ctx, batch); err != nil {
		return nil, err
	}
	items := batch.Reply.Cursor()
	switch v := readValue(&items); {
	case !b.Transaction:
		return []resp.Value{v}, nil
	case v.Kind == resp.Error:
		return nil, refusal(v.Text)
	default:
		return v.Items, nil
	}
}

func (d database) call(ctx context.Context, batch *resp.Batch) error {
	done := make(chan struct{})
	call := &client.Call{Batch: batch, Deadline: time.Now().Add(targetPatience), Finished: func(*client.Call) { close(done) }}
	d.client.Go(call)
	select {
	case <-done:
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	said, _ := errors.AsType[resp.ServerError](call.Err)
	switch {
	case call.Outcome == client.Done:
		return nil
	case call.Outcome == client.Unknown:
		return fmt.Errorf("%w: %w", errUncertain, call.Err)
	case strings.HasPrefix(string(said), "ERR") && !strings.Contains(string(said), "token"), errors.Is(call.Err, client.ErrTooLarge):
		return refusal(call.Err.Error())
	}
	return fmt.Errorf("the target: %w", call.Err)
}

// readValue gives a reply the form that it has in RESP2, which is how the source's come.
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

func (d database) keys(ctx context.Context) iter.Seq2[string, error] {
	if d.number == 0 {
		return d.client.Scan(ctx, "*")
	}
	return scan(ctx, d)
}
