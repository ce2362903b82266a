package group

import (
	"cmp"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A leader sees to it that the messages which its group has committed reach the slots of their channels. Whoever has the reply
// normally relays them, so the leader only asks after them, in rounds. It sends those itself that stay missing.
// See journal/bugs/955-messages-of-an-unanswered-request.md.

const (
	inquireEvery = 250 * time.Millisecond
	// missesMax is how often a dispatch is found missing before it is sent. Those are 3 s in which its
	// group could be reached, so a forwarder that has failed to relay it has had time to say so.
	missesMax = 12
	// One with no text can only close subscribers, so it waits for as long as a relay could still be let in.
	textlessMissesMax = int(kv.RetryWindowMillis * time.Millisecond / inquireEvery)

	inquiryBytesMax = 32 << 10 // One more dispatch may pass it.
	// The text of a batch's messages is kept up to the first of these, and that of all the group's up to the second.
	// Beyond the third, it is kept only while the nodes have many times that much room.
	batchTextBytesMax, textBytesMax, textBytesAlwaysKept, roomToKeepText = 128 << 10, 32 << 20, 256 << 10, 16
	// dispatchesMax is well above the number of slots, since giveUpOldest leaves one for each.
	dispatchesMax = 4 * placement.Slots
)

// mail is a reign's index of the dispatches that are in the ledger, or on their way there.
type mail struct {
	dispatches []dispatch // They are in order of number.
	numbered   uint64
	textBytes  int
	roundAt    time.Duration
	silent     map[placement.GroupID]bool // These have not answered in the latest round.
}

type dispatch struct {
	command.Dispatch
	stamp    time.Duration
	patience int // It is sent once it has been found missing so many more times.
	settled  bool
}

func inheritMail(state *kv.State) (m mail) {
	for _, d := range command.DispatchesIn(state) {
		m.index(d, 0)
	}
	return m
}

func (m *mail) index(d command.Dispatch, stamp time.Duration) {
	patience := missesMax
	if d.ID == (kv.Token{}) {
		patience = 0
	} else if d.Bytes == 0 {
		patience = textlessMissesMax
	}
	m.dispatches = append(m.dispatches, dispatch{Dispatch: d, stamp: stamp, patience: patience})
	m.numbered, m.textBytes = d.Number, m.textBytes+d.Bytes
}

func (m *mail) enter(draft *kv.Draft, d command.Dispatch, text []byte) {
	d.Number, d.Bytes = m.numbered+1, len(text)
	d.Enter(draft, text)
	m.index(d, draft.Now())
}

// keepMessages is for a request that has some for other slots, and whose draft is about to be admitted.
func (g *Group) keepMessages(req *Request, draft *kv.Draft) {
	m := &g.reign.mail
	if req.Reply.Origin = req.Token; !req.HasToken() {
		req.Reply.Origin = command.StandInToken(g.clocksFor(req).Wall, g.reign.leadership, m.numbered)
	}
	if isRepeat := req.HasToken() && !draft.Records(); isRepeat {
		return
	}
	dispatches, texts := req.Reply.Dispatches(req.Policy, g.host.Level())
	bytes := 0
	for _, d := range dispatches {
		bytes += len(texts[d.Slot])
	}
	if all := m.textBytes + bytes; bytes > batchTextBytesMax || all > textBytesMax ||
		all > textBytesAlwaysKept && !g.host.HasRoom(g.replica.Group(), int64(roomToKeepText*all)) {
		texts = nil
	}
	for _, d := range dispatches {
		m.enter(draft, d, texts[d.Slot])
	}
}

// hearReceipt is for the answer to an Inquiry of this reign.
func (m *mail) hearReceipt(l *command.Letter) {
	delete(m.silent, l.From)
	for number, settled := range l.Receipts {
		if i, found := slices.BinarySearchFunc(m.dispatches, number, func(d dispatch, n uint64) int { return cmp.Compare(d.Number, n) }); found {
			d := &m.dispatches[i]
			d.settled, d.patience = d.settled || settled, d.patience-1
		}
	}
}

// tickMail begins a round, if one is due.
func (g *Group) tickMail() {
	m, now := &g.reign.mail, g.host.Now()
	if len(m.dispatches) == 0 || now < m.roundAt || !g.replica.Serving() || g.replica.Stalled() || g.runsAlone() {
		return
	}
	m.roundAt = now + inquireEvery
	draft := g.reign.overlay.Draft(g.logTime())
	if m.forgetSettled(draft); len(m.dispatches) > dispatchesMax {
		m.giveUpOldest(draft)
	}
	if draft.Admit(); draft.Changes() {
		g.reign.alone = false
	}
	g.inquire()
}

// forgetSettled strikes no more than fit well in one entry.
func (m *mail) forgetSettled(draft *kv.Draft) {
	left := dispatchesMax
	m.dispatches = slices.DeleteFunc(m.dispatches, func(d dispatch) bool {
		if !d.settled || left == 0 {
			return false
		}
		d.Forget(draft)
		m.textBytes, left = m.textBytes-d.Bytes, left-1
		return true
	})
	if left == 0 {
		m.roundAt = 0
	}
	if len(m.dispatches) == 0 {
		m.dispatches = nil
	}
}

// giveUpOldest replaces them with one for each of their slots, which has no id and so ends as a gap.
func (m *mail) giveUpOldest(draft *kv.Draft) {
	var slots []uint16
	scopes := map[uint16]access.Scope{}
	for i := range len(m.dispatches) - dispatchesMax/2 {
		d := m.dispatches[i]
		if m.dispatches[i].settled = true; d.settled {
			continue
		}
		if scope, found := scopes[d.Slot]; found {
			scopes[d.Slot] = scope.Union(d.By.Scope)
		} else {
			slots, scopes[d.Slot] = append(slots, d.Slot), d.By.Scope
		}
	}
	for _, slot := range slots {
		m.enter(draft, command.Dispatch{Slot: slot, By: command.Publisher{Scope: scopes[slot]}}, nil)
	}
}

// inquire asks after the committed dispatches. A group that has been silent gets only one letter.
//
// Letters may pass each other. So only a group's first delivers any, and only if it also delivers all the earlier ones of their slot.
func (g *Group) inquire() {
	m, slots := &g.reign.mail, g.host.Slots()
	var letters []*command.Letter
	latest, heldUp := map[placement.GroupID]*command.Letter{}, map[uint16]bool{}
	for _, d := range m.dispatches {
		if d.settled || d.stamp > g.state.Now() {
			continue
		}
		to := slots.GroupOf(d.Slot)
		l := latest[to]
		if l == nil || len(l.Body) >= inquiryBytesMax {
			attempt := command.Attempt{Home: g.replica.Group(), Leadership: g.reign.leadership}
			if l != nil && m.silent[to] {
				continue
			} else if l != nil {
				attempt.Round = l.Attempt.Round + 1
			}
			l = &command.Letter{Kind: command.Inquiry, From: attempt.Home, To: to, Attempt: attempt}
			letters, latest[to] = append(letters, l), l
		}
		heldUp[d.Slot] = heldUp[d.Slot] || d.patience > 0 || l.Attempt.Round > 0 || g.underEmbargo(d)
		l.Body = d.AppendInquiry(l.Body, g.state, !heldUp[d.Slot])
	}
	wasSilent := m.silent
	m.silent = map[placement.GroupID]bool{}
	for _, l := range letters {
		m.silent[l.To] = true
		g.send(l, wasSilent[l.To])
	}
}
