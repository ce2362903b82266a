package sim

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/base/inturn"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	framing "github.com/harrowgate/tappet/internal/core/link"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	turnDelayMax = 200 * µs
	diskPoll     = 50 * ms
)

// A process stands in for package node: it runs an engine in turns, and is its World.
type process struct {
	*machine
	engine *engine.Engine
	disk   *disk.Disk
	member
	guarded
	crew

	inbox   []func()
	jobs    []engine.Job
	turnDue bool
	tickDue time.Duration

	paused       func()        // if set, the rest of the turn in which it was stopped
	backlog      []func()      // frames in its sockets meanwhile
	runningSince time.Duration // it was started or resumed
	resumedAt    time.Duration // by its own clock; 0 if it never was
	draining     bool
	outstanding  []*attempt
	applied      []consensus.Position // by group, as last audited
	kept         []*consensus.Replica // likewise
	transfers    int
	undoRot      func()                             // while it has a damaged file
	pieces       [machinesMax + 1]framing.Assembler // that it has sent to each machine

	records            []byte // that wait for the disk
	batch              uint64
	released, hollowed uint64
	appending          bool
	caughtUpBy         *uint64 // the batch since which it has been seen to be caught up
}

func (p *process) alive() bool { return p.process == p }

// input leaves something for the next turn.
func (p *process) input(feed func()) {
	if p.alive() {
		p.inbox = append(p.inbox, feed)
		p.wake()
	}
}

func (p *process) wake() {
	if !p.turnDue {
		p.turnDue = true
		p.sim.after(p.sim.upTo(turnDelayMax+p.cpuWait), p.turn)
	}
}

func (p *process) turn() {
	if p.turnDue = false; p.alive() && p.paused == nil {
		inputs := p.inbox
		p.inbox = nil
		p.run(inputs, p.clock.read(p.sim.now))
	}
}

func (p *process) run(inputs []func(), now engine.Time) {
	p.engine.Begin(now)
	for _, feed := range inputs {
		feed()
		if !p.alive() {
			return
		}
	}
	p.submitGathered()
	p.engine.Flush()
	p.sim.auditTurn(p)
	if due := p.engine.NextTick(); due != p.tickDue {
		p.tickDue = due
		p.sim.after(time.Duration(float64(due-now.Monotonic)/max(p.clock.rate, 0.5)), p.onTimer)
	}
}

func (p *process) onTimer() {
	p.tickDue = 0
	p.wake()
}

// pause stops the process at the worst moment: just after it has read the clock.
func (m *machine) pause() {
	if p := m.process; p != nil && p.paused == nil {
		m.mark("paused")
		inputs, now := p.inbox, m.clock.read(m.sim.now)
		p.inbox, p.paused = nil, func() { p.run(inputs, now) }
	}
}

func (m *machine) resume() {
	if p := m.process; p != nil && p.paused != nil {
		m.mark("resumed")
		rest := p.paused
		p.paused, p.runningSince, p.resumedAt = nil, m.sim.now, m.clock.read(m.sim.now).Monotonic
		rest()
		p.wake()
		// Its clients' requests may be read before its peers' news.
		backlog := p.backlog
		p.backlog = nil
		m.sim.after(m.sim.upTo(oneOf(m.sim.dice, 0, 50*ms)), func() {
			for _, arrive := range backlog {
				arrive()
			}
		})
	}
}

// onDisk does some work once the disk gets round to it, and passes on its result if the process survives.
func (p *process) onDisk(delay time.Duration, what string, work func() error, done func(error)) {
	p.sim.after(delay, func() {
		switch {
		case !p.alive():
		case p.diskHangs || p.paused != nil:
			p.onDisk(p.sim.upTo(diskPoll), what, work, done)
		default:
			if err := work(); p.died() {
				p.mark("died while " + what)
			} else if err != nil && !diskFault(err) {
				p.sim.violated("%v failed while %s: %v", p, what, err)
			} else if errors.Is(err, disk.ErrFatal) {
				p.mark("ended by a failed fsync")
				p.kill()
			} else {
				done(err)
			}
		}
	})
}

func diskFault(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EIO) }

func (p *process) Append(batch uint64, records []byte) {
	p.records, p.batch = append(p.records, records...), batch
	p.sim.guardBatch(p)
	p.appendGathered()
}

func (p *process) Release(batch uint64) { p.released = batch }
func (p *process) Hollow(batch uint64)  { p.hollowed = batch }

func (p *process) appendGathered() {
	if !p.appending && p.batch > p.syncedBatch {
		p.disk.Release(p.released)
		p.disk.Hollow(p.hollowed)
		p.append(p.batch, p.records, p.sim.lasting(p.syncTime))
		p.appending, p.records = true, nil
	}
}

func (p *process) append(batch uint64, records []byte, took time.Duration) {
	p.onDisk(took, "appending", func() error { return p.write(batch, records) }, func(err error) {
		if err != nil {
			p.mark("found its disk full")
			p.sim.after(diskPoll, func() { p.append(batch, records, took) })
			return
		}
		p.syncedBatch, p.appending = batch, false
		p.input(func() { p.engine.Synced(batch, took) })
		p.appendGathered()
	})
}

// write uses the queue on every other machine, and on the rest after a reboot.
func (p *process) write(batch uint64, records []byte) error {
	if (int(p.id)+p.boots)%2 == 1 || !p.disk.CanSubmit(records) {
		return p.disk.Append(batch, records)
	}
	p.sim.marks["frame submitted"]++
	p.disk.Submit(batch, records)
	_, err := p.disk.Reap()
	return err
}

func (p *process) save(write func() error, delay time.Duration, done func(error)) {
	p.onDisk(delay+p.sim.upTo(10*p.syncTime), "saving a snapshot", write, done)
}

func (p *process) Save(s *engine.Snapshot) {
	handOn := p.sim.leaks.hold(s.State.End)
	p.save(func() error { return p.saveCheckpoint(s) }, p.saveTime, func(err error) {
		p.sim.marks["snapshot saved"]++
		p.input(func() { handOn(); p.engine.Saved(s, err == nil) })
	})
}

func (p *process) Discard(group placement.GroupID, index uint64) {
	p.onDisk(p.sim.upTo(10*p.syncTime), "discarding", func() error { return p.disk.DiscardSnapshots(group, index) }, func(error) {
		p.inbox = append(p.inbox, func() { p.engine.Discarded(group, index) }) // it can wait for the next turn
	})
}

func (p *process) Send(to placement.NodeID, frame []byte) {
	p.sim.send(p, p.sim.machine(to), bytes.Clone(frame))
}

// Aside puts jobs off for a long while, so that a use of the state that does not wait for them shows.
func (p *process) Aside(jobs []engine.Job) { p.jobs = append(p.jobs, jobs...) }

func (p *process) Answer(ended []*group.Request) {
	if !p.sim.ended {
		group.DeliverAll(ended)
	}
}

func (p *process) BusyAside() bool { return false }

func (*process) NewTask(run group.Pausing) group.Task { return inturn.New(run) }

func (p *process) AwaitAside(id placement.GroupID) {
	p.jobs = slices.DeleteFunc(p.jobs, func(job engine.Job) bool {
		if job.Group == id {
			job.Run()
		}
		return job.Group == id
	})
}

// Probe leaves the file system alone: the real one writes to a file that has no name.
func (p *process) Probe() {
	took := p.sim.lasting(p.syncTime)
	p.onDisk(took, "probing", func() error { return nil }, func(error) {
		if p.fs.full {
			p.sim.after(diskPoll, p.Probe)
		} else {
			p.input(func() { p.engine.Probed(took) })
		}
	})
}

func (p *process) Reconnect(to placement.NodeID) {
	p.sim.link(p.machine, p.sim.machine(to)).blocked = false
}

func (p *process) Hangup(to placement.NodeID) {
	p.sim.link(p.machine, p.sim.machine(to)).abandon()
	p.sim.hangUp(p.machine, p.sim.machine(to))
}

// Transfer may report a failure though the snapshot arrives, even much later.
func (p *process) Transfer(install *consensus.Message, state *kv.Frozen) {
	s, to, reported := p.sim, p.sim.machine(install.To.Node()), false
	report := func(ok bool) {
		if !reported {
			reported = true
			p.transfers--
			p.input(func() { p.engine.Transferred(install, ok) })
		}
	}
	p.transfers++
	if p.transfers > 1 {
		s.marks["snapshots sent side by side"]++
	}
	s.after(s.about(sec+2*s.transfer), func() { report(false) })

	body := snapshotToSend(state)
	head := wire.NewDecoder(install.Append(nil))
	s.auditMessage(p, install)
	s.springTraps(install)
	arrive := func(receiver *process) {
		head, arrived := head, &consensus.Message{}
		if err := arrived.Decode(&head); err != nil {
			s.violated("%v cannot read a snapshot: %v", to, err)
		}
		receiver.receive(arrived, body, func(err error) { s.carry(to, p.machine, func(*process) { report(err == nil) }) })
	}
	// The states here are tiny. A real one takes time, and fills the uplink meanwhile.
	took := s.about(s.transfer)
	p.uploadsUntil = max(p.uploadsUntil, s.now+took)
	s.after(took, func() { s.queue(p.machine, to, len(body), arrive) })
}

func (p *process) receive(install *consensus.Message, body []byte, done func(error)) {
	p.input(func() {
		if save, err := p.engine.Offer(install); !save {
			done(err)
			return
		}
		p.save(func() error { return p.disk.SaveSnapshot(install.Group, install.Index, bytes.NewReader(body)) }, 0, func(err error) {
			if err != nil || !p.engine.CrampedBy(install, int64(len(body))) {
				p.loadOffered(install, err, done)
				return
			}
			p.input(func() { // Only scenarios bound a node's room, and theirs have no faults of the disk.
				if p.engine.Vacate(install) {
					p.mark("vacated for a snapshot")
				}
				p.sim.after(sec, func() { p.input(func() { p.loadOffered(install, nil, done) }) })
			})
		})
	})
}

// loadOffered takes the error, if any, of saving the snapshot.
func (p *process) loadOffered(install *consensus.Message, err error, done func(error)) {
	var state *kv.State
	if err == nil {
		if state, err = p.disk.LoadSnapshot(install.Group, install.Index); err != nil && !errors.Is(err, wire.ErrDamaged) && !diskFault(err) {
			p.sim.violated("%v cannot read a snapshot: %v", p, err)
		}
	}
	handOn := func() {}
	if err == nil {
		p.mark("took in a snapshot")
		handOn = p.sim.leaks.hold(p.noteState(state).Close)
	}
	p.input(func() { handOn(); p.engine.Install(install, state, err == nil) })
	done(err)
}
