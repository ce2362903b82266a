package sim

import (
	"context"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/engine"
	"github.com/harrowgate/tappet/internal/placement"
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
	process   *process // nil while it is down
	fs        fileSystem
	leases    bool
	boots     int
	rollbacks int            // and other harm that may make a disk forget
	plan      *placement.Map // the newest that has reached it
	backups   []backup

	clock     clock
	cpuWait   time.Duration // a turn may be put off this much longer
	syncTime  time.Duration
	diskHangs bool
	// onFuse is how the process dies when the file system's fuse blows.
	onFuse func(*machine)

	health
}

type backup struct {
	files *inode
	plan  *placement.Map
}

// A clock runs at its own rate, and its wall time may be anything.
type clock struct {
	rate           float64
	setAt, reading time.Duration // true time, and what it read then
	wallOffset     time.Duration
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
	m.clock.rate = 1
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
	if m.process != nil || m.dead {
		return
	}
	s := m.sim
	d, stored, err := m.openDisk()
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
	s.auditRecovery(m, d.LastBatch(), len(stored))
	m.clock.setAt, m.clock.reading = s.now, s.upTo(10*sec) // a new process has a new origin
	p := &process{machine: m, disk: d, applied: make([]consensus.Position, s.groups)}
	m.process = p
	p.engine = engine.New(engine.Config{
		Self: m.id, Map: m.plan, World: p, Stored: stored, LastBatch: d.LastBatch(), Found: found,
		Leases: m.leases, LogBytesMin: s.logBytes, Random: s.rand.Uint64, Log: d.Log,
	}, m.clock.read(s.now))
	p.wake()
}

func (m *machine) openDisk() (*disk.Disk, []*group.Stored, error) {
	return disk.Open(disk.Config{
		FS: &m.fs, Dir: storeDir, WitnessDir: witnessRoot, Boot: strconv.Itoa(m.boots),
		Cluster: m.plan.Cluster, Node: m.id, Sole: m.plan.Sole(),
		SegmentBytes: 4 * m.sim.logBytes, Loaders: 1, Random: m.sim.rand.Uint64, Log: slog.New(logbook{m, ""}),
	})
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
	if m.process != nil {
		m.process = nil
		m.mark("killed")
		for _, peer := range m.sim.machines {
			m.sim.hangUp(m, peer)
		}
	}
}

// reboot cuts the power. Nobody is told, and a witness that survives is of another boot.
func (m *machine) reboot() {
	m.mark("lost power")
	m.process = nil
	m.boots++
	m.fs.losePower(m.fs.root, oneOf(m.sim.dice, 0, 0, 0.5, 0.9))
	m.suspect = !m.gone
}

func (m *machine) backUp() {
	m.backups = append(m.backups, backup{m.fs.find(dataRoot).copy(), m.plan})
}

// rollBack restores the latest backup, and uses it up.
func (m *machine) rollBack() {
	b := m.backups[len(m.backups)-1]
	m.tamper("rolled back", true)
	m.fs.root.put(dataRoot[1:], b.files)
	m.backups, m.plan = m.backups[:len(m.backups)-1], b.plan
}

func (m *machine) wipe() {
	m.tamper("wiped", false)
	m.fs.root.put(dataRoot[1:], newDirectory())
}

func (m *machine) flipBit() {
	m.tamper("had a bit flipped", true)
	if dir := m.fs.find(storeDir); dir != nil {
		m.fs.flipBit(dir)
	}
}

// tell hands the machine a map, which it keeps if that is its newest.
func (m *machine) tell(plan *placement.Map) {
	if p := m.process; p != nil && plan.Version > m.plan.Version {
		m.plan = plan
		p.input(func() { p.engine.SetMap(plan) })
	}
}

// A logbook is a node's log. Only tampering gives a node cause to log an error.
type logbook struct {
	*machine
	prefix string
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
	if r.Level >= slog.LevelError {
		l.sim.auditComplaint(l.machine, text)
	}
	return nil
}

func (l logbook) WithAttrs(attrs []slog.Attr) slog.Handler {
	if l.sim.trace != nil {
		l.prefix += fmt.Sprint(" ", attrs)
	}
	return l
}

func (l logbook) WithGroup(string) slog.Handler { return l }
