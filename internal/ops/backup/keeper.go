package backup

import (
	"cmp"
	"errors"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// This file is a node's end of a cut.

// A cutStep is what a chunkRequest asks for in place of a chunk.
type cutStep string

const (
	crossedStep cutStep = "crossed" // Run command.Crossed.
	hushStep    cutStep = "hush"    // Run command.Hush for N milliseconds.
	keepStep    cutStep = "keep"    // Freeze the group under the hush N, keep it, and answer as to crossedStep.
	renewStep   cutStep = "renew"   // Go on keeping the cut's groups.
	releaseStep cutStep = "release"
)

// Frozen groups keep old pages in memory, so a node keeps few cuts, and drops one that has been abandoned.
const (
	cutsMax     = 4
	keptIdleMax = 15 * time.Second
)

var errNotKept = errors.New("the node no longer has the group as it was frozen")

// A keptCut is the groups of one cut that a node has frozen, and that have yet to be copied.
type keptCut struct {
	groups map[placement.GroupID]frozenGroup
	idle   *time.Timer
}

func (c *keptCut) letGo(group placement.GroupID) {
	if state, kept := c.groups[group]; kept {
		state.End()
		delete(c.groups, group)
	}
}

// A frozenGroup is a group's state, and the term in which its leader froze it.
type frozenGroup struct {
	*kv.Frozen
	term uint64
}

func (a *Agent) freeze(group placement.GroupID, args ...string) (frozenGroup, error) {
	req, err := a.ask(group, command.New(command.Freeze, args...))
	if err != nil {
		return frozenGroup{}, err
	}
	term, _, _ := req.Logged()
	return frozenGroup{req.Reply.Frozen, term}, nil
}

// stepAll takes a step in all the groups of a request at once.
func (a *Agent) stepAll(req chunkRequest) (chunk, error) {
	answer := chunk{Others: numbers{}}
	var mu sync.Mutex
	var others errgroup.Group
	others.SetLimit(placement.GroupsMax)
	for group, n := range req.Others {
		others.Go(func() error {
			n, err := a.step(chunkRequest{Group: group, Cut: req.Cut, Step: req.Step, N: n})
			mu.Lock()
			defer mu.Unlock()
			answer.Others[group] = n
			return err
		})
	}
	var err error
	answer.N, err = a.step(req)
	err = cmp.Or(err, others.Wait())
	return answer, err
}

func (a *Agent) step(req chunkRequest) (int64, error) {
	n := strconv.FormatInt(req.N, 10)
	switch req.Step {
	case crossedStep:
		asked, err := a.ask(req.Group, command.New[string](command.Crossed))
		return asked.Reply.First().Int, err
	case hushStep:
		asked, err := a.ask(req.Group, command.New(command.Hush, n))
		return asked.Reply.First().Int, err
	case keepStep:
		state, err := a.freeze(req.Group, n)
		if err != nil {
			return 0, err
		}
		return int64(state.CrossedAt()), a.keep(req.Cut, req.Group, state)
	case renewStep:
		a.renew(req.Cut)
	case releaseStep:
		a.release(req.Cut)
	default:
		return 0, refusal(command.Malformed)
	}
	return 0, nil
}

func (a *Agent) keep(name string, group placement.GroupID, state frozenGroup) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.cuts == nil {
		a.cuts = map[string]*keptCut{}
	}
	if a.cuts[name] == nil {
		if len(a.cuts) >= cutsMax {
			state.End()
			return errTooManyBackups
		}
		a.cuts[name] = &keptCut{map[placement.GroupID]frozenGroup{}, time.AfterFunc(keptIdleMax, func() { a.release(name) })}
	}
	a.cuts[name].letGo(group)
	a.cuts[name].groups[group] = state
	return nil
}

// renew puts the node's own bound on memory first.
func (a *Agent) renew(name string) {
	if a.ShortOfMemory() {
		a.release(name)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := a.cuts[name]; c != nil {
		c.idle.Reset(keptIdleMax)
	}
}

func (a *Agent) release(name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := a.cuts[name]; c != nil {
		c.idle.Stop()
		for group := range c.groups {
			c.letGo(group)
		}
		delete(a.cuts, name)
	}
}

// frozen returns the state that a transfer is to send: the one that was kept for its cut, or with no cut the present one. The caller must end it.
func (a *Agent) frozen(req chunkRequest) (frozenGroup, error) {
	if req.Cut == "" {
		return a.freeze(req.Group)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := a.cuts[req.Cut]; c != nil && c.groups[req.Group].Frozen != nil {
		kept := c.groups[req.Group]
		kept.Frozen = kept.Share()
		return kept, nil
	}
	return frozenGroup{}, errNotKept
}

// handOn is for a frozen group that a transfer now has.
func (a *Agent) handOn(req chunkRequest) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if c := a.cuts[req.Cut]; c != nil {
		if c.letGo(req.Group); len(c.groups) == 0 {
			c.idle.Reset(0)
		}
	}
}
