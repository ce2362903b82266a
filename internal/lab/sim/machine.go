package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
)

const (
	dataRoot    = "/data"
	storeDir    = dataRoot + "/store"
	witnessRoot = "/run"

	// epoch is the true wall clock when a run begins, in Unix milliseconds.
	epoch = 1_800_000_000_000
)

// A machine is what outlives a node's process.
type machine struct {
	sim       *simulation
	id        placement.NodeID
	name      string   // in the map
	process   *process // nil while it is down
	fs        fileSystem
	leases    bool
	boots     int
	home      int            // which directory it runs in: a copy has another number, and a clone has the same
	rollbacks int            // and other harm that may make a disk forget
	plan      *placement.Map // the newest that it has saved; nil if its directory is empty
	knocking  bool           // it runs, but waits to hear who it is
	shunned   bool           // no gossip reaches it or leaves it
	diverged  bool           // a scenario has changed a state in its memory
	backups   []backup

	clock     clock
	cpuWait   time.Duration // a turn may be put off this much longer
	syncTime  time.Duration
	saveTime  time.Duration // a checkpoint's snapshot takes this much longer
	diskHangs bool
	// uploadsUntil is when the last snapshot will have left it.
	uploadsUntil time.Duration
	// onFuse is how the process dies when the file system's fuse blows.
	onFuse func(*machine)

	health
	// By group: the last term in which it acknowledged entries, and how far; and what that was when it last went back to a copy.
	acked, copyAcked []consensus.Position
}

// A clock runs at its own rate, and its wall time may be anything.
type clock struct {
	rate           float64
	setAt, reading time.Duration // true time, and what it read then
	wallOffset     time.Duration
	trustedFrom    time.Duration // when no peer will still go by a wrong reading of it
}

func (c *clock) read(now time.Duration) engine.Time {
	return engine.Time{
		Monotonic: c.reading + time.Duration(float64(now-c.setAt)*c.rate),
		Wall:      epoch + (now + c.wallOffset).Milliseconds(),
	}
}

func (c *clock) setRate(now time.Duration, rate float64) {
	c.setAt, c.reading, c.rate = now, c.read(now).Monotonic, rate
}

func (s *simulation) machine(id placement.NodeID) *machine { return s.machines[id-1] }

func (s *simulation) addMachine() *machine {
	m := &machine{sim: s, id: placement.NodeID(len(s.machines) + 1), plan: s.plan, syncTime: s.sync, leases: s.chance(s.leases)}
	m.fs = fileSystem{dice: s.dice, root: newDirectory()}
	m.fs.root.put(dataRoot[1:], newDirectory())
	m.name, m.clock.rate = s.plan.Node(m.id).Name, 1
	s.machines = append(s.machines, m)
	return m
}

func (m *machine) String() string { return "n" + strconv.Itoa(int(m.id)) }

func (m *machine) mark(what string) {
	m.sim.marks[what]++
	m.sim.note("%v %s", m, what)
}

// start does what node.Open does, unless the process is running.
func (m *machine) start() { m.open(false) }

func (m *machine) open(found bool) {
	switch {
	case m.process != nil || m.knocking || m.dead:
	case m.plan == nil:
		m.knock()
	case m.removed():
		m.leave()
	default:
		m.launch(found)
	}
}

func (m *machine) launch(found bool) {
	s := m.sim
	d, stored, err := disk.Open(m.diskConfig(m.plan))
	if m.died() {
		m.mark("died while recovering")
		return
	}
	if err != nil {
		if !diskFault(err) {
			s.violated("%v cannot start: %v", m, err)
		}
		return
	}
	m.mark("started")
	for _, group := range stored {
		m.noteState(group.State)
	}
	m.scarred = d.Incomplete() && (m.lost || m.scarred)
	s.auditRecovery(m, d.LastBatch())
	m.clock.setAt, m.clock.reading = s.now, s.upTo(10*sec) // a new process has a new origin
	p := &process{machine: m, disk: d, runningSince: s.now, applied: make([]consensus.Position, s.groups), kept: make([]*consensus.Replica, s.groups)}
	m.process = p
	if m.acked == nil {
		m.acked = make([]consensus.Position, s.groups)
	}
	p.engine = engine.New(engine.Config{
		Self: m.id, Map: m.plan, World: p, Stored: stored, LastBatch: d.LastBatch(), LogBytes: d.LogBytes(), Incomplete: d.Incomplete(), Found: found,
		Leases: m.leases, LogBytesMin: s.logBytes, ParallelWorkMin: 1, Random: s.rand.Uint64, Log: d.Log,
		Announce: s.hubFor(p),
		Watch:    func(m *consensus.Message) { s.auditMessage(p, m); s.springTraps(m) },
	}, m.clock.read(s.now))
	s.leaks.engines = append(s.leaks.engines, p.engine)
	for _, peer := range s.machines {
		s.redial(m, peer)
		s.redial(peer, m)
	}
	p.reviewMemory()
	s.guardStart(p)
	p.wake()
	p.showMap()
	if !s.scripted {
		p.enterCluster()
	}
	if s.site != nil {
		p.startAgent()
	}
}

func (m *machine) diskConfig(plan *placement.Map) disk.Config {
	return disk.Config{
		FS: &m.fs, Dir: storeDir, WitnessDir: witnessRoot, Boot: strconv.Itoa(m.boots),
		FindHome: func() disk.Home { return disk.Home{Directory: strconv.Itoa(m.home)} },
		Cluster:  plan.Cluster, Node: m.id, Groups: plan.GroupsOn(m.id), Sole: plan.Sole(), VotersMin: m.sim.votersMin(),
		SegmentBytes: 4 * m.sim.logBytes, BlockBytes: sectorBytes, Loaders: 1, Serial: true, Random: m.sim.rand.Uint64, Log: slog.New(logbook{machine: m}),
	}
}

// died is asked after each use of the disk.
func (m *machine) died() bool {
	if !m.fs.blown {
		return false
	}
	m.fs.blown = false
	m.onFuse(m)
	return true
}

// dieAfter has the process die in the midst of its n'th next change to the disk.
func (m *machine) dieAfter(n int, how func(*machine)) { m.fs.fuse, m.onFuse = n, how }

// kill ends the process. The page cache and the witness stay, and peers see its connections close.
func (m *machine) kill() {
	m.knocking = false
	if m.process != nil {
		m.endProcess()
		m.mark("killed")
		m.abandonQueues()
		for _, peer := range m.sim.machines {
			m.sim.hangUp(m, peer)
		}
	}
}

// abandonQueues ends what had yet to leave the machine: a node has its kernel reset its streams.
func (m *machine) abandonQueues() {
	m.uploadsUntil = 0
	for _, peer := range m.sim.machines {
		m.sim.link(m, peer).abandon()
	}
}

// reboot cuts the power. Nobody is told, and a witness that survives is of another boot.
func (m *machine) reboot() {
	m.mark("lost power")
	m.abandonQueues()
	m.endProcess()
	m.knocking = false
	m.boots++
	m.fs.losePower(m.fs.root, oneOf(m.sim.dice, 0, 0, 0.5, 0.9))
	m.suspect = !m.gone
}

func each(do func(*machine), machines ...*machine) {
	for _, m := range machines {
		do(m)
	}
}

// A logbook is a node's log. Only tampering gives a node cause to log an error.
type logbook struct {
	*machine
	prefix string
	group  int
}

func (l logbook) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelError || l.sim.trace != nil
}

func (l logbook) Handle(_ context.Context, r slog.Record) error {
	text := l.prefix + " " + r.Message
	r.Attrs(func(a slog.Attr) bool {
		text += " " + a.String()
		return true
	})
	l.sim.note("%v logs%s", l.machine, text)
	if r.Level >= slog.LevelError && !l.diverged {
		l.sim.auditComplaint(l.machine, l.group, text)
	}
	return nil
}

func (l logbook) WithAttrs(attrs []slog.Attr) slog.Handler {
	if group, ok := attrs[0].Value.Any().(placement.GroupID); ok {
		l.group = int(group)
	}
	if l.sim.trace != nil {
		l.prefix += fmt.Sprint(" ", attrs)
	}
	return l
}

func (l logbook) WithGroup(string) slog.Handler { return l }
