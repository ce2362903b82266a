// Package group serves requests on one replica of a group: it orders them, runs them
// on the leader, logs their effects, holds each reply until what it rests on is
// committed and confirmed, and ends each request by its deadline.
//
// It has no I/O and no clock, and nothing of it runs beside its caller. It is fed with Submit and Tick, and
// each turn ends with Flush.
package group

import (
	"encoding/binary"
	"time"

	"github.com/dchest/siphash"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

const requestsMax = 1 << 16 // unanswered, in one group

// A Host is the node around a group.
type Host interface {
	consensus.Host
	// Aside runs jobs in order, at any time before AwaitAside next returns.
	Aside(job func())
	AwaitAside()
	// NewTask returns one that has yet to begin.
	NewTask(Pausing) Task
	// Slicer returns the node's. It is used only during a Tick.
	Slicer() *Slicer
	// Ended takes back a request that has its outcome, to be delivered later.
	Ended(*Request)
	// LogBytesMin is how much of its applied log a replica keeps at least.
	LogBytesMin() int64
	// TailBytesMax is how much of it the node has room for, beside a state of this size.
	TailBytesMax(stateBytes int64) int64
	// Full reports whether a node of the group is out of memory, and how much its retry records may take even so.
	Full(placement.GroupID) (full bool, recordBytesMax int64)
	// HasRoom reports whether every node of the group could hold so many more bytes.
	HasRoom(id placement.GroupID, bytes int64) bool
	// TooLarge reports whether the links have lately been found too thin for a write of so many bytes.
	TooLarge(bytes int) bool
	// Overran takes the time of a request that had waited here, and reports whether the turn has none left for more.
	Overran(took time.Duration) bool
	// Slots says which group has each slot. It may be out of date.
	Slots() *placement.SlotTable
	// Level is the format that the cluster writes.
	Level() format.Level
	// Post sends a letter to the leader of another group, after this call has returned. Again means that an earlier one has had no answer.
	Post(l *command.Letter, again bool)
	// Announce is told what the replica has applied. It is called from jobs that run aside too.
	Announce(Bulletin)
}

// A Group is one replica, its state, and the requests that wait on it.
type Group struct {
	host    Host
	replica *consensus.Replica
	store
	reign      *reign // nil unless the replica leads
	triedEarly bool   // to begin one, in this leadership

	tickedAt     consensus.Position // where the log ended at the last tick
	restingTicks int                // in a row, in which it did not grow, and nobody lagged
	warmth       warmth

	waiting   queue // for a leader that can serve them
	decided   queue // in order; they outlast the reign that decided them
	orphans   []orphan
	bounced   queue // certainly not applied; they wait only to learn where to go
	parked    queue // for the taker of their slots, during a reign
	embargoed queue // done, but their replies wait; they outlast the reign too

	letters     map[subject]*Request // those that are unanswered
	letterBytes int

	mayRelease bool // Some held requests may wait only for a request or a lock that has ended.

	mark   placement.Mark // See marks.go.
	window window

	directed    uint64        // This is the index of this leadership's latest directive, or of the last entry of a spoilt reign, or 0.
	servesUntil time.Duration // See ServeUntil.

	unanswered int
	toName     []placement.NodeID // voters beyond reach that have yet to have their turn
	counts     Counts
	demand     Demand
	refusals   refusals
	digests    digests
}

// A reign is what lasts from a leader's first decision or commit until it is deposed.
type reign struct {
	keepsEntryOpen bool // See runApart and runRiders.
	spoilt         bool // See spoilt.go.

	term        uint64
	clockOffset time.Duration // log time less the monotonic clock
	stoppedAt   time.Duration // by that clock, if log time stands still
	appliedAt   time.Duration // its latest entry
	askedAt     time.Duration // for a digest, in log time
	confirmAt   time.Duration // when it is to ask for one because of a copy, or 0
	beganAt     time.Duration // in log time
	late        lateSpell
	findings    consensus.Findings // the last in the log

	overlay *kv.Overlay
	runner  command.Runner
	clocks  wallClocks
	alone   bool // the last request to be served wrote to the group as a whole

	credit int // See trial.go.
	reaped reaping
	stuck  stuckKeys

	sliced          *slicedRequest
	slicesRestUntil time.Duration

	unconfirmed queue // reads
	cutFinder   cutFinder

	borrower
	held []heldRequest
	mail mail

	blocked   waitingRoom
	overranAt time.Duration // the latest turn that had no time left to wake them
}

// New starts a group from what the disk holds.
func New(host Host, s *Stored, wanted placement.Group) *Group {
	g := &Group{host: host, store: store{state: s.State, replayed: s.replayed}, letters: map[subject]*Request{}, servesUntil: never}
	g.replica = consensus.New(host, machine{g}, s.Stored, wanted)
	g.replica.Flush()
	g.replica.Note(s.Findings...)
	g.Measure()
	g.announceSkip()
	return g
}

// Replica is for messages from peers, and for snapshots. Tick and Flush go through the group.
func (g *Group) Replica() *consensus.Replica { return g.replica }

// Submit takes in a request, which is answered within Deadline, not counting any time for which it is blocked.
func (g *Group) Submit(req *Request) {
	if g.unanswered >= requestsMax { // Blocked requests may pass it when they are woken.
		req.End(Busy, 0)
		g.host.Ended(req)
		return
	}
	g.unanswered++
	g.hearMark(req.Mark)
	now := g.host.Now()
	g.noteArrival(req, now)
	if req.deadline = now + Deadline - req.Waited; now >= g.servesUntil && req.Flags()&command.HandsOff == 0 {
		g.answer(req, Unavailable)
		return
	}
	g.admit(req)
}

func (g *Group) admit(req *Request) {
	if g.waiting.head == nil && g.bounced.head == nil && g.serving() && g.mayServe(req) {
		g.serve(req)
	} else {
		g.waiting.push(req)
	}
}

// Prefetch names the keys of a request that is about to be submitted. Scripts that crowd on one slot find most of theirs in the cache.
func (g *Group) Prefetch(req *Request, p *kv.Prefetcher) {
	if g.reign != nil && !g.slicing() && !req.Tried() && !(len(req.Scripts()) > 0 && g.demand.crowdsOn(req.Slot)) {
		g.reign.runner.Prefetch(g.state, &req.Batch, p)
	}
}

// ahead reports whether a request must see what the leader has decided, and not only what is committed.
func (g *Group) ahead(req *Request) bool {
	return req.Flags()&(command.Write|command.Watches) != 0 || req.MayBlock() || req.followsDecided() || !g.replica.Current() ||
		req.wasHeld || req.attempt != nil && !req.Borrowing.Local()
}

// mayServe has a command about the whole group run alone: the overlay cannot show it anything, or show what it did.
func (g *Group) mayServe(req *Request) bool {
	if g.slicing() || g.reign.spoilt {
		return false
	}
	if !g.replica.Current() {
		return req.Flags()&(command.WholeGroup|command.Spans|command.Lends) == 0
	}
	return g.reign.overlay.Empty() || !g.reign.alone && !(req.WholeGroup() && g.ahead(req))
}

// serve runs a request, and then the blocked ones that it has woken.
func (g *Group) serve(req *Request) {
	if !g.resumePlace(req) {
		g.run(req)
	}
	g.wake()
	if g.reign != nil && g.reign.runner.Unlocked() {
		g.answerEmbargoed(0)
		g.releaseHeld()
	}
}

func (g *Group) run(req *Request) {
	if req.EndIfBarred() {
		g.giveBack(req)
		return
	}
	if (req.Blocking.Woken || req.attempt != nil) && req.abandoned() { // It must not pop for a client that has gone.
		g.answer(req, Busy)
		return
	}
	if req.Blocking.Woken { // It may have waited for a loan since.
		req.Blocking.Elapsed = g.host.Now() - req.blockedSince
	}
	if req.followsHeld() {
		g.hold(req, nil)
		return
	}
	if !g.ownsSlotOf(req) || g.resumed() {
		g.passOn(req)
		return
	}
	if lock := g.brakeOn(req); lock != nil {
		g.hold(req, lock)
		return
	}
	if g.cannotDate(req) {
		g.answer(req, Unavailable)
		return
	}
	if req.Spans() && !g.plan(req) {
		return
	}
	g.reign.alone = false
	g.reign.runner.WriteAt(g.host.Level())
	switch {
	case g.acceptsTrial(req):
	case req.Writes() || g.ahead(req) && !req.WholeGroup():
		g.decide(req)
	default:
		g.read(req)
	}
}

// Tick moves the timers on.
func (g *Group) Tick() {
	g.replaceSpoiltReign()
	if g.slicing() {
		g.runSlice()
	} else {
		g.wakeDue()
	}
	if g.reign != nil {
		g.tickLogTime()
		g.tickLending()
		g.noteStuckKeys()
		g.tickMail()
	}
	if g.serving() && !g.slicing() {
		g.proposeTime()
		g.reap()
	}
	g.propose()
	if !g.vacated { // It must not stand for election.
		g.replica.Tick()
	}
	g.turnAway()
	g.expireRequests()
	g.trimLog()
	g.shed()
}

// HandOver begins to pass the leadership on.
func (g *Group) HandOver(to placement.NodeID) {
	g.reign.interrupt()
	g.propose() // it would be refused afterwards
	g.replica.HandOver(to)
}

// Flush ends a turn: the writes submitted since the last one become one
// entry, and the reads join one round of confirmation.
func (g *Group) Flush() {
	for g.Due() <= g.host.Now() {
		g.doWhatIsDue()
	}
	if g.wake(); g.mayRelease && g.reign != nil {
		g.releaseHeld()
	}
	if g.waiting.head != nil || g.bounced.head != nil {
		g.replica.Flush()
		g.dispatchWaiting()
	}
	g.replaceSpoiltReign()
	g.reap()
	g.propose()
	g.replica.Flush()
	if g.reign != nil {
		g.answerConfirmed()
		g.answerUnlogged()
		if g.releaseParked() || g.mayRelease {
			g.Flush()
		}
	}
}

// Close answers every request that the group still holds, and frees its state. It must not be used again.
func (g *Group) Close() {
	g.endReign()
	g.giveUp(never)
	g.answerAll(&g.bounced, Busy)
	g.answerAll(&g.waiting, Busy)
	g.deliverHeld()
	if g.digests.toHash != nil {
		g.digests.toHash.Abandon()
	}
	g.State().Close()
}

func (g *Group) beginReign(term uint64, overlay *kv.Overlay) {
	overlay.SetSecret(g.replica.Incarnation())
	var unstamped time.Duration // Each change of leader would add this much to every hold.
	if g.state.Expiring() > 0 && g.directed == 0 {
		unstamped = min(g.replica.Lull(), kv.TickGapExpiring)
	}
	g.reign = &reign{term: term, clockOffset: overlay.Sealed() + unstamped - g.host.Now(), askedAt: overlay.Sealed(), beganAt: overlay.Sealed(), overlay: overlay, overranAt: never}
	// A directive ends a reign, so one term may have several.
	leadership := siphash.Hash(g.replica.Incarnation()+g.directed, term, binary.AppendUvarint(nil, uint64(g.replica.Group())))
	g.reign.borrower = borrower{leadership: leadership, attempts: map[uint64]*attempt{}}
	g.reign.runner.Lead(leadership)
	g.raiseMark(g.mark)
	g.inheritWindow()
	g.followEarlierLeaders()
	for _, o := range g.reign.runner.Inherit(g.state) {
		g.reign.outcomes = append(g.reign.outcomes, &delivery{Outcome: o})
	}
	g.reign.mail = inheritMail(g.state)
	g.digests.copied = g.digests.copied || g.state.Source() != 0
	g.reign.findings = consensus.DecodeFindings(g.state.Findings())
	g.reign.runner.CountVotersWith(func() int { return len(g.replica.Config().Voters) })
	g.reign.runner.TellStandingWith(func() command.Standing {
		return command.Standing{Term: termInEra(g.state, term), Stamp: g.state.Now(), Slots: g.host.Slots()}
	})
	g.reign.runner.FindWaitersWith(g.reign.blocked.awaits)
	g.reign.runner.CheckRoomWith(func(bytes int64) bool { return g.host.HasRoom(g.replica.Group(), bytes) })
}

// reignsEarly lets requests share the wait for a new leader's first entry: on slow disks, there is no time for both in turn.
// Its own entries can only be committed after all that its log has now, so it decides as if it had proposed that itself.
// But no request may pass one of an earlier reign, which may yet be turned away.
func (g *Group) reignsEarly() bool {
	if !g.replica.Early() {
		return false
	}
	if g.reign == nil && !g.triedEarly && g.decided.head == nil && g.mayReign() {
		g.triedEarly = true
		overlay, term := kv.NewOverlay(g.State()), uint64(0)
		for at, entry := range g.replica.Unapplied().All() {
			if term = at.Term; !overlay.Inherit(entry) || overlay.Memory() > overlayBytesMax {
				return false
			}
		}
		g.beginReign(term, overlay)
	}
	return g.reign != nil
}

// endReign leaves those requests waiting that an entry has followed, as the next leader may still commit it.
// A plain read is better sent elsewhere at once, unless a request of its own stream stays.
func (g *Group) endReign() {
	ended := g.reign
	if g.triedEarly = false; ended == nil {
		return
	}
	defer g.bounceBlocked(ended) // Each is the last of its stream.
	ended.interrupt()
	g.reign = nil
	followed, stays := func(req *Request) bool { return req.after < ended.overlay.Sealed() }, map[*storeHalf]bool{}
	for req := g.decided.head; req != nil && followed(req); req = req.next {
		stays[req.store] = true
	}
	all := merge(ended.unconfirmed, g.decided)
	for g.decided = (queue{}); all.head != nil; {
		if req := all.pop(); followed(req) && stays[req.store] {
			g.decided.push(req)
		} else {
			g.bounced.push(req)
		}
	}
	if ended.sliced != nil {
		g.bounced.push(ended.sliced.release())
	}
	g.bounceBorrowers(ended)
	for g.parked.head != nil {
		g.bounced.push(g.parked.pop())
	}
}

// merge puts a reign's requests back in the order in which they ran. A stream's plain reads precede its other requests.
func merge(reads, decided queue) (all queue) {
	for reads.head != nil || decided.head != nil {
		if r, d := reads.head, decided.head; r == nil || d != nil && (d.after < r.after || d.submitted() < r.submitted()) {
			all.push(decided.pop())
		} else {
			all.push(reads.pop())
		}
	}
	return all
}

// Status is a group on one node, as people and the cluster's controller see it.
type Status struct {
	consensus.Status
	Contents
	Counts
	Demand   Demand        `json:"-"`
	Cut      placement.Cut `json:"-"` // The host fills it in.
	Compared Comparison    `json:"compared,omitzero"`
	// OutOfMemory means that the node would refuse a write that adds data. The host fills it in.
	OutOfMemory bool `json:"out_of_memory,omitempty"`
	// NoRoomAt is a node that the group is to move onto, and that can take no more. The host fills it in.
	NoRoomAt placement.NodeID `json:"no_room_at,omitempty"`
	// RefusesTokens means that the leader turns away writes with tokens, for what some clocks say or have said.
	RefusesTokens bool `json:"refuses_tokens,omitempty"`
	DisputesTime  bool `json:"disputes_time,omitempty"` // See Group.TimeDisputed.
	// See Condition for these two. Package cluster fills in the second.
	KeysStuck       bool `json:"keys_stuck,omitempty"`
	ControllerStuck bool `json:"controller_stuck,omitempty"`
	// AwaitsCatalog means that calls of functions wait here for a change to be finished.
	AwaitsCatalog bool `json:"-"`
}

// Counts only rise, for as long as the process lives.
type Counts struct {
	Ops   uint64 `json:"ops"`   // requests served
	Reads uint64 `json:"reads"` // of which reads
	// Expired counts the expired keys that it has dropped as leader.
	Expired uint64 `json:"expired"`
	// TokensRefused counts the writes whose tokens were too old or too new.
	TokensRefused uint64 `json:"tokens_refused"`
	// Took is the estimated time of the commands of the requests served.
	Took time.Duration `json:"-"`
}

// Counts returns the group's, which costs far less than its Status.
func (g *Group) Counts() Counts { return g.counts }

// Status describes the group. The result shares no memory with it.
func (g *Group) Status() Status {
	s := Status{Status: g.replica.Status(), Contents: g.contents, Counts: g.counts, RefusesTokens: g.refusesTokens(), DisputesTime: g.reign != nil && g.TimeDisputed()}
	s.Demand, s.Compared, s.KeysStuck = g.demand, g.comparison(), g.reign != nil && g.reign.stuck.found
	s.AwaitsCatalog = g.reign != nil && g.reign.awaitsCatalog()
	if g.keepsWaiting() {
		s.Margin.Commits, s.Margin.Spare = false, 0
	}
	return s
}

// Stored is a group as read from the disk.
type Stored struct {
	*consensus.Stored
	State    *kv.State
	Findings consensus.Findings
	replayed uint64
}

// Load brings the state from the replica's snapshot up to its commit index. That
// is most of the work of a start, and groups may do it side by side.
func Load(replica *consensus.Stored, snapshot *kv.State) *Stored {
	s := &Stored{Stored: replica, State: snapshot, Findings: storedFindings(replica, snapshot)}
	own := s.Findings.Of(replica.ID())
	var entries [][]byte
	for index, entry := range replica.Committed() {
		entries, s.replayed = append(entries, entry), index
		if own.Odd && index == own.Round { // Its files may be sound, and no leader may be left to ask for another round (D4).
			s.State.Apply(entries...)
			if entries = nil; s.State.ComparedDigest(entry) == own.Sum {
				s.Findings = s.Findings.With(consensus.SoundAfter(own.ID, index))
			}
		}
	}
	s.State.Apply(entries...)
	return s
}
