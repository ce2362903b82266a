package group

import (
	"io"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
)

// Now and then the leader logs an entry that asks for a digest. Each replica freezes its state just after that entry,
// has it hashed off the loop, and tells the others. Each then judges them all, so a leader is judged like any other.
// Digests are compared only at one position, and any replica may miss a round. No request waits for any of this.

const (
	digestsMax        = 32  // These are kept, which is a few rounds' worth.
	resendDigestTicks = 500 // A digest may be lost on its way.

	// confirmAfter leaves a replica time to take in its snapshot, and lets one round confirm several.
	confirmAfter = time.Minute

	// Retry records from before release 1.0 may differ between replicas, so a leader compares records only once all are its own.
	recordLifeMax = 2*kv.RetryWindowMillis*time.Millisecond + time.Second
)

// A Hashing is a state that is being hashed. Its host must use xxHash, as kv.State.ComparedDigest does.
type Hashing struct {
	State  io.WriterTo
	frozen *kv.Frozen
	of     *Group
	at     consensus.Position
	source membership.ID
}

type digest struct {
	from membership.ID
	at   consensus.Position
	sum  uint64
	// source is the replica whose state this one was a copy of, or 0.
	source membership.ID
}

type digests struct {
	toHash   *Hashing // The host has yet to take it.
	hashing  bool     // That one, or the last that the host took, has not ended.
	own      digest   // The latest.
	hashedAt int      // The tick at which that was made.
	heard    []digest // The oldest is first.
	reported uint64   // The latest round for which this process has logged an error.
	restored uint64   // The index of the last snapshot that this process took in.
	copied   bool     // It has sent one, and has yet to plan the round that confirms that.
}

// TickDigests has a leader ask for a digest once in each period, unless that is 0. It also asks when an odd replica has restarted, and soon after a state was copied.
// If it returns a state, the host must end that Hashing.
func (g *Group) TickDigests(period time.Duration) (toHash *Hashing) {
	if g.serving() && !g.slicing() {
		g.logFindings()
		if g.replica.RechecksOdd() || period > 0 && (g.confirmsCopies() || g.round(g.logTime(), period) > g.round(g.reign.askedAt, period)) {
			g.askForDigest()
		}
	}
	if own := g.digests.own; own.at.Index != 0 && g.host.Ticks()%resendDigestTicks == 0 {
		g.replica.SendDigest(own.at, own.sum, own.source)
		g.judge(own.at, g.host.Ticks()-g.digests.hashedAt > resendDigestTicks)
	}
	toHash, g.digests.toHash = g.digests.toHash, nil
	return toHash
}

// NameSource is for the state that this replica is about to send as a snapshot (D5).
func (g *Group) NameSource(state *kv.Frozen) {
	state.NameSource(uint64(g.replica.ID()))
	g.digests.copied = true
}

// confirmsCopies reports, once, that a round is due for them. Until then, a replica that goes wrong may cause a tie where it could be named.
func (g *Group) confirmsCopies() (due bool) {
	if g.digests.copied {
		g.digests.copied, g.reign.confirmAt = false, g.logTime()+confirmAfter
	}
	if due = g.reign.confirmAt != 0 && g.logTime() >= g.reign.confirmAt; due {
		g.reign.confirmAt = 0
	}
	return due
}

// round counts periods of log time, which goes on from one leader to the next. The golden ratio spreads any number of groups evenly over a period.
func (g *Group) round(at, period time.Duration) int64 {
	_, phase := math.Modf(float64(g.replica.Group()) * math.Phi)
	return int64((at - time.Duration(phase*float64(period))) / period)
}

func (g *Group) askForDigest() {
	g.propose()
	if g.reign.askedAt = g.logTime(); len(g.replica.Config().Voters) > 1 && !g.replica.Stalled() {
		g.reign.overlay.AskForDigest(g.reign.askedAt, g.reign.askedAt > g.reign.beganAt+recordLifeMax)
		g.propose()
	}
}

// anyIsForScrubbing reports whether an entry asks for a digest or has findings, for then they cannot be applied aside.
func (g *Group) anyIsForScrubbing(entries consensus.Entries) bool {
	for at, entry := range entries.All() {
		if at.Index <= g.replayed {
			return false
		}
		if _, hasFindings := kv.FindingsIn(entry); hasFindings || kv.AsksForDigest(entry) {
			return true
		}
	}
	return false
}

// beginHashing is for the moment at which an entry that asks for a digest has been applied.
func (g *Group) beginHashing(at consensus.Position, entry []byte) {
	if !g.digests.hashing {
		frozen := g.state.Freeze()
		g.digests.hashing, g.digests.toHash = true, &Hashing{frozen.Compared(entry), frozen, g, at, membership.ID(g.state.Source())}
	}
}

// Spills is that of the frozen state.
func (h *Hashing) Spills() bool { return h.frozen.Spills() }

// Abandon leaves the replica out of this round.
func (h *Hashing) Abandon() {
	h.of.digests.hashing = false
	h.frozen.End()
}

// Finish takes the hash of State.
func (h *Hashing) Finish(sum uint64) {
	h.Abandon()
	g := h.of
	g.judge(g.digests.own.at, true)
	g.digests.own, g.digests.hashedAt = digest{g.replica.ID(), h.at, sum, h.source}, g.host.Ticks()
	g.replica.SendDigest(h.at, sum, h.source)
	g.judge(h.at, false)
}

// HearDigest takes in a message of that kind.
func (g *Group) HearDigest(m *consensus.Message) {
	heard := &g.digests.heard
	if d := (digest{m.From, consensus.Position{Term: m.LogTerm, Index: m.Index}, m.Hint, membership.ID(m.Commit)}); !slices.Contains(*heard, d) {
		*heard = append((*heard)[max(0, len(*heard)+1-digestsMax):], d)
		g.judge(d.at, false)
	}
}
