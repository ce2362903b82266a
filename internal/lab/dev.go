package lab

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

const (
	// NodesFile, in a dev cluster's directory, lists its nodes as NodeRecords.
	// It appears once every group serves, and its leader has settled.
	NodesFile = "nodes.json"
	// shapeFile says that the directory holds a cluster, and of what size.
	shapeFile = "dev.json"
	// quietFor is how long nodes get to serve, or to be called by others, before Dev says why they wait.
	quietFor  = 3 * time.Second
	settleMax = 10 * time.Second
)

// A NodeRecord is all that a stranger needs to stop a node and start it again.
type NodeRecord struct {
	Addr  string   `json:"addr"`
	Plain string   `json:"plain"`
	HTTP  string   `json:"http"`
	PID   int      `json:"pid"`
	Dir   string   `json:"dir"`
	Argv  []string `json:"argv"`
}

type shape struct {
	Nodes  int `json:"nodes"`
	Groups int `json:"groups"`
	// Founding says that init has begun, and was not seen to end.
	Founding bool `json:"founding,omitempty"`
}

func (c *Cluster) noteShape(founding bool) error {
	return writeJSON(filepath.Join(c.Dir, shapeFile), shape{c.config.Nodes, c.config.Groups, founding})
}

// Dev starts or resumes the cluster in config.Dir, calls serving once every group serves, and
// stops the nodes when ctx ends. If one ends before that, it calls ended, and does nothing more.
// Until they serve, it calls waiting with each new reason that a node gives.
func Dev(ctx context.Context, config Config, waiting func(*Node, error), serving func(*Cluster), ended func(*Node)) error {
	if err := os.MkdirAll(config.Dir, 0o755); err != nil {
		return err
	}
	lock, err := os.Open(config.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another 'tappet dev' is using %s; stop it, or choose another --dir: %w", config.Dir, err)
	}
	if err := resume(&config); err != nil {
		return err
	}
	if err := removeList(filepath.Join(config.Dir, NodesFile)); err != nil {
		return err
	}

	config.Plain, config.lasting, config.waiting = true, true, waiting
	c, err := Start(ctx, config)
	if err != nil {
		return err
	}
	defer c.Close()
	c.awaitSettledLeaders(ctx)
	records := make([]NodeRecord, len(c.Nodes))
	for i, n := range c.Nodes {
		records[i] = NodeRecord{Addr: n.Addr, Plain: n.Plain, HTTP: n.HTTP, PID: n.PID(), Dir: n.Dir, Argv: n.Argv}
	}
	if err := writeJSON(filepath.Join(c.Dir, NodesFile), records); err != nil {
		return err
	}
	serving(c)
	c.Each(func(n *Node) {
		select {
		case <-n.Ended():
			ended(n)
		case <-ctx.Done():
			n.Stop()
		}
	})
	<-ctx.Done()
	return nil
}

// resume makes config describe the cluster that its directory holds, if it holds one.
func resume(config *Config) error {
	path := filepath.Join(config.Dir, shapeFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var was shape
	if json.Unmarshal(data, &was) != nil || was.Nodes < 1 || was.Groups < 1 {
		return foreign(path)
	}
	config.Nodes, config.Groups = cmp.Or(config.Nodes, was.Nodes), cmp.Or(config.Groups, was.Groups)
	if was.Nodes != config.Nodes || was.Groups != config.Groups {
		return fmt.Errorf("%s holds a cluster of %d nodes and %d groups; leave out --nodes and --groups to resume it, or choose another --dir",
			config.Dir, was.Nodes, was.Groups)
	}
	config.founded, config.founding = !was.Founding, was.Founding
	return nil
}

// isFresh reports whether the nodes need init. One that was cut short goes on by itself if it has founded any of them.
func (c *Cluster) isFresh(ctx context.Context) (bool, error) {
	if !c.config.founding {
		return !c.config.founded, nil
	}
	for _, n := range c.Nodes {
		var id cluster.Identity
		identify := func(ctx context.Context) error { return admin.Admin{}.Call(ctx, n.Addr, "identify", nil, &id) }
		if err := n.Await(ctx, identify); err != nil || id.ID != 0 {
			return false, err
		}
	}
	return true, nil
}

// removeList removes the last run's list of nodes, which would mislead whoever waits for this one's.
func removeList(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var records []NodeRecord
	if json.Unmarshal(data, &records) != nil || len(records) == 0 || !slices.Contains(records[0].Argv, "serve") {
		return foreign(path)
	}
	return os.Remove(path)
}

func foreign(path string) error {
	return fmt.Errorf("%s is not one that 'tappet dev' wrote; move it, or choose another --dir", path)
}

// writeJSON makes the file appear whole, and last through a power cut: a torn one would look foreign.
func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(append(data, '\n'))
	if err = errors.Join(err, file.Chmod(0o644), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

// awaitReady has no deadline: the nodes may wait for an operator, who can vouch only while they run.
// Dev never does that itself, as an old copy of its directory looks just like the newest (B111).
func (c *Cluster) awaitReady(ctx context.Context) error {
	told := map[*Node]string{}
	for quietUntil := time.Now().Add(quietFor); pause.For(ctx, pollEvery); {
		ready, tells := true, time.Now().After(quietUntil)
		for _, n := range c.Nodes {
			err := n.Ready(ctx)
			ready = ready && err == nil
			if tells && err != nil && ctx.Err() == nil && err.Error() != told[n] {
				told[n], quietUntil = err.Error(), time.Now().Add(quietFor)
				c.config.waiting(n, err)
			}
		}
		if err := c.Crashed(); err != nil || ready {
			return err
		}
	}
	return fmt.Errorf("stopped before the nodes served: %w", ctx.Err())
}

// awaitSettledLeaders waits while the first leaders hand their groups to the preferred ones, since some
// clients give up when slots move. Load or a slow node can keep that from ending, so it waits for settleMax at most.
func (c *Cluster) awaitSettledLeaders(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, settleMax)
	defer cancel()
	seesMoves := func(n *Node) bool {
		o, err := admin.Admin{}.Overview(ctx, n.Addr)
		return err != nil || slices.ContainsFunc(o.LiveGroups(), func(g cluster.GroupOverview) bool { return g.Leader != g.Preferred || !g.Commits })
	}
	for slices.ContainsFunc(c.Nodes, seesMoves) && pause.For(ctx, pollEvery) {
	}
}
