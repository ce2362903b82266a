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

// Witness takes a frame that another node's plain address has announced. Any goroutine may call it.
func (s *Server) Witness(frame []byte) error {
	w := &s.config.Plain.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.Take(time.Since(s.started), frame)
}
