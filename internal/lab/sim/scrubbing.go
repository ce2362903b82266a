package sim

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// Hash reads the state late, so that any change to it meanwhile shows.
func (p *process) Hash(hashing *group.Hashing) {
	handOn := p.sim.leaks.hold(hashing.Abandon)
	p.unpaused(p.sim.upTo(oneOf(p.sim.dice, 10*ms, 10*ms, 400*ms)), func() {
		hash := xxhash.New()
		_, _ = hashing.State.WriteTo(hash) // A hash never fails.
		p.input(func() { handOn(); p.engine.Hashed(hashing, hash.Sum64()) })
	})
}

// startScrubbing has replicas compared several times a second, and files rot under running nodes.
func (s *simulation) startScrubbing() {
	s.every(100*ms, func() {
		if s.plan.Settings.ScrubEvery == 0 {
			s.edit(func(next *placement.Map) { next.Settings.ScrubEvery = 300 * ms })
		}
		s.auditVerdicts()
		if p := oneOf(s.dice, s.machines...).process; p != nil && s.chance(0.3) {
			p.input(p.scrub)
		}
	})
}

// auditVerdicts requires that nobody raises an alarm, since auditTurn shows that the states are the same.
func (s *simulation) auditVerdicts() {
	for _, m := range s.machines {
		for g := range s.plan.Groups {
			if r := m.replica(g); r != nil {
				compared := r.Status().Compared
				if s.marks["replica "+string(compared.Verdict)]++; compared.Verdict.Differs() {
					s.violated("a false alarm: %v takes its state of group %d to be %+v", m, g, compared)
				}
			}
		}
	}
}

func isDamaged(f disk.File) bool { return errors.Is(f.Reread(wal.AtOnce), wire.ErrDamaged) }

// scrub finds a sound disk sound. It then damages one of its files, which the node must replace.
func (p *process) scrub() {
	if p.rollbacks > 0 || p.undoRot != nil {
		return
	}
	files := p.disk.Files(p.engine, p.engine.Status().Groups)
	if i := slices.IndexFunc(files, isDamaged); i >= 0 {
		p.sim.violated("a false alarm: %v takes %s for damaged: %v", p, files[i].Path, files[i].Reread(wal.AtOnce))
	}
	p.rot(oneOf(p.sim.dice, files...))
}

// rot is undone if the process ends before it has replaced the file. So the disk never counts as harmed, and every later start must find it whole.
func (p *process) rot(f disk.File) {
	n := p.fs.find(f.Path)
	if !bytes.Equal(n.cached, n.stored) {
		return
	}
	sound := slices.Clone(n.stored)
	p.fs.flipBit(&inode{entries: map[string]*inode{"": n}})
	rotten := slices.Clone(n.stored)
	p.undoRot = func() {
		if bytes.Equal(n.stored, rotten) && bytes.Equal(n.cached, rotten) {
			n.stored, n.cached = sound, slices.Clone(sound)
		}
	}
	if isDamaged(f) {
		p.replace(f)
	} else { // It must have hit padding, or else a start will complain.
		p.undoRot = nil
	}
}

func (p *process) replace(f disk.File) {
	again := func(error) { p.unpaused(100*ms, func() { p.input(func() { p.replace(f) }) }) }
	switch {
	case !isDamaged(f) || f.Rewrite == nil && !f.Replace():
		p.undoRot = nil
		p.mark("replaced a damaged " + path.Base(strings.ReplaceAll(f.Path, ".", "/")))
	case f.Rewrite != nil:
		p.onDisk(p.sim.about(2*p.syncTime), "rewriting a file", f.Rewrite, again)
	default:
		again(nil)
	}
}

// endProcess is for a kill, or a loss of power.
func (m *machine) endProcess() {
	if p := m.process; p != nil && p.undoRot != nil {
		p.undoRot()
	}
	m.process = nil
}
