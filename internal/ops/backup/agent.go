// Package backup copies a serving cluster's data to a directory, and from there into a new cluster.
//
// Both ride on ordinary requests. A backup is a read whose reply is a group's frozen state, so a
// majority confirms it like any other. A restore is writes, so the new cluster may have any shape;
// its groups are closed to clients meanwhile.
//
//	Take, Restore (the operator's machine) -> TAPPET backup|restore -> Agent (each group's leader)
package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/front"
)

// An Agent is a node's end of backups and restores.
type Agent struct {
	Store         func() front.Store     // nil while the node is starting
	View          func() *placement.View // nil until it belongs to a cluster
	ShortOfMemory func() bool
	Asked         func() // if set, is told of each step of a backup

	mu        sync.Mutex
	transfers map[string]*transfer
	cuts      map[string]*keptCut
}

// A chunkRequest begins a transfer of the group, or goes on with one. A repeat gets the same answer, or an error.
type chunkRequest struct {
	Cluster string            `json:"cluster"` // as another may have been founded at the same addresses
	Group   placement.GroupID `json:"group"`
	// One of these is the transfer's name. The caller draws it, so the group is frozen after the caller began.
	Begin    string `json:"begin,omitempty"`
	Transfer string `json:"transfer,omitempty"`
	Number   int    `json:"number,omitempty"` // of the chunk, from 0
	// Format is what the manifest will say of a file that is begun. Release 1.0 gives none, and says 3, so it is refused.
	Format int `json:"format,omitempty"`
	// Abandons names the caller's earlier tries, which would take up room until they timed out.
	Abandons []string `json:"abandons,omitempty"`
	// Cut names the one that a Step is about, or from which a transfer is to Begin.
	Cut  string  `json:"cut,omitempty"`
	Step cutStep `json:"step,omitempty"`
	N    int64   `json:"n,omitempty"`
	// Others are more groups for the same Step, each with its N.
	Others numbers `json:"others,omitempty"`
}

type numbers map[placement.GroupID]int64

type chunk struct {
	Data    []byte        `json:"data"`
	Next    int           `json:"next,omitempty"` // the number after its own
	Sum     string        `json:"sum,omitempty"`  // of the whole file, in the last chunk
	Term    uint64        `json:"term,omitempty"` // in which the group was frozen
	Refusal command.Error `json:"refusal,omitempty"`
	N       int64         `json:"n,omitempty"`      // the answer to a Step
	Others  numbers       `json:"others,omitempty"` // likewise
	// OtherCluster is the node's, if that is not the one asked for.
	OtherCluster string `json:"other_cluster,omitempty"`
}

// Backup answers a chunkRequest with a chunk.
func (a *Agent) Backup(_ context.Context, arg []byte) (any, error) {
	var req chunkRequest
	err := json.Unmarshal(arg, &req)
	view := a.View()
	var stepped chunk
	switch {
	case err != nil:
	case view == nil:
		err = errNotServed(req.Group)
	case req.Cluster == "" || req.Begin == "" && req.Transfer == "" && req.Step == "":
		err = refusal(command.Malformed) // an earlier version, which would not check the file
	case req.Cluster != view.Map.Cluster:
		return chunk{OtherCluster: view.Map.Cluster}, nil
	case req.Begin != "" && req.Format < formatFor(view.Map.Level):
		err = refusal(command.Malformed)
	case req.Step != "":
		stepped, err = a.stepAll(req)
	case req.Begin != "" && a.transfer(req.Begin) == nil:
		err = a.begin(req)
	}
	if why, refused := errors.AsType[refusal](err); refused {
		return chunk{Refusal: command.Error(why)}, nil
	}
	if err != nil {
		return nil, err
	}
	if a.Asked != nil {
		a.Asked()
	}
	if req.Step != "" {
		return stepped, nil
	}
	t := a.transfer(cmp.Or(req.Begin, req.Transfer))
	if t == nil {
		return nil, errors.New("the transfer was dropped")
	}
	return t.read(req.Number)
}

func (a *Agent) begin(req chunkRequest) error {
	a.drop(req.Abandons...)
	state, err := a.frozen(req)
	if err != nil {
		return err
	}
	defer state.End()
	if err = a.addTransfer(req.Begin, req.Cluster, state); err == nil {
		a.handOn(req)
	}
	return err
}

// ask runs one command. After an error its reply is empty.
func (a *Agent) ask(g placement.GroupID, b command.Batch) (*group.Request, error) {
	requests, err := a.submit(g, b)
	switch {
	case err != nil:
	case requests[0].Outcome != group.Done:
		err = errNotServed(g)
	case requests[0].Reply.Err != command.OK:
		err = refusal(requests[0].Reply.Err)
	default:
		return requests[0], nil
	}
	return new(group.Request), err
}

// A batch is ops for one group.
type batch struct {
	Cluster string            `json:"cluster"` // as in a chunkRequest
	Group   placement.GroupID `json:"group"`
	Backup  kv.BackupID       `json:"backup,omitempty"` // if the ops are part of its restore
	Ops     []op              `json:"ops"`
	// Rounds is false from an earlier release, which takes any kv.Progress for a count of files.
	Rounds bool `json:"rounds,omitempty"`
}

// An op is one command of a restore.
type op struct {
	Name string   `json:"name"`
	Slot uint16   `json:"slot,omitempty"`
	Args [][]byte `json:"args,omitempty"`
}

func opOf(name string, numbers ...int64) op {
	o := op{Name: name}
	for _, n := range numbers {
		o.Args = append(o.Args, decimal(n))
	}
	return o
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
	if json.Unmarshal(arg, &b) != nil {
		return batchResult{Refusal: command.Malformed}, nil
	}
	if view := a.View(); view == nil || view.Map.Cluster != b.Cluster {
		return nil, fmt.Errorf("this node does not belong to cluster %q", b.Cluster)
	}
	// None of a later version's batch runs, if part of it cannot.
	commands := make([]command.Batch, len(b.Ops))
	for i, op := range b.Ops {
		commands[i] = command.New(op.Name, op.Args...)
		if commands[i].Flags()&command.Internal == 0 || op.Slot >= kv.Slots {
			return batchResult{Refusal: command.Malformed}, nil
		}
		commands[i].Slot, commands[i].Backup = op.Slot, b.Backup
	}
	requests, err := a.submit(b.Group, commands...)
	var result batchResult
	for _, req := range requests {
		switch {
		case req.Outcome == group.Full:
			return batchResult{Full: true}, nil
		case req.Outcome != group.Done:
			return nil, errNotServed(b.Group)
		case req.Reply.Err != command.OK:
			return batchResult{Refusal: req.Reply.Err}, nil
		case req.Reply.First().Kind == reply.Error:
			return batchResult{Refusal: command.Malformed}, nil
		}
		result.Int = req.Reply.First().Int
	}
	if !b.Rounds && err == nil && len(b.Ops) == 1 && b.Ops[0].Name == command.Close && kv.Progress(result.Int).Recovered() {
		return batchResult{Refusal: command.Malformed}, nil
	}
	return result, err
}

func errNotServed(group placement.GroupID) error {
	return fmt.Errorf("this node cannot serve group %d now", group)
}

// submit returns once every command is answered, which a replica does by its deadline.
func (a *Agent) submit(g placement.GroupID, commands ...command.Batch) ([]*group.Request, error) {
	store := a.Store()
	if store == nil || g == placement.Meta {
		return nil, errNotServed(g)
	}
	answered := make(group.Signal, len(commands))
	requests := make([]*group.Request, len(commands))
	for i, c := range commands {
		requests[i] = &group.Request{Group: g, Batch: c, Caller: answered}
	}
	store.Submit(requests...)
	for range requests {
		<-answered
	}
	return requests, nil
}
