package dispatch

import (
	"context"
	"fmt"
	"testing"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/retry"
)

// A command is a Payload whose second word is its key. Any but GET is a write. The tests in commands_test.go use those of package client.
type command []string

var write, read = set("k", "v"), get("k")

func get(key string) command        { return command{"GET", key} }
func set(key, value string) command { return command{"SET", key, value} }
func incr(key string) command       { return command{"INCRBY", key, "1"} }

func (c command) Prepare(r *Request) (uint16, retry.Terms, error) {
	if len(c) < 2 {
		return 0, retry.Terms{}, fmt.Errorf("%q has no key", c)
	}
	if r.Reset(); !c.OnlyReads() {
		r.Word("ONCE", c[1])
		r.LeaveRoomForToken()
	}
	r.Word(c...)
	return placement.Slot([]byte(c[1])), retry.Terms{Writes: !c.OnlyReads()}, nil
}

func (c command) OnlyReads() bool              { return c[0] == "GET" }
func (c command) OrderedBy() []string          { return c[1:2] }
func (command) IncludeSource(*Request) bool    { return false }
func (command) RunsScript() bool               { return false }
func (command) Record(*history.Recorder, bool) {}
func (command) Take(*Reply) error              { return nil }

// A heard command keeps its reply.
type heard struct {
	command
	reply Reply
}

func (h *heard) Take(r *Reply) error { h.reply = *r; return nil }

func dialApp(ctx context.Context, options Options) (*Client, error) {
	return Dial(ctx, options, Application)
}

func (c *Client) do(ctx context.Context, p Payload) Result { return c.Await(ctx, &Call{Command: p}) }

func (c *Client) get(ctx context.Context, key string) (string, error) {
	h := &heard{command: get(key)}
	err := c.do(ctx, h).Err
	return h.reply.text, err
}

func (c *Client) incr(ctx context.Context, key string) (int64, error) {
	h := &heard{command: incr(key)}
	err := c.do(ctx, h).Err
	return h.reply.number, err
}

// These are for commands_test.go.

const HangUp, GoSilent, StallAfter = hangUp, goSilent, stallAfter

type FakeCluster = fakeCluster

var StartFake, InTurn, Unmarked = startFake, inTurn, unmarked

func (f *fakeCluster) Dial(t testing.TB, options Options) *Client { return f.dial(t, options) }
func (f *fakeCluster) Commands() []string                         { return f.commands() }
func (f *fakeCluster) Lead(node int32)                            { f.leader.Store(node) }
