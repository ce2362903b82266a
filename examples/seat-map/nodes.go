package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file stands in for the machines on which a cluster runs, and for their bad luck. An application needs none of it.

const downFor = 6 * time.Second

type nodes struct {
	cluster *lab.Cluster
	key     string // It is one of the train's.
	built   string // This directory has the command, if it was built here.

	mu     sync.Mutex
	closed bool
}

func startNodes(ctx context.Context, binary, key string) (n *nodes, err error) {
	n = &nodes{key: key}
	if binary == "" {
		if n.built, err = os.MkdirTemp("", "seat-map-"); err != nil {
			return nil, err
		}
		binary = filepath.Join(n.built, "tappet")
		if out, failed := exec.CommandContext(ctx, "go", "build", "-o", binary, "github.com/harrowgate/tappet/cmd/tappet").CombinedOutput(); failed != nil {
			err = fmt.Errorf("building tappet: %w\n%sRun this in the repository, or name the command with --tappet", failed, out)
		}
	}
	if err == nil {
		n.cluster, err = lab.Start(ctx, lab.Config{Binary: binary, Nodes: 5, Groups: 5})
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(n.built))
	}
	return n, nil
}

func (n *nodes) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.closed = true
	n.cluster.Close()
	_ = os.RemoveAll(n.built) // It is a temporary directory.
}

type nodeState struct {
	Name      string
	Up, Leads bool
}

// describe asks every node for a seat. Only the train's leader answers with no error.
func (n *nodes) describe(ctx context.Context) []nodeState {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	states := make([]nodeState, len(n.cluster.Nodes))
	var asking sync.WaitGroup
	for i, node := range n.cluster.Nodes {
		states[i] = nodeState{Name: node.Name, Up: node.Running()}
		asking.Go(func() {
			if conn, err := resp.Dialer(n.cluster.Login).Dial(ctx, node.Addr); err == nil {
				defer conn.Close()
				_, err = conn.Do(ctx, "EXISTS", n.key)
				states[i].Leads = err == nil
			}
		})
	}
	asking.Wait()
	return states
}

// killLeader sends SIGKILL to the train's leader, and starts it again a little later.
func (n *nodes) killLeader(ctx context.Context) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	states := n.describe(ctx)
	at := slices.IndexFunc(states, func(s nodeState) bool { return s.Leads })
	if up := slices.DeleteFunc(states, func(s nodeState) bool { return !s.Up }); len(up) <= 3 || at < 0 {
		return errors.New("two nodes are down, or none leads yet")
	}
	victim := n.cluster.Nodes[at]
	victim.Kill()
	time.AfterFunc(downFor, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.closed {
			return
		}
		if err := victim.Start(); err != nil {
			log.Print(err)
		}
	})
	return nil
}

func (n *nodes) keepKilling(ctx context.Context, every time.Duration) {
	for ticks := time.Tick(every); ; {
		select {
		case <-ticks:
			_ = n.killLeader(ctx) // The visitor has been busy, so it can wait for the next tick.
		case <-ctx.Done():
			return
		}
	}
}
