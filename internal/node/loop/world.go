package loop

import (
	"errors"
	"io"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/wire"
)

// world does for the engine, off the loop, whatever would block.
type world struct{ *Loop }

func (w world) Send(to placement.NodeID, frame []byte) { w.transport.Send(to, frame) }
func (w world) Reconnect(to placement.NodeID)          { w.transport.Reconnect(to) }
func (w world) Hangup(to placement.NodeID)             { w.transport.Hangup(to) }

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
		err := w.disk.SaveSnapshot(s.Group, s.Index, s.State)
		w.failedIf(err, "cannot save a snapshot", s.Group)
		w.inbox.addEvent(func(e *engine.Engine) { e.Saved(s, err == nil) })
	})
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

// receiveSnapshot loads a leader's snapshot, and installs it.
func (l *Loop) receiveSnapshot(from placement.NodeID, head []byte, body io.Reader) (err error) {
	install, d := &consensus.Message{}, wire.NewDecoder(head)
	if install.Decode(&d) != nil || install.Kind != consensus.Install || install.From.Node() != from {
		return wire.ErrMalformed
	}
	defer func() { l.failedIf(err, "cannot take in a snapshot", install.Group) }()
	state, err := kv.Load(body)
	if err != nil {
		return err
	}
	return l.install(install, state)
}

// install saves a snapshot and hands it to the engine, if that wants it. Otherwise it closes the state.
func (l *Loop) install(install *consensus.Message, state *kv.State) (err error) {
	var save bool
	var refusal error
	if err = l.await(l.ctx, func(e *engine.Engine) { save, refusal = e.Offer(install) }); err != nil {
		state.Close()
		return err
	} else if !save {
		state.Close()
		return refusal
	}
	err = l.disk.SaveSnapshot(install.Group, install.Index, state)
	saved := err == nil
	l.inbox.addEvent(func(e *engine.Engine) { e.Install(install, state, saved) })
	return err
}
