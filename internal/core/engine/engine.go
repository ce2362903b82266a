// Package engine is all of one node's replicas, run in turns on one thread.
//
// A turn is Begin, any inputs, and Flush. Whatever the replicas have to say in
// a turn leaves as one frame for each peer, if its link has room, and one batch for the disk, so the
// busier a node is, the less each operation costs.
//
// The engine has no I/O, no clock and no goroutines. Package loop gives it the
// real ones, and the simulator gives it seeded ones.
package engine

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/leading"
	"github.com/harrowgate/tappet/internal/core/link"
	"github.com/harrowgate/tappet/internal/core/pace"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// The World is what an engine acts on. No call may wait for I/O or call back,
// and the bytes passed are valid only during the call.
type World interface {
	// Send may lose, delay, repeat and reorder whole frames.
	Send(to placement.NodeID, frame []byte)
	// Reconnect hints that the connection to a node may be dead without knowing it.
	Reconnect(placement.NodeID)
	// Hangup closes the connection to a node, and throws away what has yet to be sent on it.
	Hangup(placement.NodeID)
	// Transfer takes a snapshot to the node of install.To, which
	// calls Offer. It leads to Transferred.
	Transfer(install *consensus.Message, state *kv.Frozen)

	// Answer has requests that have ended delivered to their callers, in order. The slice is valid only during the call.
	Answer(ended []*group.Request)

	// Aside runs each group's jobs in order, at any time before AwaitAside next returns for it. The slice is valid only during the call.
	Aside([]Job)
	AwaitAside(placement.GroupID)
	// BusyAside reports whether any job has yet to end.
	BusyAside() bool
	// NewTask returns one that has yet to begin. It needs no Lock.
	NewTask(group.Pausing) group.Task

	// Parallel runs the tasks from 0 to n-1, in any order and perhaps side by side, and returns once all have ended.
	// They hold the Lock for whatever else they ask of the World.
	Parallel(n int, task func(int))
	Lock()
	Unlock()

	// Append leads to Synced. Batches are numbered upwards, and each record is behind its length. There may be none.
	Append(batch uint64, records []byte)
	// Probe has a few bytes written and synced, and leads to Probed.
	Probe()
	// Release gives up the log before the batch.
	Release(batch uint64)
	// Hollow does too, but keeps all that the start found.
	Hollow(batch uint64)
	// Save writes a snapshot or its patch to a file, and leads to Saved.
	Save(*Snapshot)
	// Discard deletes a group's snapshot files from before the index, but for those that its own rests on, and leads to Discarded.
	Discard(group placement.GroupID, index uint64)
	// Hash hashes what replicas compare of a state, and leads to Hashed.
	Hash(*group.Hashing)
}

// A Job is some work on one group's state that nobody waits for.
type Job struct {
	Group placement.GroupID
	Run   func()
}

// Time is a reading of a node's two clocks.
type Time struct {
	Monotonic time.Duration
	Wall      int64 // Unix milliseconds
}

// Config is what an engine starts from.
type Config struct {
	Self  placement.NodeID
	Map   *placement.Map
	World World
	// Stored, LastBatch and LogBytes are what the disk holds.
	Stored    []*group.Stored
	LastBatch uint64
	LogBytes  int64
	// Incomplete means that the disk may hold more, out of sight.
	Incomplete bool
	// Found creates the cluster's first replicas. Only the one process that
	// was asked to found it may say so, or a Late one if that promised nothing; any other joins empty.
	Found, Late bool
	// Leases lets leaders answer reads without asking, at the price of an
	// assumption about clocks: see consensus.DriftMax.
	Leases bool
	// LogBytesMin is the least that the write-ahead log grows by between two
	// snapshots of a group.
	LogBytesMin    int64
	RushLogBytes   int64 // while the log grows quickly, up to so much is allowed instead
	BlockBytes     int   // each sync is padded to whole ones; 0 to leave that out of account
	MemoryBytesMax int64 // of keys and values; 0 for no limit
	RoomBytes      int64 // for those and all that grows with them; 0 for no bound
	ShortOfMemory  bool  // the limit counts as reached; it may change between turns
	MapUnsaved     bool  // the disk has refused a newer map; it may change between turns
	// SparesRetired keeps the replicas of retired groups that still have keys, since some group is not known to live, and they may be
	// the last copy of its slots. It may change between turns.
	SparesRetired bool
	Random        func() uint64
	Log           *slog.Logger
	// ParallelWorkMin is how long requests must be likely to take for its groups to run side by side. With 0, they never do.
	ParallelWorkMin time.Duration
	// CoreTime returns the CPU time that the process has used, divided by its cores. Without it, the node does not balance leaders by their cost.
	CoreTime func() time.Duration
	// Door, if set, returns how many clients have come. The node's peers then give it groups no faster than it can greet those.
	Door func() leading.Door
	// Announce, if set, is given what the replicas apply. It is called from jobs and tasks too, without the Lock.
	Announce func(group.Bulletin)
	// Watch, if set, is shown each message as it is made, which may be well before it is sent.
	Watch func(*consensus.Message)
}

// An Engine is for one goroutine at a time.
type Engine struct {
	Config
	now       Time
	nextTick  time.Duration
	groupsDue time.Duration // no group is Due before this
	ticks     int
	worked    time.Duration // see Worked
	queued    time.Duration // see Queued
	greeted   time.Duration // in about the last 16 ticks; see Greeted
	lateness  time.Duration // of those ticks
	heldUp    time.Duration // by the last turn's requests; see pace.Pacer.Begin

	replicas []*hosted // in order of group
	byGroup  []*hosted // indexed by group; nil where there is none
	touched  []*hosted // this turn
	message  consensus.Message
	ended    []*group.Request // for World.Answer
	jobs     []Job            // for World.Aside

	pacer      *pace.Pacer
	slicer     group.Slicer
	prefetcher kv.Prefetcher
	trials     trials
	newLeaders int
	busy       []*hosted // those that have a task
	sideBySide bool      // its groups' tasks are running

	peers
	post
	storage
	checkpoints
	scrubbing
	policy   *leading.Policy
	seats    []leading.Replica // the replicas, as that sees them
	busyness busyClocks
	leaving  bool
	space    Space
	permit   Permit

	overfull []placement.NodeID // see weighNeighbours
}

type hosted struct {
	*group.Group
	id      placement.GroupID
	touched bool
	task    task
	baseAt  int64            // what Engine.logged was at its last checkpoint
	leader  placement.NodeID // as of the last Flush
	handed  uint64           // likewise

	damaged       uint64        // the index of a snapshot whose file is damaged, or 0
	rest, retryAt time.Duration // after a snapshot that it wants has failed
}

// New starts the stored replicas and makes those that are missing. It begins a turn.
func New(c Config, now Time) *Engine {
	e := &Engine{Config: c, now: now, nextTick: now.Monotonic, groupsDue: math.MaxInt64}
	e.policy = leading.New(host{e}, c.Self, len(c.Map.Groups))
	e.makeRoomFor(len(c.Map.Groups))
	e.writers = map[placement.GroupID]writer{}
	e.pacer = pace.New(host{e})
	e.batch, e.synced, e.Stored = c.LastBatch+1, c.LastBatch, nil
	for _, s := range c.Stored {
		e.makeRoomFor(int(s.Group) + 1)
		e.start(s)
		e.Group(s.Group).Restarted()
		e.keepLoaded(s.Group)
	}
	e.logged = c.LogBytes
	for id, g := range c.Map.Groups {
		if c.Found && c.Map.Version == 1 && len(c.Stored) == 0 && g.Has(c.Self) {
			first := consensus.Founding(placement.GroupID(id), c.Self, g)
			if c.Late { // its disk may have gone back to before it first founded
				first.Doubt(recovery.Suspect)
			}
			e.start(group.Load(first, kv.New()))
		} else if e.byGroup[id] == nil && !g.Has(c.Self) && slices.Contains(g.Former, c.Self) {
			// The node may have lost a replica that the group needs until its move ends. If not, this one is soon dismissed.
			e.start(group.Load(consensus.Empty(placement.GroupID(id), c.Self, e.Random()), kv.New()))
		}
	}
	e.SetMap(c.Map)
	return e
}

func (e *Engine) start(s *group.Stored) {
	h := &hosted{id: s.Group, baseAt: e.logged}
	h.Group = group.New(&sharedHost{host{e}, h.id, &h.task}, s, *e.planned(s.Group))
	e.byGroup[s.Group] = h
	e.givePermit(h)
	e.keepForArchive(h)
	i, _ := slices.BinarySearchFunc(e.replicas, s.Group, func(h *hosted, g placement.GroupID) int { return int(h.id) - int(g) })
	e.replicas = slices.Insert(e.replicas, i, h)
}

// touch returns the group's replica, if there is one, and has it flushed this turn.
func (e *Engine) touch(group placement.GroupID) *hosted {
	if int(group) >= len(e.byGroup) || e.byGroup[group] == nil {
		return nil
	}
	h := e.byGroup[group]
	if !h.touched {
		h.touched = true
		e.touched = append(e.touched, h)
	}
	return h
}

// Begin starts a turn. The clocks must have been read after its inputs arrived.
func (e *Engine) Begin(now Time) {
	if slept := now.Monotonic - e.now.Monotonic - group.OutageAfter; slept > 0 {
		for _, h := range e.replicas {
			h.Slept(slept)
		}
	}
	e.now = now
	e.heldUp = e.pacer.Begin(now.Monotonic)
}

// NextTick is the monotonic time by which another turn is due, even with no input.
func (e *Engine) NextTick() time.Duration { return e.nextTick }

// NextTurn is the same, or sooner if requests are waiting for a turn with time to spare, or to be tried again.
func (e *Engine) NextTurn() time.Duration { return min(e.nextTick, e.pacer.Due(), e.groupsDue) }

// Submit takes in clients' requests, in order.
func (e *Engine) Submit(requests ...*group.Request) {
	estimate := pace.Weigh(requests)
	if e.pacer.Arrived(estimate); e.pacer.Idle() && e.sharesOut(e.tryScripts(requests, estimate)) {
		e.submitSideBySide(requests)
		return
	}
	fetched := 0
	for i, req := range requests {
		if i == fetched {
			fetched = prefetchFrom(requests, i, &e.prefetcher, e.nameKeys)
		}
		e.pacer.Submit(req)
	}
}

// DeservesOwnTurn reports whether the turn should end before such requests are submitted. Its answers, acknowledgements and records
// then need not wait while those run. A second turn costs some frames, which is too much for a few requests, and for a node that has fallen behind.
func (e *Engine) DeservesOwnTurn(requests pace.Estimate) bool {
	const workMin, workMax = 60 * time.Microsecond, 500 * time.Microsecond
	return e.pacer.Idle() && workMin <= requests.Work() && requests.Work() <= workMax
}

// HasBacklog reports whether requests that are submitted now would have to wait for others.
func (e *Engine) HasBacklog() bool { return !e.pacer.Idle() }

// Intake returns how many requests the next turn should be given at most.
func (e *Engine) Intake() int { return e.pacer.Intake() }

func (e *Engine) nameKeys(req *group.Request, p *kv.Prefetcher) {
	if g := e.Group(req.Group); g != nil {
		g.Prefetch(req, p)
	}
}

func (e *Engine) submit(req *group.Request) {
	h := e.touch(req.Group)
	switch {
	case h == nil:
		e.turnAway(req, group.Moved)
	case e.backedUp() && h.Replica().Leads() && req.Writes():
		e.turnAway(req, e.refusal())
	default:
		h.Submit(req)
	}
}

func (h host) Run(req *group.Request)          { h.submit(req) }
func (h host) Refuse(req *group.Request)       { h.turnAway(req, group.Busy) }
func (h host) Overran(took time.Duration) bool { return h.pacer.Overran(took) }

func (e *Engine) turnAway(req *group.Request, why group.Outcome) {
	req.End(why, 0)
	host{e}.Ended(req)
}

func (h host) Ended(req *group.Request) { h.ended = append(h.ended, req) }

func (e *Engine) flushAnswers() {
	if len(e.ended) > 0 {
		e.World.Answer(e.ended)
		clear(e.ended)
		e.ended = e.ended[:0]
	}
}

// SetMap tells the engine where groups should now be.
func (e *Engine) SetMap(m *placement.Map) {
	if m.Version < e.Map.Version {
		return
	}
	e.Map = m
	e.makeRoomFor(len(m.Groups))
	for id, g := range m.Groups {
		if h := e.byGroup[id]; h != nil {
			h.Replica().Want(g)
		} else if g.Has(e.Self) {
			e.start(group.Load(consensus.Empty(placement.GroupID(id), e.Self, e.Random()), kv.New()))
		}
	}
	e.spreadPermit()
	e.releaseUnlessArchiving()
	e.findNeighbours()
}

// Vouch takes an operator's word that this node's disk was not rolled back. That says nothing of replicas that are known to have lost something.
func (e *Engine) Vouch() { e.vouch(recovery.Suspect) }

// ForceVouch takes their word for those too, and that nothing more will turn up.
func (e *Engine) ForceVouch() {
	e.Incomplete = false
	e.vouch(recovery.Amnesiac)
}

func (e *Engine) vouch(worst recovery.Standing) {
	for _, h := range e.replicas {
		e.touch(h.id).Replica().Vouch(worst)
	}
}

// Drain has the node hand over every group that it leads, and avoid leading again.
func (e *Engine) Drain() { e.leaving = true }

// Flush ends a turn.
func (e *Engine) Flush() {
	if e.heldUp > 0 { // Heartbeats are overdue, and must not wait for another slow request.
		e.flush()
		e.heldUp = 0
	}
	e.pacer.Flush()
	e.flush()
}

func (e *Engine) flush() {
	if e.now.Monotonic >= e.nextTick {
		e.tickOnTime()
		defer e.shed()
	} else if e.untendedTicks > 0 {
		e.tendStates()
	}
	e.touchDue()
	e.applySideBySide()
	for e.flushGroups(); e.flushPost(); {
		e.flushGroups()
	}
	e.flushAnswers()
	e.flushRecords()
	link.Flush(e.links, e.now.Monotonic)
	if len(e.jobs) >= jobsMin {
		e.flushJobs()
	}
}

// touchDue has the groups flushed that cannot wait for the next tick.
func (e *Engine) touchDue() {
	if e.now.Monotonic < e.groupsDue {
		return
	}
	e.groupsDue = math.MaxInt64
	for _, h := range e.replicas {
		if h.Due() <= e.now.Monotonic {
			e.touch(h.id)
		} else {
			e.groupsDue = min(e.groupsDue, h.Due())
		}
	}
}

func (e *Engine) flushGroups() {
	for _, h := range e.touched {
		h.Flush()
		h.touched, h.task.heard, e.groupsDue = false, false, min(e.groupsDue, h.Due())
		if leader := h.Replica().Leader(); leader != h.leader {
			if h.leader == e.Self {
				for _, l := range e.links {
					l.Deposed(h.id)
				}
			}
			h.leader, e.newLeaders = leader, e.newLeaders+1
		}
		if h.Handed() != h.handed {
			h.handed, e.newLeaders = h.Handed(), e.newLeaders+1
		}
	}
	clear(e.touched)
	e.touched = e.touched[:0]
}

// shed lets go of the buffers that a burst has swollen, and of the frames that old entries point into.
func (e *Engine) shed() {
	e.records, e.message.Entries = wire.Reusable(e.records), nil
	for _, l := range e.links {
		l.Shed()
	}
}

// tickOnTime makes up missed ticks only if requests took their time, and only enough for a heartbeat.
// Otherwise a few long turns in a row, of one tick each, would pass without any.
func (e *Engine) tickOnTime() {
	next := max(e.nextTick+consensus.TickInterval, e.now.Monotonic+consensus.TickInterval/2)
	for range max(1, min(e.heldUp, consensus.HeartbeatInterval)/consensus.TickInterval) {
		e.tick()
		e.nextTick = next
	}
}

func (e *Engine) tick() {
	e.tickLinks()
	e.tickPolicy()
	e.ticks++
	e.retireReplicas()
	e.foundGroups()
	e.weighNeighbours()
	for _, h := range e.replicas {
		e.touch(h.id).Tick()
		e.tickDigests(h)
	}
	e.tickStorage()
}

// retireReplicas deletes those whose groups are retired or have moved off the node, and replaces unfit founders. A disk that is in doubt may have forgotten
// that a group has come back, so its replica is set aside, whole, until the node's map is known to be current (M3).
func (e *Engine) retireReplicas() {
	var retired []*hosted
	e.replicas = slices.DeleteFunc(e.replicas, func(h *hosted) bool {
		r := h.Replica()
		informed := r.Standing() == recovery.Sound || e.mapIsCurrent()
		switch {
		case h.touched:
			return false
		case e.planned(h.id).State == placement.Retired:
			if e.SparesRetired && h.MayHaveKeys() {
				return false
			}
			r.Drop()
		case !informed || !r.Retire():
			return false
		}
		h.Close()
		e.byGroup[h.id], retired = nil, append(retired, h)
		return true
	})
	for _, h := range retired {
		if h.Replica().MovedOff() {
			e.Log.Info("the group has moved off this node", "group", h.id)
		} else if e.planned(h.id).Has(e.Self) {
			e.start(group.Load(consensus.Empty(h.id, e.Self, e.Random()), kv.New()))
		}
	}
	if len(retired) > 0 {
		e.findNeighbours()
	}
}

// NewLeaders counts the times that the leader of a group or of some slots has changed, as far as this node knows.
func (e *Engine) NewLeaders() int { return e.newLeaders }

// Close answers every request that is still held.
func (e *Engine) Close() {
	e.pacer.Close()
	for _, h := range e.replicas {
		h.Close()
	}
	e.flushAnswers()
}

// Group returns the node's replica of a group for a look, or nil.
func (e *Engine) Group(id placement.GroupID) *group.Group {
	if int(id) >= len(e.byGroup) || e.byGroup[id] == nil {
		return nil
	}
	return e.byGroup[id].Group
}

// Status is a node as people and the cluster's controller see it.
type Status struct {
	Groups []group.Status `json:"groups"` // those with a replica here, in order
	// Unfit says, in words, why the node avoids leading.
	Unfit     string           `json:"unfit,omitempty"`
	Bytes     int64            `json:"bytes"`     // of keys, values and retry records
	Syncs     uint64           `json:"syncs"`     // of the write-ahead log, so far
	SyncTime  time.Duration    `json:"sync_time"` // spent on them
	Wait      time.Duration    `json:"wait"`      // of a write, were it led here: see package leading
	Local     time.Duration    `json:"local"`     // the part of that for its own turn and disk, at its worst lately
	Disk      Space            `json:"disk"`
	DiskFull  bool             `json:"disk_full,omitempty"`
	Offsets   Offsets          `json:"-"`
	AwaitsMap bool             `json:"-"` // see Engine.AwaitsMap
	Memory    placement.Memory `json:"-"`
}

// Status describes the engine. The result shares no memory with it.
func (e *Engine) Status() *Status {
	s := &Status{Groups: make([]group.Status, 0, len(e.replicas)), Unfit: e.policy.Unfit(), Bytes: e.stateBytes, Syncs: e.syncs, SyncTime: e.syncTime, Wait: e.policy.Wait()}
	s.Local, s.Disk, s.DiskFull, s.AwaitsMap = e.policy.Health(e.Self).Local, e.space, e.diskFull(), e.AwaitsMap()
	s.Memory = placement.Memory{Limit: e.MemoryBytesMax, Short: e.ShortOfMemory}
	for _, h := range e.replicas {
		g := h.Status()
		g.OutOfMemory = e.fullFor(h.id) && h.id != placement.Meta
		g.NoRoomAt, g.Cut = e.noRoomAt(h.id), h.Cut(s.Memory.CutBytesMax())
		s.Groups = append(s.Groups, g)
	}
	s.Offsets = e.offsets()
	return s
}

// host shows an engine to its replicas and its policy.
type host struct{ *Engine }

func (h host) Self() placement.NodeID { return h.Config.Self }
func (h host) Now() time.Duration     { return h.now.Monotonic }
func (h host) Ticks() int             { return h.ticks }
func (h host) Random() uint64         { return h.Config.Random() }
func (h host) Logger() *slog.Logger   { return h.Log }

func (h host) Full(id placement.GroupID) (full bool, recordBytesMax int64) {
	return h.fullFor(id), h.MemoryBytesMax / int64(2*len(h.replicas))
}

// jobsMin is how many jobs are worth waking another thread for before the next tick.
const jobsMin = 8

func (e *Engine) flushJobs() {
	if len(e.jobs) > 0 {
		e.World.Aside(e.jobs)
		clear(e.jobs)
		e.jobs = e.jobs[:0]
	}
}
