package group

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/prefetch"
)

// A request and its buffers take a dozen cache lines, and to move those to another core and back costs more than to run it.
// So a simple request stays with its sender. The store's thread gets its gist in a parcel, runs a stand-in of its own,
// and returns the gist of the answer in another. Any other request travels in the same parcels, as a pointer.

// A RequestParcel carries requests to the store's thread. The zero value is empty.
type RequestParcel struct {
	gists []requestGist
	data  []byte
}

type requestGist struct {
	original      *Request
	batch         command.Packed
	session       uint64
	store         *storeHalf
	place, seen   place
	group         placement.GroupID
	barred, resp3 bool
}

// Pack adds requests, which are then the store's until an AnswerParcel delivers them.
func (p *RequestParcel) Pack(requests []*Request) {
	for _, req := range requests {
		var batch command.Packed
		batch, p.data = req.Batch.Pack(p.data)
		p.gists = append(p.gists, requestGist{req, batch, req.Session, req.store, req.place, req.seen, req.Group, req.barred, req.Reply.RESP3})
	}
}

// Unpack empties the parcel, and appends what the store is to run for each of its requests.
func (p *RequestParcel) Unpack(requests []*Request, spare *StandIns) []*Request {
	data := p.data
	for i := range p.gists {
		gist := &p.gists[i]
		req := gist.original
		if !gist.batch.IsZero() {
			req = spare.get()
			req.original, req.Group, req.Session = gist.original, gist.group, gist.session
			req.store, req.place, req.seen, req.barred = gist.store, gist.place, gist.seen, gist.barred
			req.Reply.RESP3, req.Reply.Budget = gist.resp3, (*originalBudget)(gist.original)
			data = req.Batch.Unpack(&gist.batch, data)
		}
		requests = append(requests, req)
	}
	p.gists, p.data = p.gists[:0], p.data[:0]
	return requests
}

// An originalBudget looks at the original only when a reply turns out to be large.
type originalBudget Request

func (o *originalBudget) Spend(bytes int) bool {
	return o.Reply.Budget == nil || o.Reply.Budget.Spend(bytes)
}

// An AnswerParcel carries answers back to the sender's thread. The zero value is empty.
type AnswerParcel struct {
	gists []answerGist
	data  []byte
}

type answerGist struct {
	original *Request
	took     time.Duration
	reply    reply.Packed // If this is zero, the original has its answer already.
}

// Pack adds requests that have ended, and frees those that were stand-ins.
func (p *AnswerParcel) Pack(ended []*Request, spare *StandIns) {
	for _, req := range ended {
		if req.original == nil {
			p.gists = append(p.gists, answerGist{original: req})
			continue
		}
		gist := answerGist{original: req.original, took: req.Took}
		if req.Outcome == Done && req.Reply.Err == command.OK && req.Reply.Frozen == nil && !req.bars {
			gist.reply, p.data = req.Reply.Pack(p.data)
		}
		if gist.reply.IsZero() {
			req.answerOriginal()
		}
		p.gists = append(p.gists, gist)
		spare.put(req)
	}
}

// answerOriginal gives the original the stand-in's whole answer, buffers and all.
func (req *Request) answerOriginal() {
	o := req.original
	req.Reply.Budget = o.Reply.Budget
	o.Outcome, o.Leader, o.Reply, o.Took, o.bars = req.Outcome, req.Leader, req.Reply, req.Took, req.bars
	req.Reply = command.Reply{}
}

// warmAhead is by how many requests the processor is asked for their memory ahead of its use.
const warmAhead = 4

// Deliver empties the parcel, and delivers its requests in order.
func (p *AnswerParcel) Deliver() {
	data, last := p.data, len(p.gists)-1
	for i, gist := range p.gists {
		prefetch.Value(p.gists[min(i+2*warmAhead, last)].original)
		p.gists[min(i+warmAhead, last)].original.warmParts()
		req := gist.original
		if !gist.reply.IsZero() {
			req.Outcome, req.Took = Done, gist.took
			data = req.Reply.Unpack(gist.reply, data)
		}
		req.Deliver()
	}
	p.gists, p.data = p.gists[:0], p.data[:0]
}

func (req *Request) warmParts() {
	req.Reply.Warm()
	prefetch.Value(req.stream)
}

// StandIns are the spare requests of a store's thread. The zero value is ready.
type StandIns struct{ spare []*Request }

const (
	spareStandInsMax   = 8 << 10
	spareReplyBytesMax = 512
)

// get returns a request that has nothing but buffers.
func (s *StandIns) get() *Request {
	last := len(s.spare) - 1
	if last < 0 {
		return new(Request)
	}
	prefetch.Value(s.spare[max(0, last-warmAhead)])
	req := s.spare[last]
	s.spare[last], s.spare = nil, s.spare[:last]
	*req = Request{Batch: req.Batch, Reply: req.Reply}
	return req
}

func (s *StandIns) put(req *Request) {
	if len(s.spare) < spareStandInsMax && req.Reply.HeldBytes() <= spareReplyBytesMax {
		req.Reply.Reset()
		req.original, req.Reply.Budget = nil, nil
		s.spare = append(s.spare, req)
	}
}
