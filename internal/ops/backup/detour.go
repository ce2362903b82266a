package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A leader keeps its groups when only the operator's machine cannot reach it. So once a node has given no answer, calls for it
// go through another node. Once that way has failed too, they go straight again, and then through the next node.

// A caller sends one verb to one node, as admin.Admin does.
type caller interface {
	Call(ctx context.Context, addr, verb string, arg, result any) error
}

// A way leads to a node. The zero value is the straight one.
type way struct {
	via string
	to  cluster.Addressee
}

// Call tries one way to the node, and leaves it to its caller to try again.
func (l *leaders) Call(ctx context.Context, addr, verb string, arg, result any) error {
	w := l.wayTo(addr)
	if w.via == "" {
		err := l.admin.Call(ctx, addr, verb, arg, result)
		if errors.As(err, new(admin.NoAnswer)) {
			l.giveUpWay(ctx, addr, w)
		}
		return err
	}
	text, err := json.Marshal(arg)
	if err != nil {
		return err
	}
	var answer cluster.Relayed
	if err := l.admin.Call(ctx, w.via, "relay", cluster.Relay{Addressee: w.to, Verb: verb, Arg: text}, &answer); err != nil {
		l.giveUpWay(ctx, addr, w)
		return fmt.Errorf("%s answers neither this machine nor another node: %w", addr, err)
	}
	if answer.Error != "" {
		return fmt.Errorf("%s: %s", addr, answer.Error)
	}
	return json.Unmarshal(answer.Result, result)
}

func (l *leaders) wayTo(addr string) way {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.detours[addr].way
}

// A detour is the way that is now taken to a node.
type detour struct {
	way
	tried int // of the ways round so far
}

func (l *leaders) giveUpWay(ctx context.Context, addr string, failed way) {
	l.mu.Lock()
	defer l.mu.Unlock()
	d, isThere := l.detours[addr], func(n cluster.NodeOverview) bool { return n.Client == addr }
	if d.way != failed || errors.Is(ctx.Err(), context.Canceled) {
		return
	}
	d.way = way{}
	others := slices.DeleteFunc(slices.Clone(l.Nodes), func(n cluster.NodeOverview) bool { return isThere(n) || !n.Up })
	if i := slices.IndexFunc(l.Nodes, isThere); failed.via == "" && i >= 0 && len(others) > 0 {
		d.way = way{others[d.tried%len(others)].Client, cluster.Addressee{Cluster: l.Cluster, Node: l.Nodes[i].ID}}
		d.tried++
	}
	l.detours[addr] = d
}
