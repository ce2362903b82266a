package forward

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file sends the tallies of a node's plain address, and settles what becomes of a batch that is put off. The rule is package tally's.

const (
	// reportWithin outlasts an election. A report that is lost costs a question, or one needless error if this node dies.
	reportWithin = 10 * time.Second
	// lastReportsTime is how long an address that is stopping waits for them.
	lastReportsTime = 500 * time.Millisecond
	// reportedMax bounds the writes in one report.
	reportedMax = 4096
)

// tallied is what a stream keeps for its batch.
type tallied struct {
	entries    []*tally.Entry
	isFollowed bool           // Input had come behind the first of them when the batch left.
	report     *tally.Report  // It is nil if the batch has none.
	inquiry    *tally.Inquiry // It is set from when the batch is put off until the loop has seen the outcome.
	sparesRest bool           // Only the batch's first write is refused, since that would have changed nothing.
	wasSpared  bool           // The batch is such a rest. It is refused whole, or a pipeline of SADDs would take an inquiry for each.
}

// tally is for a batch that has been chosen, and is yet to be encoded.
func (st *stream) tally() {
	st.entries, st.report = st.entries[:0], st.sent[0].Tallies // Those are of a node whose batch has come round.
	t := st.server.tallying
	if t == nil || t.Node() == 0 {
		return
	}
	for _, req := range st.sent {
		if e := senderOf(req.Request).Entry(); e != nil {
			st.entries = append(st.entries, e)
		}
	}
	if len(st.entries) > 0 {
		st.report, st.isFollowed = new(t.Book.Report(t.Node(), st.entries)), st.firstWrite().IsFollowed()
		st.report.SeenAt = st.firstWrite().SeenAt().UnixMilli()
	}
}

// firstWrite is for a batch that has entries.
func (st *stream) firstWrite() front.Sender {
	return senderOf(st.sent[slices.IndexFunc(st.sent, func(req queued) bool { return senderOf(req.Request).Entry() != nil })].Request)
}

// inquires reports whether the batch has been put off. If so, the loop gets the stream back once its rivals have had their say.
func (st *stream) inquires() bool {
	first := st.batch.Reply.First
	if len(st.entries) == 0 || st.call.Outcome != dispatch.Done || first().Kind != reply.Error {
		return false
	}
	rivals, isPutOff := st.report.HearPutOff(first().Bytes)
	if !isPutOff {
		return false
	}
	st.inquiry = tally.NewInquiry(rivals, time.Until(st.call.Deadline), st.batch.OutTrouble, st.isFollowed)
	if len(rivals) == 0 {
		return false
	}
	go func() {
		for began := time.Now(); st.inquiry.Hear(st.askRivals(began)); {
			time.Sleep(tally.AskEvery)
		}
		st.server.giveBack(st)
	}()
	return true
}

// askRivals asks them all at once. It also returns how long the inquiry has lasted.
func (st *stream) askRivals(began time.Time) (time.Duration, []tally.Word) {
	t := st.server.tallying
	own, words := t.Book.Address(t.Node()), make([]tally.Word, len(st.inquiry.Rivals))
	var questions []tally.Report
	for _, rival := range st.inquiry.Rivals {
		if rival.Address != own {
			questions = append(questions, rival.About(st.entries))
		}
	}
	answers := t.Ask(questions, began.Add(st.inquiry.Within()))
	for i, rival := range st.inquiry.Rivals {
		if rival.Address == own {
			words[i] = t.Book.Answer(rival.About(st.entries))
		} else {
			words[i], answers = answers[0], answers[1:]
		}
	}
	return time.Since(began), words
}

// resumes is for the loop, once an inquiry has ended. It sends the batch again, or else reports false, and the batch must be refused.
func (st *stream) resumes() bool {
	q, sender := st.inquiry, senderOf(st.sent[0].Request)
	who, _ := sender.Identity()
	switch st.inquiry = nil; {
	case sender.IsAbandoned(time.Now()): // This may be the original, whose copy has run.
		return false
	case !q.Clears(st.firstWrite().IsFollowed()):
		if st.sparesRest = st.report.WasIdle && !st.wasSpared; st.sparesRest { // The set is as if it had run, so the rest goes again, and is judged by itself.
			st.entries = st.entries[:1]
		}
		st.server.send(who, reportCall(command.SpendTallies, st.report.Spending(st.entries), tally.AppendRivals(nil, q.Rivals)))
		return false
	}
	st.batch.DropReply()
	st.guard.arrivals = 0
	st.batch.Commands = st.appendCommands(st.batch.Commands[:0], st.hasScripts && st.batch.WithSources == nil)
	st.server.send(who, &st.call)
	return true
}

// reportCall takes a report that is not empty. To use writes up twice would let a copy run, so that has a token.
func reportCall(name string, r tally.Report, more ...[]byte) *dispatch.Call {
	b := command.New(name, append([][]byte{r.Append(nil)}, more...)...)
	return &dispatch.Call{
		Batch:  &resp.Batch{Slot: r.Tallies[0].Slot, Commands: b.Encoded(), Writes: name == command.SpendTallies},
		Caller: 1, Deadline: time.Now().Add(reportWithin), Finished: func(*dispatch.Call) {},
	}
}

// keepSettling tells the groups of the writes that have been settled, until ctx ends. It then tells them of the last.
func (s *Server) keepSettling(ctx context.Context) {
	for pause.For(ctx, tally.ReportEvery) {
		s.reportSettled(s.Now(), new(sync.WaitGroup))
	}
	var sending sync.WaitGroup
	s.reportSettled(s.Now()+time.Second, &sending) // That leaves out only those that have been given up.
	sent := make(chan struct{})
	go func() { sending.Wait(); close(sent) }()
	select {
	case <-sent:
	case <-time.After(lastReportsTime):
	}
}

func (s *Server) reportSettled(now time.Duration, sending *sync.WaitGroup) {
	type destination struct {
		who   front.Credentials
		slots placement.SlotRange
	}
	send := func(to destination, entries []*tally.Entry) {
		call := reportCall(command.SettleTallies, s.tallying.Book.Report(s.tallying.Node(), entries))
		sending.Add(1)
		call.Finished = func(*dispatch.Call) { sending.Done() }
		s.logins.start(to.who, call)
	}
	all, changed := map[destination][]*tally.Entry{}, s.tallying.Book.Settle(now)
	if s.tallying.Node() == 0 { // They were opened before the node knew its cluster.
		return
	}
	for _, e := range changed {
		who := *e.Login.(*front.Credentials)
		to := destination{who, reach{s.logins, who}.RangeOf(placement.Home(e.Slot()))}
		if all[to] = append(all[to], e); len(all[to]) == reportedMax {
			send(to, all[to])
			delete(all, to)
		}
	}
	for to, entries := range all {
		send(to, entries)
	}
}
