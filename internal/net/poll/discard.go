package poll

import (
	"sync"

	"golang.org/x/sys/unix"
)

// closesMax is how many sockets a loop closes by itself in one turn. Each takes the kernel as long as two requests.
const closesMax = 8

// A closer keeps a crowd that hangs up together from stalling a loop.
type closer struct {
	closes    int   // in this turn
	discarded []int // These descriptors are still in the set.
	closing   sync.WaitGroup
}

// Discard stops watching a socket, and closes it. If the turn has closed many, another goroutine does that soon.
func (p *Poller) Discard(s *Socket) {
	s.Recall()
	if p.closes++; p.closes <= closesMax || s.watched&Once == 0 {
		_ = p.Watch(s, Unwatched) // Closing it has the same effect.
		s.Release()
		return
	}
	p.discarded, p.sockets[s.fd] = append(p.discarded, s.fd), nil
	s.watched, s.unsent = Unwatched, nil
	p.set.forget()
}

func (p *Poller) closeDiscarded() {
	fds := p.discarded
	if p.closes, p.discarded = 0, nil; len(fds) > 0 {
		p.closing.Go(func() {
			for _, fd := range fds {
				p.set.remove(fd)
				unix.Close(fd)
			}
		})
	}
}
