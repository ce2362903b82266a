package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Watch is a moment from which a transaction can require some keys to be unchanged.
// It holds nothing in the cluster, so one that is not used needs no closing.
type Watch struct {
	ticket string
	keys   []string
}

// Watch starts to watch keys that share a slot. Read them afterwards, and then pass the Watch to [Client.Transact].
func (c *Client) Watch(ctx context.Context, keys ...string) (Watch, error) {
	slot, err := (&Command{Keys: keys}).check()
	if err != nil {
		return Watch{}, notDone(err).Err
	}
	w := Watch{keys: slices.Clone(keys)}
	call := &Call{Batch: &resp.Batch{Slot: slot, Read: append([]string{"WATCHTICKET"}, keys...)}}
	call.decode = func(ticket *reply) error {
		w.ticket = ticket.text
		return nil
	}
	c.await(ctx, call)
	return w, call.Err
}

// ErrAborted is the cause of a transaction that did not run, because a watched key may have changed. Start again from [Client.Watch].
var ErrAborted = errors.New("a watched key may have changed")

// Transact carries out commands of one slot at one instant, unless a key of one of the watches has changed. Like any write, a
// transaction takes effect at most once, however often it is sent.
//
// If the error is nil, the transaction has run, and there is a result for each command. One that was refused or has failed does not stop the others.
// Otherwise the error wraps [ErrNotDone] or [ErrUnknown], and that holds for all the commands together.
func (c *Client) Transact(ctx context.Context, commands []Command, watches ...Watch) ([]Result, error) {
	batch, err := packTransaction(commands, watches)
	if err != nil {
		return nil, notDone(err).Err
	}
	parts := c.beginParts(commands)
	var undone error // The leader may answer that it has run none of the commands.
	whole := &Call{Batch: batch, decode: func(r *reply) error {
		switch {
		case r.null:
			undone = ErrAborted
		case r.kind == '!':
			undone = resp.ServerError(r.text)
		default:
			return readParts(parts, r.items)
		}
		return nil
	}}
	c.await(ctx, whole)
	if undone != nil {
		whole.Result = notDone(undone)
	}
	return endParts(parts, whole.Result), whole.Err
}

func packTransaction(commands []Command, watches []Watch) (*resp.Batch, error) {
	b := &resp.Batch{Mode: resp.AsTransaction}
	var all Command // This has one key of each part, to see that they share a slot.
	for _, w := range watches {
		if w.ticket == "" {
			return nil, errors.New("a Watch must come from a call of Client.Watch that succeeded")
		}
		all.Keys = append(all.Keys, w.keys[0])
		b.Commands = wire.AppendList(b.Commands, append([]string{"watchsince", w.ticket}, w.keys...))
	}
	for _, command := range commands {
		words, err := command.words()
		if err != nil {
			return nil, err
		}
		all.Keys = append(all.Keys, command.Keys[0])
		b.Commands, b.Writes = wire.AppendList(b.Commands, words), b.Writes || command.writes()
	}
	var err error
	b.Slot, err = all.check()
	return b, err
}

// words spells a command without its token.
func (c *Command) words() ([][]byte, error) {
	if _, err := c.check(); err != nil {
		return nil, err
	}
	var r request
	c.encode(&r)
	words, _, err := resp.ParseCommand(r.appendTo(nil), nil)
	if err != nil {
		return nil, ErrTooLarge
	}
	if c.writes() {
		words = words[3:] // These are ONCE, the key and the token.
	}
	return words, nil
}

// beginParts returns a call for each command. They are never sent, but a history has each as an operation of its own.
func (c *Client) beginParts(commands []Command) []Call {
	parts := make([]Call, len(commands))
	for i, command := range commands {
		parts[i].Command = command
		parts[i].beginRecord(c.options.Recorder)
	}
	return parts
}

func readParts(parts []Call, replies []reply) error {
	if len(replies) != len(parts) {
		return fmt.Errorf("%d commands got %d replies", len(parts), len(replies))
	}
	for i := range parts {
		part, r := &parts[i], &replies[i]
		part.Outcome = Done
		if r.kind == '!' {
			part.Result = notDone(resp.ServerError(r.text))
		} else if err := part.read(&part.Command, r); err != nil {
			return err
		}
	}
	return nil
}

// endParts returns their results if the transaction has run.
func endParts(parts []Call, whole Result) (results []Result) {
	for i := range parts {
		part := &parts[i]
		if whole.Outcome == Done {
			part.Attempts, part.Sent = whole.Attempts, whole.Sent
			results = append(results, part.Result)
		} else {
			part.Result = whole
		}
		part.endRecord()
	}
	return results
}
