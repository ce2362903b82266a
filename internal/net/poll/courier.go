package poll

import "sync"

// A write that wakes its reader costs several times the rest of a small request. So a loop that has
// many sockets to write to leaves the system calls to a courier: a goroutine that lasts for one round of them.
// The bytes count as unsent until it is back, and nothing else is sent on those sockets meanwhile.
type couriers struct {
	deferred []parcel
	away     sync.WaitGroup

	mu   sync.Mutex
	back []parcel
}

type parcel struct {
	socket *Socket
	bytes  []byte
	sent   int
}

// Defer leaves what is written to the socket, until Dispatch, to a courier. Once that
// is back the socket is reported as Writable, whether or not anything is left to Drain.
func (p *Poller) Defer(s *Socket) {
	if !s.deferred && len(s.unsent) == 0 {
		s.deferred, p.deferred = true, append(p.deferred, parcel{socket: s})
	}
}

// Dispatch sends a courier off, if there is work for one.
func (p *Poller) Dispatch() {
	round := p.deferred
	if len(round) == 0 {
		return
	}
	p.deferred = make([]parcel, 0, len(round))
	for i := range round {
		round[i].bytes = round[i].socket.unsent
	}
	p.away.Go(func() {
		for i := range round {
			round[i].sent, _ = round[i].socket.send(round[i].bytes) // Drain will meet the error again
		}
		p.mu.Lock()
		p.back = append(p.back, round...)
		p.mu.Unlock()
		p.Wake()
	})
}

// returned takes the sockets back from the couriers that have finished, and passes on those that are still open.
func (p *Poller) returned(open func(*Socket)) {
	p.mu.Lock()
	back := p.back
	p.back = nil
	p.mu.Unlock()
	for _, parcel := range back {
		s := parcel.socket
		if s.deferred = false; s.released {
			s.Release()
		} else {
			s.advance(parcel.sent)
			open(s)
		}
	}
}
