package cluster

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/tally"
)

// This file carries the questions of a node's plain address to its rivals, and their words back. See spec/tallies.md.
// One frame is on its way to a node at a time, and the questions that gather meanwhile are the next.

const (
	questionsMax      = 1 << 14 // in one frame, and waiting for the next
	questionsBytesMax = 64 << 20
)

type vouching struct {
	vouch  func(context.Context, []tally.Report) []tally.Word // It is nil if the node has no plain address.
	rivals sync.Map                                           // It maps a placement.NodeID to the chan *question of its goroutine.
}

type question struct {
	about   []byte
	process uint64
	word    chan tally.Word
}

// AcceptQuestions must be called before Serve.
func (m *Member) AcceptQuestions(vouch func(context.Context, []tally.Report) []tally.Word) {
	m.vouching.vouch = vouch
}

// AskRivals asks them all at once, and returns by the deadline.
func (m *Member) AskRivals(about []tally.Report, deadline time.Time) (words []tally.Word) {
	late := time.NewTimer(time.Until(deadline))
	defer late.Stop()
	questions := make([]question, len(about))
	for i, report := range about {
		questions[i] = question{report.Append(nil), report.Of.Process, make(chan tally.Word, 1)}
		m.pose(placement.NodeID(report.Of.Node), &questions[i])
	}
	for _, q := range questions {
		word := tally.NotYet
		select {
		case word = <-q.word:
		case <-late.C:
			if late.Reset(0); len(q.word) > 0 {
				word = <-q.word
			}
		}
		words = append(words, word)
	}
	return words
}

func (m *Member) pose(to placement.NodeID, q *question) {
	if v := m.View(); to == v.Self || v.Peer(to).Peer == "" { // An address asks its own node only about an earlier process.
		q.word <- tally.Never
		return
	}
	asked, isKnown := m.vouching.rivals.Load(to)
	if !isKnown {
		if asked, isKnown = m.vouching.rivals.LoadOrStore(to, make(chan *question, questionsMax)); !isKnown {
			go m.keepAsking(to, asked.(chan *question))
		}
	}
	select {
	case asked.(chan *question) <- q:
	default:
		q.word <- tally.NotYet
	}
}

// keepAsking returns once the member has stopped.
func (m *Member) keepAsking(to placement.NodeID, asked chan *question) {
	r := rival{member: m, id: to}
	defer r.line.HangUp()
	for {
		var all []*question
		select {
		case <-m.streams.open.Done():
			return
		case q := <-asked:
			all = append(all, q)
		}
		for more := true; more && len(all) < questionsMax; {
			select {
			case q := <-asked:
				all = append(all, q)
			default:
				more = false
			}
		}
		words, err := r.ask(all)
		if r.silent = 0; err != nil {
			r.silent = all[len(all)-1].process
		}
		for i, q := range all {
			switch {
			case err == nil && len(words) == len(all):
				q.word <- words[i]
			case errors.Is(err, syscall.ECONNREFUSED), errors.Is(err, errDown):
				q.word <- tally.Never
			default:
				q.word <- tally.NotYet
			}
		}
	}
}

// A rival is the way to one other node.
type rival struct {
	member *Member
	id     placement.NodeID
	line   gossip.Line

	silent uint64 // The last question was about this process, and got no answer. A node that has restarted has another, and may serve before gossip has it up.
}

// errDown spares each refusal the wait for a node that is frozen.
var errDown = errors.New("the node is silent, and is taken to be down")

func (r *rival) ask(all []*question) (words []tally.Word, err error) {
	m := r.member
	if !slices.ContainsFunc(all, func(q *question) bool { return q.process != r.silent }) && m.View().Peer(r.id).Down {
		return nil, errDown
	}
	ctx, cancel := context.WithTimeout(m.streams.open, tally.WordWithin)
	defer cancel()
	var frame [][]byte
	for _, q := range all {
		frame = append(frame, q.about)
	}
	for range 2 { // A line that was kept may lead to an earlier process.
		if err = r.line.Ask(ctx, m.dialer(r.id, forRivals), frame, &words, questionsBytesMax); err == nil {
			break
		}
	}
	return words, err
}

func (m *Member) serveRival(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	for ok := conn.SetDeadline(time.Time{}) == nil; ok; {
		var frame [][]byte
		if gossip.ReadFrame(conn, &frame, questionsBytesMax) != nil {
			return
		}
		questions := make([]tally.Report, len(frame))
		for i, about := range frame {
			if questions[i], ok = tally.Decode(about); !ok {
				return
			}
		}
		ok = gossip.WriteFrame(conn, m.vouching.vouch(ctx, questions)) == nil
	}
}
