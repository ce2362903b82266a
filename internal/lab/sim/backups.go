package sim

import (
	"log/slog"
	"regexp"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk"
)

// This file is the ways in which a disk loses what it had synced.

const backupsMax = 6

// A backup is an earlier state of a machine's directory.
type backup struct {
	files *inode
	plan  *placement.Map
	// forgets is every group, unless this is the last state of a directory that was put aside.
	forgets groupSet
}

// backUp keeps backups of all ages.
func (m *machine) backUp() {
	if len(m.backups) == backupsMax {
		i := 1 + m.sim.rand.IntN(backupsMax-1)
		m.backups = slices.Delete(m.backups, i, i+1)
	}
	if m.plan != nil {
		m.backups = append(m.backups, backup{m.fs.find(dataRoot).copy(), m.plan, everyGroup})
	}
}

// rollBack restores the latest backup, and uses it up.
func (m *machine) rollBack() {
	last := len(m.backups) - 1
	m.restore(m.backups[last])
	m.backups = m.backups[:last]
}

func (m *machine) restore(b backup) {
	if b.forgets == everyGroup {
		m.tamper("rolled back", b.forgets)
	} else {
		m.tamper("got its former directory back", b.forgets)
	}
	m.fs.root.put(dataRoot[1:], b.files.copy())
	m.plan = b.plan
	for i := range m.backups {
		m.backups[i].forgets = everyGroup // it may now go on from there
	}
}

// wipe loses every replica, but not the node's id, as when its store is set aside. For a loss of that too, see takeOver.
func (m *machine) wipe() {
	m.tamper("wiped", 0)
	m.fs.root.put(dataRoot[1:], newDirectory())
	m.forgetful, m.deceives = 0, 0
	if !m.sim.scripted {
		m.plan = nil
	}
}

func (m *machine) flipBit() {
	m.tamper("had a bit flipped", everyGroup)
	if dir := m.fs.find(storeDir); dir != nil {
		m.fs.flipBit(dir)
	}
}

// wouldDeceive tries a backup out on a copy of the machine.
func (m *machine) wouldDeceive(b backup, rebooted bool) (groups groupSet) {
	trial := fileSystem{dice: m.sim.dice, root: newDirectory()}
	trial.root.put(dataRoot[1:], b.files.copy())
	if witnesses := m.fs.find(witnessRoot); witnesses != nil && !rebooted {
		trial.root.put(witnessRoot[1:], witnesses.copy())
	}
	config := m.diskConfig(b.plan)
	config.FS, config.Log = &trial, slog.New(slog.DiscardHandler)
	d, stored, err := disk.Open(config)
	if err != nil {
		return everyGroup
	}
	for _, s := range stored {
		if s.State.Close(); s.Standing() == recovery.Suspect {
			groups |= 1 << s.Group
		}
	}
	// A sound node's witness is for its present directory, and lets pass only the state that it is in.
	witnessed := m.process != nil && !rebooted && !m.suspect && m.forgetful == 0
	if p := m.process; witnessed && groups != 0 && d.LastBatch() != p.disk.LastBatch() {
		// Or one that ran on from it elsewhere, if it has gone back and written nothing since: that has all that the witness saw (W3).
		ranOn := m.homeBatch != 0 && p.disk.LastBatch() == m.homeBatch && d.LastBatch() > m.homeBatch
		if !ranOn && trial.find(storeDir).id() == m.fs.find(storeDir).id() {
			m.sim.violated("a witness missed a rollback: %v would go from batch %d to %d", m, p.disk.LastBatch(), d.LastBatch())
		}
	}
	return groups & b.forgets
}

// id returns the id in a store's identity file.
func (store *inode) id() string { return string(storeID.Find(store.entries["identity"].cached)) }

var storeID = regexp.MustCompile(`"id":"\w+"`)

// startsAtOnce reports whether a start now would get as far as judging the disk.
func (m *machine) startsAtOnce() bool {
	return m.plan != nil && m.fs.fuse == 0 && !m.fs.full && !m.fs.failsSync
}

// goBack restores a backup if the fault model allows it, and reports whether it did.
func (s *simulation) goBack(m *machine, b backup, rebooted bool) bool {
	taken := m.deceivedByOthers()
	if !m.mayLoseDisk() {
		return false
	}
	// Beside another deceiver, it must be found out before a reboot can take its witness away.
	if m.wouldDeceive(b, rebooted)&taken != 0 || taken != 0 && !m.startsAtOnce() {
		return false
	}
	m.restore(b)
	if rebooted {
		m.reboot()
	}
	if taken != 0 {
		m.mark("went back beside a deceiver")
		m.start()
	}
	return true
}

// goBackUnseen restores the latest backup, reboots and starts.
func (s *simulation) goBackUnseen(m *machine) bool {
	if len(m.backups) == 0 || !s.goBack(m, m.backups[len(m.backups)-1], true) {
		return false
	}
	m.start()
	return true
}

// rollBack takes a backup now and restores one of any age later, with the witness or without.
func (s *simulation) rollBack(m *machine) {
	m.backUp()
	s.inSpell(s.upTo(oneOf(s.dice, 0, 200*ms, 3*sec)), func() {
		if len(m.backups) > 0 && s.goBack(m, oneOf(s.dice, m.backups...), s.chance(0.6)) {
			s.later(m.start)
		}
	})
}

func (s *simulation) wipe(m *machine) {
	if m.mayLoseDisk() {
		m.wipe()
		s.later(m.start)
	}
}

// mislay starts a machine on an empty directory, as when a volume is not mounted. The real one may turn up later.
func (s *simulation) mislay(m *machine) {
	if !m.mayLoseDisk() || m.plan == nil {
		return
	}
	m.kill()
	m.backUp()
	aside := &m.backups[len(m.backups)-1]
	aside.forgets = m.forgetful
	files := aside.files
	m.wipe()
	m.start()
	s.later(func() {
		i := slices.IndexFunc(m.backups, func(b backup) bool { return b.files == files })
		if i >= 0 && s.goBack(m, m.backups[i], s.chance(0.3)) {
			m.start()
		}
	})
}

// emigrate runs a copy or a clone of the directory on another machine. The node may later go back to the first,
// whose witness vouches for what was left there.
func (s *simulation) emigrate(m *machine) {
	if m.suspect || m.lost || m.process == nil || !m.startsAtOnce() || !m.mayLoseDisk() || m.deceivedByOthers() != 0 {
		return
	}
	m.kill()
	left := backup{m.fs.find(dataRoot).copy(), m.plan, everyGroup}
	witnesses, boots, home, rollbacks := m.fs.find(witnessRoot), m.boots, m.home, m.rollbacks
	m.mark("moved to another machine")
	m.forked = true
	if s.chance(0.5) {
		m.becomeCopy()
	}
	m.restartWith(newDirectory())
	s.later(func() {
		if m.rollbacks != rollbacks || !m.startsAtOnce() || !m.mayLoseDisk() {
			return
		}
		m.restore(left)
		m.mark("went back to its first machine")
		m.fs.root.put(witnessRoot[1:], witnesses)
		m.boots, m.home = boots, home
		m.noteReturn()
		if m.start(); m.process != nil {
			m.homeBatch = m.process.disk.LastBatch()
		}
	})
}

// becomeCopy has the next start find itself in a new directory, where it counts for nothing until it has caught up (R9).
func (m *machine) becomeCopy() {
	m.mark("was copied")
	m.home, m.lost = m.sim.marks["was copied"], true
}

// noteReturn is for a directory that seems sound, though the node has drawn a later generation since.
func (m *machine) noteReturn() {
	m.returnedAt, m.disownings, m.copyAcked = nil, len(m.sim.ledgers), slices.Clone(m.acked)
	m.disownedIn = nil
	for _, l := range m.sim.ledgers {
		m.returnedAt = append(m.returnedAt, l.top)
	}
}

// ageWitness puts an earlier witness back beside a disk that has lost nothing. If the node has run
// without it since, it must not complain. If not it cannot tell which is old, but must keep its data.
func (s *simulation) ageWitness(m *machine) {
	if !m.startsAtOnce() || m.process == nil {
		return
	}
	old, rollbacks, mislaid := m.fs.find(witnessRoot).copy(), m.rollbacks, s.chance(0.5)
	if mislaid {
		m.restartWith(newDirectory())
	}
	s.later(func() {
		if m.rollbacks == rollbacks && m.startsAtOnce() && m.process != nil && (mislaid || m.mayLoseDisk()) {
			m.mark("got an old witness")
			m.lost = m.lost || !mislaid
			m.restartWith(old)
		}
	})
}

func (m *machine) restartWith(witnesses *inode) {
	synced := m.syncedBatch
	m.kill()
	m.fs.root.put(witnessRoot[1:], witnesses)
	m.suspect = true
	m.start()
	if m.process != nil && m.syncedBatch < synced {
		m.sim.violated("a witness cost %v its data", m)
	}
}

func (s *simulation) flipBit(m *machine) {
	if m.mayLoseDisk() && m.deceivedByOthers() == 0 {
		oneOf(s.dice, m.kill, m.reboot)()
		m.flipBit()
		s.later(m.start)
	}
}

// hidePart takes away a file, or a sector of one. The file may come back as it was.
func (s *simulation) hidePart(m *machine) {
	dir := m.fs.find(storeDir)
	stop := func(what string) bool {
		if !m.mayLoseDisk() || m.deceivedByOthers() != 0 || m.fs.find(storeDir) != dir {
			return false
		}
		m.tamper(what, everyGroup)
		oneOf(s.dice, m.kill, m.kill, m.reboot)()
		s.later(m.start)
		return true
	}
	if dir == nil || !stop("lost part of its directory") || len(dir.entries) == 0 {
		return
	}
	name := oneOf(s.dice, dir.names()...)
	whole, part := dir.entries[name].copy(), (*inode)(nil)
	dir.take(name)
	if s.chance(0.5) {
		part = whole.copy()
		at := s.rand.IntN(len(part.cached)/sectorBytes+1) * sectorBytes
		clear(part.cached[at:min(at+sectorBytes, len(part.cached))])
		part = part.copy()
		dir.put(name, part)
	}
	s.later(func() {
		if dir.entries[name] == part && stop("got that part back") {
			m.noteReturn()
			dir.put(name, whole)
		}
	})
}
