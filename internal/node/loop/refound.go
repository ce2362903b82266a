package loop

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Survivors describes the node's replicas, and returns the map that they follow, which is on the disk.
func (l *Loop) Survivors(ctx context.Context) (*placement.Map, []group.Survivor, error) {
	var saved *placement.Map
	var survivors []group.Survivor
	if err := l.await(ctx, func(e *engine.Engine) {
		saved = e.Map
		for id := range placement.GroupID(len(e.Map.Groups)) {
			if g := e.Group(id); g != nil {
				survivors = append(survivors, g.Survivor())
			}
		}
	}); err != nil {
		return nil, nil, err
	}
	return saved, survivors, nil
}

// SpareRetired sets engine.Config.SparesRetired.
func (l *Loop) SpareRetired(spare bool) {
	l.inbox.addEvent(func(e *engine.Engine) { e.SparesRetired = spare })
}

// Refound has a replica begin its group's history anew, from all of its log. That state is first given to prepare.
// It does nothing if the replica has got that far already, by itself or by the same order.
func (l *Loop) Refound(ctx context.Context, order consensus.Refounding, prepare func(*kv.State) error) error {
	// Two callers at once would save different states in one file.
	_, err, _ := l.founding.Do(fmt.Sprint(order.Group), func() (any, error) { return nil, l.refound(ctx, order, prepare) })
	return err
}

func (l *Loop) refound(ctx context.Context, order consensus.Refounding, prepare func(*kv.State) error) error {
	install := order.Install()
	state, err := l.stateAtEnd(ctx, order.Group, func(r *consensus.Replica) bool { return r.Needs(install) })
	if state == nil {
		return err
	}
	state.ForgetFindings()
	var save bool
	if err = prepare(state); err == nil {
		save, _, err = l.offer(install)
	}
	if !save {
		state.Close()
		return err
	}
	return l.install(install, state, l.disk.SaveSnapshot(install.Group, install.Index, state))
}

// Inventory describes a replica's state. With whole, that includes the entries that it has yet to apply, for which it is copied.
func (l *Loop) Inventory(ctx context.Context, id placement.GroupID, whole bool, names [][]byte) (kv.Inventory, error) {
	var applied *kv.Inventory
	if err := l.await(ctx, func(e *engine.Engine) {
		if g := e.Group(id); g != nil && !whole && !g.Vacated() {
			applied = new(g.State().Inventory(names...))
		}
	}); err != nil {
		return kv.Inventory{}, err
	} else if applied != nil {
		return *applied, nil
	}
	state, err := l.stateAtEnd(ctx, id, func(*consensus.Replica) bool { return true })
	if state == nil {
		return kv.Inventory{}, cmp.Or(err, fmt.Errorf("the node no longer has a replica of group %d", id))
	}
	defer state.Close()
	in := state.Inventory(names...)
	in.Digest = state.DigestOfData()
	return in, nil
}

// stateAtEnd returns a copy of a replica's state with all of its log applied, or nil if the node has no replica that is wanted.
func (l *Loop) stateAtEnd(ctx context.Context, id placement.GroupID, wanted func(*consensus.Replica) bool) (*kv.State, error) {
	var applied *kv.Frozen
	var rest [][]byte
	var refusal error
	if err := l.await(ctx, func(e *engine.Engine) {
		if g := e.Group(id); g != nil && g.Vacated() {
			refusal = fmt.Errorf("the node is loading a snapshot of group %d; try again soon", id)
		} else if g != nil && wanted(g.Replica()) {
			applied, rest = g.Whole()
		}
	}); err != nil {
		return nil, err
	} else if applied == nil {
		return nil, refusal
	}
	state, err := thaw(applied)
	if err != nil {
		return nil, err
	}
	state.Apply(rest...)
	return state, nil
}

// thaw makes a state of its own from a frozen one, which it ends.
func thaw(frozen *kv.Frozen) (*kv.State, error) {
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		defer frozen.End()
		_, err := frozen.WriteTo(w)
		w.CloseWithError(err)
	}()
	return kv.Load(r)
}
