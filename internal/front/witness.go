package front

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/patience"
)

// This file announces a plain address's writes to its node's witnesses, and makes it one for other nodes. The rule is package patience's.

// ownWitness stands for this node among those whose warnings it hears.
const ownWitness = -1

// newAnnouncer returns nil but for a node's plain address.
func (s *Server) newAnnouncer() *patience.Announcer {
	if !s.isPlain() || s.config.Plain.Announce == nil {
		return nil
	}
	return patience.NewAnnouncer(rand.Uint64())
}

// announce must come before the loop passes on the requests that it has taken.
func (l *loop) announce(isTick bool) {
	if l.announcer == nil {
		return
	}
	if frame := l.announcer.Frame(l.now, isTick); frame != nil {
		l.server.config.Plain.Announce(frame)
	}
}

// sharedWitness has a lock of its own, so that a frame never holds up a write.
type sharedWitness struct {
	mu sync.Mutex
	patience.Witness
}

// warnAsWitness warns this node, and returns the same warnings for the others.
func (l *loop) warnAsWitness() []patience.Warning {
	plain := l.server.config.Plain
	plain.witness.mu.Lock()
	due := plain.witness.Warn(l.now)
	plain.witness.mu.Unlock()
	l.server.HearWarnings(ownWitness, due)
	return due
}

// Witness takes a frame that another node's plain address has announced. Any goroutine may call it, and the three that follow.
func (s *Server) Witness(node int, frame []byte) error {
	w := &s.config.Plain.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Take(time.Since(s.started), node, frame)
}

// Testify returns what a node that has ended had left in doubt, for the HearTestimony of every node.
func (s *Server) Testify(node int) [][]byte {
	w := &s.config.Plain.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Testify(node)
}

// HearDeath holds all writes until a dead node's witnesses have had time to testify.
func (s *Server) HearDeath() {
	marks := &s.config.Plain.marks
	defer marks.Unlock()
	marks.Lock().HearDeath(time.Since(s.started))
}

// HearTestimony takes what some node's Testify has returned.
func (s *Server) HearTestimony(testimony []byte) error {
	marks := &s.config.Plain.marks
	defer marks.Unlock()
	return marks.Lock().HearTestimony(time.Since(s.started), testimony)
}

// lookForDeaths is for each write. It asks once in a turn, after the poll that has found the turn's input.
func (l *loop) lookForDeaths() {
	if sees := l.server.config.Plain.SeesDeath; sees != nil && l.soughtDeathsIn != l.turnBegan {
		if l.soughtDeathsIn = l.turnBegan; sees() {
			l.server.HearDeath()
		}
	}
}
