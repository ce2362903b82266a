package loop

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/wire"
)

// world does for the engine, off the loop, whatever would block.
type world struct{ *Loop }

func (w world) Send(to placement.NodeID, frame []byte) {
	defer w.stopwatch.begin(w.stopwatch.begin(sending))
	w.transport.Send(to, frame)
}

func (w world) Reconnect(to placement.NodeID) { w.transport.Reconnect(to) }
func (w world) Hangup(to placement.NodeID)    { w.transport.Hangup(to) }

func (w world) Transfer(install *consensus.Message, state *kv.Frozen) {
	w.workers.Go(func() {
		err := w.transport.SendBulk(install.To.Node(), install.Append(nil), state)
		state.End()
		w.failedIf(err, "cannot send a snapshot", install.Group)
		w.inbox.addEvent(func(e *engine.Engine) { e.Transferred(install, err == nil) })
	})
}

func (w world) Save(s *engine.Snapshot) {
	w.workers.Go(func() {
		var err error
		s.PatchBytes, err = w.disk.SaveCheckpoint(s.Group, s.Index, s.State, s.Patch, w.savePace(s.BytesPerSecond, s.State.Spills))
		w.failedIf(err, "cannot save a snapshot", s.Group)
		w.inbox.addEvent(func(e *engine.Engine) { e.Saved(s, err == nil) })
	})
}

// unpacedBytes lets a small checkpoint end quickly, since its pages are copied as they change meanwhile.
const unpacedBytes = 4 << 20

func (l *Loop) savePace(bytesPerSecond int64, hurries func() bool) wal.Pace {
	var courtesy poll.Courtesy
	pace, free := l.newPace(rate.Limit(bytesPerSecond), hurries), unpacedBytes
	return func(bytes int) error {
		if free -= bytes; free >= 0 || bytesPerSecond == 0 {
			courtesy.GiveWay()
			return nil
		}
		return pace(bytes)
	}
}

func (w world) Discard(group placement.GroupID, index uint64) {
	w.workers.Go(func() {
		w.failedIf(w.disk.DiscardSnapshots(group, index), "cannot delete an old snapshot", group)
		w.inbox.addEvent(func(e *engine.Engine) { e.Discarded(group, index) })
	})
}

// failedIf carries on without what could not be done, unless the disk can no longer be trusted.
func (l *Loop) failedIf(err error, message string, group placement.GroupID) {
	if errors.Is(err, disk.ErrFatal) {
		l.stop(err)
	} else if err != nil && l.ctx.Err() == nil {
		l.config.Log.Warn(message, "group", group, "error", err)
	}
}

func (w world) Answer(ended []*group.Request) { w.config.Clients.Answer(ended) }

// Until a snapshot is installed, the node also holds the state that it replaces. So large ones take turns, which are counted in these units.
const (
	replacedUnitBytes = 16 << 20
	replacedUnitsMax  = placement.LargeBytes / replacedUnitBytes
)

// receiveSnapshot takes a leader's snapshot straight to the disk, and only then loads it. So one that is slow or unwanted takes no memory.
func (l *Loop) receiveSnapshot(from placement.NodeID, head []byte, body io.Reader) (err error) {
	install, d := &consensus.Message{}, wire.NewDecoder(head)
	if install.Decode(&d) != nil || install.Kind != consensus.Install || install.From.Node() != from {
		return wire.ErrMalformed
	}
	defer func() { l.failedIf(err, "cannot take in a snapshot", install.Group) }()
	save, replacedBytes, err := l.offer(install)
	if err != nil {
		return err
	} else if !save {
		_, err = io.Copy(io.Discard, body) // The sender is not listening yet.
		return err
	}
	file := &io.LimitedReader{R: body, N: math.MaxInt64} // It counts.
	err = l.disk.SaveSnapshot(install.Group, install.Index, bufio.NewReader(file))
	if units := min(replacedBytes/replacedUnitBytes, replacedUnitsMax); err == nil && units > 0 {
		if err = l.replacing.Acquire(l.ctx, units); err == nil {
			defer l.replacing.Release(units)
		}
	}
	var state *kv.State
	if err == nil {
		state, err = l.loadOffered(install, math.MaxInt64-file.N)
	}
	return l.install(install, state, err)
}

// loadOffered first has the replica drop its keys, if the node has no room for both states. One slot may have nearly all of a node's data.
func (l *Loop) loadOffered(install *consensus.Message, fileBytes int64) (*kv.State, error) {
	var cramped, vacated bool
	if err := l.await(l.ctx, func(e *engine.Engine) { cramped = e.CrampedBy(install, fileBytes) }); err != nil {
		return nil, err
	}
	if cramped {
		if err := l.disk.CheckSnapshot(install.Group, install.Index); err != nil { // So far, a failure costs nothing.
			return nil, err
		}
		if err := l.await(l.ctx, func(e *engine.Engine) { vacated = e.Vacate(install) }); err != nil {
			return nil, err
		}
	}
	state, err := l.disk.LoadSnapshot(install.Group, install.Index)
	if err != nil && vacated {
		l.stop(fmt.Errorf("group %d gave up its memory for a snapshot that then could not be read; nothing is lost, so start the node again: %w", install.Group, err))
	}
	return state, err
}

// offer asks the engine whether it wants a snapshot. If so, install must follow.
func (l *Loop) offer(install *consensus.Message) (save bool, replacedBytes int64, err error) {
	var answer struct {
		save    bool
		bytes   int64
		refusal error
	}
	if err := l.await(l.ctx, func(e *engine.Engine) {
		if answer.save, answer.refusal = e.Offer(install); answer.save {
			answer.bytes = e.Group(install.Group).Bytes()
		}
	}); err != nil {
		return false, 0, err
	}
	return answer.save, answer.bytes, answer.refusal
}

// install hands the engine a state, or tells it of the failure to save or load one.
func (l *Loop) install(install *consensus.Message, state *kv.State, failure error) error {
	return cmp.Or(failure, l.await(l.ctx, func(e *engine.Engine) { e.Install(install, state, failure == nil) }))
}
