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
	"syscall"
)

const (
	// NodesFile, in a dev cluster's directory, lists its nodes as NodeRecords.
	// It appears once every group serves.
	NodesFile = "nodes.json"
	// shapeFile says that the directory holds a founded cluster, and of what size.
	shapeFile = "dev.json"
)

// A NodeRecord is all that a stranger needs to stop a node and start it again.
type NodeRecord struct {
	Addr string   `json:"addr"`
	HTTP string   `json:"http"`
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
}

type shape struct {
	Nodes  int `json:"nodes"`
	Groups int `json:"groups"`
}

// Dev starts or resumes the cluster in config.Dir, calls serving once every group serves, and
// stops the nodes when ctx ends. If one ends before that, it calls ended, and does nothing more.
func Dev(ctx context.Context, config Config, serving func(*Cluster), ended func(*Node)) error {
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
	// Whoever waits for the list must not be misled by the last run's.
	if err := os.Remove(filepath.Join(config.Dir, NodesFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	config.lasting = true
	c, err := Start(ctx, config)
	if err != nil {
		return err
	}
	defer c.Close()
	records := make([]NodeRecord, len(c.Nodes))
	for i, n := range c.Nodes {
		records[i] = NodeRecord{Addr: n.Addr, HTTP: n.HTTP, PID: n.PID(), Dir: n.Dir, Argv: n.Argv}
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
	if err := json.Unmarshal(data, &was); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	config.Nodes, config.Groups = cmp.Or(config.Nodes, was.Nodes), cmp.Or(config.Groups, was.Groups)
	if was != (shape{config.Nodes, config.Groups}) {
		return fmt.Errorf("%s holds a cluster of %d nodes and %d groups; leave out --nodes and --groups to resume it, or choose another --dir",
			config.Dir, was.Nodes, was.Groups)
	}
	config.founded = true
	return nil
}

// writeJSON makes the file appear whole.
func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", append(data, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
