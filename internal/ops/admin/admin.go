// Package admin is the operator's end of `TAPPET <verb>`: founding a cluster,
// looking at it, and changing its nodes. Package cluster is the other end.
package admin

import (
	"cmp"
	"context"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/typed/address"
)

const (
	callsMax    = 64 // at once
	callTimeout = 10 * time.Second
	releaseMax  = 2 * time.Second
	pollEvery   = 200 * time.Millisecond
	hearsayMax  = 3 * time.Second // for a node to hear of a new map
	// startupMax is how long Init waits for a node that has only just been started.
	startupMax = 10 * time.Second
)

// An Admin speaks to nodes at their client addresses.
type Admin struct {
	Dialer resp.Dialer
	// Timeout limits each call, from when its host has been looked up. The default is callTimeout.
	Timeout time.Duration
	// Progress, if set, is told in a line how long work is going.
	Progress func(string)
}

// BeginRemoval has the cluster start to remove the node that bears the name now, and returns the overview in which it found that.
func (a Admin) BeginRemoval(ctx context.Context, addr, name string) (_ *cluster.Overview, r cluster.Removal, _ error) {
	for start := time.Now(); ; {
		o, err := a.Overview(ctx, addr)
		if err != nil {
			return nil, r, err
		}
		var present placement.Map
		for _, n := range o.Nodes {
			present.Nodes = append(present.Nodes, n.Node)
		}
		id, err := present.Find(name)
		if i := slices.IndexFunc(o.Nodes, func(n cluster.NodeOverview) bool { return n.ID == id }); err == nil {
			err = a.Call(ctx, addr, "remove", cluster.Leaver{Cluster: o.Cluster, Node: id, Name: o.Nodes[i].Name}, &r)
			return o, r, err
		}
		unheardOf := present.Named(name) == nil // the overview may be from before the node joined
		if !unheardOf || time.Since(start) > hearsayMax || !pause.For(ctx, pollEvery) {
			return nil, r, err
		}
	}
}

// Remove moves every replica off the named node, live or dead, and returns once
// it is out of the cluster. The work goes on if the caller goes away.
func (a Admin) Remove(ctx context.Context, addr, name string) (left int, _ error) {
	o, removal, err := a.BeginRemoval(ctx, addr, name)
	if err != nil {
		return 0, err
	}
	// Any node may die meanwhile, and the one that is removed ends itself.
	addrs := []string{addr}
	for _, n := range o.Nodes {
		if n.ID != removal.Node {
			addrs = append(addrs, n.Client)
		}
	}
	err = a.await(ctx, o.Cluster, addrs, func(now *cluster.Overview) (string, bool) {
		left = len(now.Nodes)
		i := slices.IndexFunc(now.Nodes, func(n cluster.NodeOverview) bool { return n.ID == removal.Node })
		switch {
		case now.Version < removal.Version:
			return "", false
		case i < 0:
			return name + " holds no replicas", true
		}
		line := fmt.Sprintf("%s still holds %d replicas", name, now.Nodes[i].Replicas)
		for _, n := range now.Nodes {
			if !n.Up && !n.Dead && n.State == placement.Active && n.ID != removal.Node {
				return line + fmt.Sprintf("; moves onto %s wait until it is back, or is removed too", n.Name), false
			}
		}
		return line, false
	})
	return left, err
}

// Vouch tells the node that its disk is current, so that it stops waiting for proof.
func (a Admin) Vouch(ctx context.Context, addr string, force bool) (v cluster.Vouched, err error) {
	word := cluster.Vouch{Force: force}
	if err = a.Call(ctx, addr, "ticket", nil, &word.Ticket); err == nil {
		err = a.Call(ctx, addr, "vouch", word, &v)
	}
	return v, err
}

// Overview returns what one node has heard of the cluster.
func (a Admin) Overview(ctx context.Context, addr string) (*cluster.Overview, error) {
	o := new(cluster.Overview)
	return o, a.Call(ctx, addr, "overview", nil, o)
}

// await watches the cluster, through whichever of its nodes answers and is in touch, until it is done.
func (a Admin) await(ctx context.Context, name string, addrs []string, judge func(*cluster.Overview) (progress string, done bool)) error {
	var said string
	var fallback string // a node that answers, and was left because it is out of touch
	for i, addr, inTouchAt := 0, addrs[0], time.Now(); ; {
		line, done := "", false
		o, err := a.Overview(ctx, addr)
		if err == nil && o.Cluster != name {
			err = fmt.Errorf("%s belongs to another cluster, %s", addr, o.Cluster)
		}
		if err == nil {
			line, done = judge(o)
		}
		switch {
		case err != nil && fallback != "": // it may be the only one within reach
			addr, fallback, inTouchAt = fallback, "", time.Time{} // one question, unless it is in touch again
		case err != nil:
			if i++; i > max(len(addrs), 5) {
				line = err.Error()
			}
			addr, inTouchAt = addrs[i%len(addrs)], time.Now()
		case hearsOfGroup0(o):
			fallback, inTouchAt = "", time.Now()
		case time.Since(inTouchAt) > hearsayMax: // it may be cut off, and would never hear the end
			i++
			addr, fallback, inTouchAt = addrs[i%len(addrs)], addr, time.Now()
		}
		if line != said && line != "" && a.Progress != nil {
			a.Progress(line)
			said = line
		}
		if done {
			return nil
		}
		if !pause.For(ctx, pollEvery) {
			return fmt.Errorf("stopped watching, but the cluster carries on; see 'tappet status': %w", ctx.Err())
		}
	}
}

func hearsOfGroup0(o *cluster.Overview) bool {
	return len(o.Groups) > 0 && o.Groups[placement.Meta].Commits
}

// NoAnswer is the error of a call that did not reach its node, or whose answer did not come back.
type NoAnswer struct{ error }

func (e NoAnswer) Unwrap() error { return e.error }

// Call sends one verb to one node, and decodes the answer into result unless that is nil.
func (a Admin) Call(ctx context.Context, given, verb string, arg, result any) error {
	addr, err := address.HostPort(given)
	if err != nil {
		return fmt.Errorf("%q is not an address: %w", given, err)
	}
	host, _, _ := net.SplitHostPort(addr)
	if _, err := tcp.Hosts.Resolve(ctx, host); err != nil {
		return NoAnswer{err}
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(a.Timeout, callTimeout))
	defer cancel()
	conn, err := a.Dialer.Dial(ctx, addr)
	if err != nil {
		return NoAnswer{err}
	}
	defer conn.Close()
	text, err := json.Marshal(arg)
	if err != nil {
		return err
	}
	reply, err := conn.Do(ctx, "TAPPET", verb, string(text))
	var refusal resp.ServerError
	switch {
	case errors.As(err, &refusal) && a.Dialer.TLS == nil && strings.Contains(string(refusal), "requires TLS"):
		return fmt.Errorf("%s requires TLS and a password; give --login an admin's directory", addr)
	case errors.As(err, &refusal):
		return fmt.Errorf("%s: %s", addr, strings.TrimPrefix(strings.TrimPrefix(string(refusal), "ERR "), "READONLY "))
	case err != nil:
		return NoAnswer{fmt.Errorf("%s does not answer as a node's client port would: %w", addr, err)}
	case result == nil:
		return nil
	}
	if bulky, ok := result.(encoding.BinaryUnmarshaler); ok {
		return bulky.UnmarshalBinary([]byte(reply.Text))
	}
	return json.Unmarshal([]byte(reply.Text), result)
}

// each runs do for 0..n-1, several at once, and returns the first error.
func each(n int, do func(i int) error) error {
	var calls errgroup.Group
	calls.SetLimit(callsMax)
	for i := range n {
		calls.Go(func() error { return do(i) })
	}
	return calls.Wait()
}

func count[T any](list []T, matches func(T) bool) (n int) {
	for _, item := range list {
		if matches(item) {
			n++
		}
	}
	return n
}
