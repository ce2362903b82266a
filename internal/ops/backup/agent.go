// Package backup copies a serving cluster's data to a directory, and from there into a new cluster.
//
// Both ride on ordinary requests. A backup is a read whose reply is a group's frozen state, so a
// majority confirms it like any other. A restore is writes, so the new cluster may have any shape;
// its groups are closed to clients meanwhile.
//
//	Take, Restore (the operator's machine) -> TAPPET backup|restore -> Agent (each group's leader)
package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/front"
)

const (
	// chunkBytes is small enough that sending one does not hold up the node's other clients.
	chunkBytes = 256 << 10
	// A transfer keeps old pages in memory, so there are few, and an abandoned one is dropped.
	transfersMax    = 16
	transferIdleMax = 10 * time.Second
)

// An Agent is a node's end of backups and restores.
type Agent struct {
	Store         func() front.Store     // nil while the node is starting
	View          func() *placement.View // nil until it belongs to a cluster
	ShortOfMemory func() bool

	mu        sync.Mutex
	transfers map[string]*transfer
}

// A transfer is a frozen group that is being read.
type transfer struct {
	snapshot *io.PipeReader
	idle     *time.Timer
}

// A chunkRequest begins a transfer of the group, or goes on with one.
type chunkRequest struct {
	Cluster  string            `json:"cluster"` // as another may have been founded at the same addresses
	Group    placement.GroupID `json:"group"`
	Transfer string            `json:"transfer,omitempty"`
}

type chunk struct {
	Data     []byte        `json:"data"`
	Transfer string        `json:"transfer,omitempty"` // empty in the last chunk
	Refusal  command.Error `json:"refusal,omitempty"`
	// OtherCluster is the node's, if that is not the one asked for.
	OtherCluster string `json:"other_cluster,omitempty"`
}

// Backup answers a chunkRequest with a chunk.
func (a *Agent) Backup(_ context.Context, arg []byte) (any, error) {
	var req chunkRequest
	err := json.Unmarshal(arg, &req)
	view := a.View()
	switch {
	case err != nil:
	case view == nil:
		err = errNotServed(req.Group)
	case req.Cluster == "":
		err = refusal(command.Malformed) // an earlier version, which could not read the file
	case req.Cluster != view.Map.Cluster:
		return chunk{OtherCluster: view.Map.Cluster}, nil
	case req.Transfer == "":
		req.Transfer, err = a.begin(view.Map.Cluster, req.Group)
	}
	if why, refused := errors.AsType[refusal](err); refused {
		return chunk{Refusal: command.Error(why)}, nil
	}
	if err != nil {
		return nil, err
	}
	a.mu.Lock()
	t := a.transfers[req.Transfer]
	a.mu.Unlock()
	if t == nil {
		return nil, errors.New("the transfer was dropped")
	}
	t.idle.Reset(transferIdleMax)
	data := make([]byte, chunkBytes)
	n, err := io.ReadFull(t.snapshot, data)
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		a.end(req.Transfer)
		return chunk{Data: data[:n]}, nil
	}
	return chunk{Data: data, Transfer: req.Transfer}, err
}

func (a *Agent) begin(cluster string, g placement.GroupID) (id string, _ error) {
	requests, err := a.submit(g, (&command.Command{Verb: command.Freeze}).Append(nil))
	if err != nil {
		return "", err
	}
	if requests[0].Outcome != group.Done {
		return "", errNotServed(g)
	}
	if why := requests[0].Reply.Err; why != command.OK {
		return "", refusal(why)
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ShortOfMemory() && len(a.transfers) > 0 {
		return "", errors.New("the node is short of memory, and copies one group at a time")
	}
	if len(a.transfers) >= transfersMax {
		return "", errors.New("too many backups are under way")
	}
	if a.transfers == nil {
		a.transfers = map[string]*transfer{}
	}
	id = rand.Text()
	r, w := io.Pipe()
	a.transfers[id] = &transfer{r, time.AfterFunc(transferIdleMax, func() { a.end(id) })}
	go func() { w.CloseWithError(writeGroup(w, cluster, requests[0].Reply.Frozen)) }()
	return id, nil
}

func (a *Agent) end(id string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if t := a.transfers[id]; t != nil {
		t.idle.Stop()
		t.snapshot.Close()
		delete(a.transfers, id)
	}
}

// A batch is ops for one group.
type batch struct {
	Cluster string            `json:"cluster"` // as in a chunkRequest
	Group   placement.GroupID `json:"group"`
	Ops     []command.Op      `json:"ops"`
}

type batchResult struct {
	Int int64 `json:"int"` // of the last op's reply
	// Either of these says why sending the batch again would not help.
	Refusal command.Error `json:"refusal,omitempty"`
	Full    bool          `json:"full,omitempty"`
}

// A refusal is a group's own answer, which asking again would not change.
type refusal command.Error

func (r refusal) Error() string {
	const elsewhere = "restore into a cluster that 'tappet init' has just founded"
	switch command.Error(r) {
	case command.Malformed:
		return "a node does not understand this program; use the version of tappet that the nodes run"
	case command.Restoring:
		return "the cluster is being restored, and has only part of its data until 'tappet restore' has finished"
	case command.NotEmpty:
		return "the cluster already has keys; " + elsewhere
	case command.OtherBackup:
		return "the cluster has been given a different backup; finish restoring that one, or " + elsewhere
	case command.Restored:
		return "the restore has finished: the cluster already has keys from this backup, and serves; to start afresh, " + elsewhere
	}
	return command.Error(r).String()
}

// Restore answers a batch with a batchResult.
func (a *Agent) Restore(_ context.Context, arg []byte) (any, error) {
	var b batch
	if err := json.Unmarshal(arg, &b); err != nil {
		return nil, err
	}
	if view := a.View(); view == nil || view.Map.Cluster != b.Cluster {
		return nil, fmt.Errorf("this node does not belong to cluster %q", b.Cluster)
	}
	// None of a later version's batch runs, if part of it cannot.
	var c command.Command
	for _, op := range b.Ops {
		if !c.Decode(op) {
			return batchResult{Refusal: command.Malformed}, nil
		}
	}
	requests, err := a.submit(b.Group, b.Ops...)
	var result batchResult
	for _, req := range requests {
		switch {
		case req.Outcome == group.Full:
			return batchResult{Full: true}, nil
		case req.Outcome != group.Done:
			return nil, errNotServed(b.Group)
		case req.Reply.Err != command.OK:
			return batchResult{Refusal: req.Reply.Err}, nil
		}
		result.Int = req.Reply.Int
	}
	return result, err
}

func errNotServed(group placement.GroupID) error {
	return fmt.Errorf("this node cannot serve group %d now", group)
}

// submit returns once every op is answered, which a replica does by its deadline.
func (a *Agent) submit(g placement.GroupID, ops ...command.Op) ([]*group.Request, error) {
	store := a.Store()
	if store == nil || g == placement.Meta {
		return nil, errNotServed(g)
	}
	answered := make(group.Signal, len(ops))
	requests := make([]*group.Request, len(ops))
	for i, op := range ops {
		requests[i] = &group.Request{Group: g, Op: op, Caller: answered}
	}
	store.Submit(requests...)
	for range requests {
		<-answered
	}
	return requests, nil
}
