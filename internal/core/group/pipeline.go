package group

import "github.com/harrowgate/tappet/internal/core/placement"

// A Pipeline is a connection's side of its streams. It is only for the thread that serves the connection.
type Pipeline struct {
	Streams *Streams

	added, replied place
	seen           place     // What had been replied to at the last Lift.
	barredAt       place     // The latest request that is known to have barred its stream.
	wantedAt       place     // The latest that was turned away, and not to the node that now leads.
	allBarredAt    place     // The latest that has barred every stream. See AddSpanning.
	told           []*stream // Those whose bars the client has been shown since the last Lift.

	mark placement.Mark // The highest of its replies. Each request carries that, so no cut has a write without those that were answered before it.
}

// Add gives a request the next place in its stream. It changes the request's Group if earlier ones are still at another.
func (p *Pipeline) Add(req *Request) {
	p.added++
	req.Mark = max(req.Mark, p.mark)
	stream := p.Streams.of(req)
	req.order = order{}
	req.pipeline, req.stream, req.store, req.place, req.seen = p, stream, stream.store, p.added, p.seen
	s := &req.stream.sender
	if s.unanswered == 0 {
		s.group = req.Group
	}
	req.Group, req.barred = s.group, max(s.barredAt, p.allBarredAt) > p.seen
	s.unanswered++
	s.unreplied++
}

// AddSpanning is Add for a request that spans slots, and so counts as part of every stream. Any bar turns it
// away, and if it is turned away, so is all that follows. The pipeline may have no other request on its slots unanswered meanwhile.
func (p *Pipeline) AddSpanning(req *Request) {
	p.allBarredAt = p.barredAt
	p.Add(req)
	req.inAll = true
}

// TurnAway is Answer for a request that its own connection keeps from the store. It leaves the store's half of the stream alone.
func (req *Request) TurnAway(outcome Outcome) {
	req.Outcome, req.bars = outcome, true
	req.Deliver()
}

func (p *Pipeline) answered(req *Request) {
	s := &req.stream.sender
	s.unanswered--
	p.mark = max(p.mark, req.Mark)
	if req.Outcome != Moved && req.turnedAway() || req.MovedTo != 0 {
		p.wantedAt = max(p.wantedAt, req.place)
	}
	if req.bars {
		p.barredAt, s.barredAt = max(p.barredAt, req.place), max(s.barredAt, req.place)
		if req.inAll {
			p.allBarredAt = req.place
		}
	}
}

// Refusal returns the error to send for a request, given its own. It is called in the order of replies, before Replied.
// Only errors that say "not applied, send it again" stand in for one another.
func (req *Request) Refusal(own string) string {
	if req.stream == nil || !req.turnedAway() {
		return own
	}
	s := &req.stream.sender
	if req.seen >= s.refusedAt {
		s.refusal, s.refusedAt = own, req.place
	}
	if s.refusal != own {
		req.pipeline.wantedAt = max(req.pipeline.wantedAt, req.place)
	}
	return s.refusal
}

// Replied notes that the reply to a request is on its way, like those of all before it, or that the connection has closed.
func (p *Pipeline) Replied(req *Request) {
	if req.pipeline != p {
		return
	}
	p.replied = max(p.replied, req.place)
	s := &req.stream.sender
	if req.bars || s.refusedAt == req.place {
		if s.toldAt <= p.seen {
			p.told = append(p.told, req.stream)
		}
		s.toldAt = req.place
	}
	s.unreplied--
	p.closeIfDone(req.stream)
}

// Lift lets requests that are added from now on pass the errors that have been sent. It is for when the
// client may have seen those, and all that it is known to have sent before has been added.
func (p *Pipeline) Lift() {
	p.seen = p.replied
	for _, s := range p.told {
		p.closeIfDone(s)
	}
	p.told = nil
}

func (p *Pipeline) closeIfDone(s *stream) {
	if s.sender.unreplied == 0 && s.sender.toldAt <= p.seen {
		p.Streams.close(s)
	}
}

// Barred reports whether any bar stands.
func (p *Pipeline) Barred() bool { return p.barredAt > p.seen }

// NeedsLift reports whether the client is likely to come back to a stream whose bar stands.
func (p *Pipeline) NeedsLift() bool { return p.wantedAt > p.seen }

// Told reports whether Lift has something to do.
func (p *Pipeline) Told() bool { return len(p.told) > 0 }

// ShutsOut reports whether a request was turned away in a stream that is waiting for Lift.
func (p *Pipeline) ShutsOut(req *Request) bool {
	return req.stream != nil && req.stream.sender.toldAt > p.seen && req.turnedAway()
}

// HeldBytes is about how much memory the streams take that stay open only for their bars.
func (p *Pipeline) HeldBytes() int {
	const streamBytes = 192 // This includes a refusal, and an entry in Streams.
	return len(p.told) * streamBytes
}
