package engine

import (
	"log/slog"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/leading"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// A sharedHost is the host of one group, which may be running side by side with others.
// It does not embed the engine's host, so that nobody can add a method without deciding whether it needs the lock.
type sharedHost struct {
	node  host
	group placement.GroupID
	task  *task
}

func (s *sharedHost) lock() {
	if s.node.sideBySide {
		s.node.World.Lock()
	}
}

func (s *sharedHost) unlock() {
	if s.node.sideBySide {
		s.node.World.Unlock()
	}
}

// These read only what no group changes.

func (s *sharedHost) Self() placement.NodeID                  { return s.node.Self() }
func (s *sharedHost) Now() time.Duration                      { return s.node.Now() }
func (s *sharedHost) Ticks() int                              { return s.node.Ticks() }
func (s *sharedHost) Synced() uint64                          { return s.node.Synced() }
func (s *sharedHost) LogBytesMin() int64                      { return s.node.LogBytesMin() }
func (s *sharedHost) TailBytesMax(stateBytes int64) int64     { return s.node.TailBytesMax(stateBytes) }
func (s *sharedHost) Logger() *slog.Logger                    { return s.node.Logger() }
func (s *sharedHost) Zone(node placement.NodeID) string       { return s.node.Zone(node) }
func (s *sharedHost) Full(id placement.GroupID) (bool, int64) { return s.node.Full(id) }

func (s *sharedHost) Level() format.Level         { return s.node.Map.Level }
func (s *sharedHost) Slots() *placement.SlotTable { return s.node.Map.Slots }

func (s *sharedHost) HasRoom(id placement.GroupID, bytes int64) bool {
	return s.node.HasRoom(id, bytes)
}

// Announce needs no lock, and may be called aside.
func (s *sharedHost) Announce(b group.Bulletin) {
	if s.node.Config.Announce != nil {
		s.node.Config.Announce(b)
	}
}

func (s *sharedHost) NewTask(run group.Pausing) group.Task { return s.node.World.NewTask(run) }

// Slicer needs no lock, since groups never tick side by side.
func (s *sharedHost) Slicer() *group.Slicer { return &s.node.slicer }

// These two are called for each request, and so they avoid the lock.

func (s *sharedHost) Ended(req *group.Request) {
	if s.node.sideBySide {
		s.task.ended = append(s.task.ended, req)
	} else {
		s.node.Ended(req)
	}
}

func (s *sharedHost) TooLarge(bytes int) bool {
	if bytes <= leading.WriteBytesMin {
		return false
	}
	s.lock()
	defer s.unlock()
	return s.node.TooLarge(bytes)
}

// The rest take it.

func (s *sharedHost) Send(m *consensus.Message) {
	s.lock()
	defer s.unlock()
	s.node.Send(m)
}

func (s *sharedHost) Post(l *command.Letter, again bool) {
	s.lock()
	defer s.unlock()
	s.node.Post(l, again)
}

func (s *sharedHost) Write(record []byte) uint64 {
	s.lock()
	defer s.unlock()
	return s.node.Write(record)
}

func (s *sharedHost) Random() uint64 {
	s.lock()
	defer s.unlock()
	return s.node.Random()
}

func (s *sharedHost) Health(node placement.NodeID) consensus.Health {
	s.lock()
	defer s.unlock()
	return s.node.Health(node)
}

func (s *sharedHost) Overdue(node placement.NodeID, c *membership.Config) bool {
	s.lock()
	defer s.unlock()
	return s.node.Overdue(node, c)
}

func (s *sharedHost) CouldCommit(node placement.NodeID, c *membership.Config, without ...placement.NodeID) bool {
	s.lock()
	defer s.unlock()
	return s.node.CouldCommit(node, c, without...)
}

func (s *sharedHost) Overran(took time.Duration) bool {
	s.lock()
	defer s.unlock()
	return s.node.Overran(took)
}

func (s *sharedHost) Aside(job func()) {
	s.lock()
	defer s.unlock()
	s.node.jobs = append(s.node.jobs, Job{s.group, job})
}

func (s *sharedHost) AwaitAside() {
	s.lock()
	defer s.unlock()
	s.node.flushJobs()
	s.node.World.AwaitAside(s.group)
}

func (s *sharedHost) ReserveLog(bytes int64) bool {
	s.lock()
	defer s.unlock()
	return s.node.ReserveLog(bytes)
}

func (s *sharedHost) CanRestate(bytes int64) bool {
	s.lock()
	defer s.unlock()
	return s.node.CanRestate(bytes)
}

func (s *sharedHost) CanSendSnapshot(id placement.GroupID, to placement.NodeID, urgent bool) bool {
	s.lock()
	defer s.unlock()
	return s.node.CanSendSnapshot(id, to, urgent)
}

func (s *sharedHost) SendSnapshot(install *consensus.Message) {
	state := s.node.byGroup[install.Group].State() // This may call AwaitAside, which takes the lock too (B530).
	s.lock()
	defer s.unlock()
	s.node.transfer(install, state)
}

func (s *sharedHost) DiscardSnapshots(id placement.GroupID, index uint64) {
	s.lock()
	defer s.unlock()
	s.node.DiscardSnapshots(id, index)
}
