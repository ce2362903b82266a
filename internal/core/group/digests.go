package group

import (
	"io"
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/wire"
)

// Now and then the leader logs an entry that asks for a digest. Each replica freezes its state just after that entry,
// has it hashed off the loop, and tells the others. It then judges itself, so a leader is judged like any other.
// Digests are compared only at one position, and any replica may miss a round. No request waits for any of this.

const (
	digestsMax        = 32  // These are kept, which is a few rounds' worth.
	resendDigestTicks = 500 // A digest may be lost on its way.

	// Retry records from before release 1.0 may differ between replicas, so a leader compares records only once all are its own.
	recordLifeMax = 2*kv.RetryWindowMillis*time.Millisecond + time.Second
)

// A Verdict says how a replica's state compared with the others', in the latest round that had a result.
type Verdict string

const (
	Uncompared Verdict = ""
	Agrees     Verdict = "agrees"   // A majority of the voters have the same state.
	Odd        Verdict = "odd"      // A majority of the voters have another.
	Disputed   Verdict = "disputed" // Some replica has another, and no majority is known to agree.
)

// Differs reports whether the replica's state may be the wrong one.
func (v Verdict) Differs() bool { return v == Odd || v == Disputed }

// A Comparison is a verdict, and the index at which it was reached.
type Comparison struct {
	Verdict Verdict `json:"verdict"`
	Index   uint64  `json:"index"`
}

// A Hashing is a state that is being hashed.
type Hashing struct {
	State io.WriterTo
	loan  *kv.Loan
	of    *Group
	at    consensus.Position
}

type digest struct {
	from membership.ID
	at   consensus.Position
	sum  uint64
}

type digests struct {
	toHash     *Hashing // The host has yet to take it.
	hashing    bool     // That one, or the last that the host took, has not ended.
	own        digest   // The latest.
	heard      []digest // The oldest is first.
	comparison Comparison
}

// TickDigests has a leader ask for a digest once in each period, and when an odd replica has restarted, unless the period is 0.
// If it returns a state, the host must end that Hashing.
func (g *Group) TickDigests(period time.Duration) (toHash *Hashing) {
	if period > 0 && g.replica.Serving() && !g.slicing() && (g.replica.RechecksOdd() || g.round(g.logTime(), period) > g.round(g.reign.askedAt, period)) {
		g.askForDigest()
	}
	if own := g.digests.own; own.at.Index != 0 && g.host.Ticks()%resendDigestTicks == 0 {
		g.replica.SendDigest(own.at, own.sum)
	}
	toHash, g.digests.toHash = g.digests.toHash, nil
	return toHash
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

func (g *Group) anyAsksForDigest(entries consensus.Entries) bool {
	for at, entry := range entries.All() {
		if at.Index <= g.replayed {
			return false
		}
		if kv.AsksForDigest(entry) {
			return true
		}
	}
	return false
}

// beginHashing is for the moment at which an entry that asks for a digest has been applied.
func (g *Group) beginHashing(at consensus.Position, entry []byte) {
	if !g.digests.hashing {
		loan := g.state.Lend(nil)
		g.digests.hashing, g.digests.toHash = true, &Hashing{loan.Compared(entry), loan, g, at}
	}
}

// Abandon leaves the replica out of this round.
func (h *Hashing) Abandon() {
	h.of.digests.hashing = false
	h.of.EndLoan(h.loan)
}

// Finish takes the hash of State.
func (h *Hashing) Finish(sum uint64) {
	h.Abandon()
	g := h.of
	g.digests.own = digest{g.replica.ID(), h.at, sum}
	g.replica.SendDigest(h.at, sum)
	g.judgeState()
}

// HearDigest takes in a message of that kind.
func (g *Group) HearDigest(m *consensus.Message) {
	heard := &g.digests.heard
	if d := (digest{m.From, consensus.Position{Term: m.LogTerm, Index: m.Index}, m.Hint}); !slices.Contains(*heard, d) {
		*heard = append((*heard)[max(0, len(*heard)+1-digestsMax):], d)
		g.judgeState()
	}
}

func (g *Group) judgeState() {
	d := &g.digests
	verdict := verdictOn(d.own, d.heard, g.replica.Config())
	if verdict == Uncompared {
		return
	}
	now := Comparison{verdict, d.own.at.Index}
	if verdict == Odd && now != d.comparison {
		g.host.Logger().Error("this node's copy of a group differs from what most of its replicas hold: stop the node, and start it on an empty directory",
			"group", g.replica.Group(), "index", now.Index)
	}
	d.comparison = now
	all := append([]digest{d.own}, d.heard...)
	for _, one := range all {
		if one.at != d.own.at {
			continue
		}
		if its := verdictOn(one, all, g.replica.Config()); its == Odd || its == Agrees {
			g.replica.SetOdd(one.from, its == Odd)
		}
	}
}

func verdictOn(own digest, heard []digest, config *membership.Config) Verdict {
	if own.at.Index == 0 {
		return Uncompared
	}
	round := slices.DeleteFunc(append([]digest{own}, heard...), func(d digest) bool { return d.at != own.at || !config.Has(d.from) })
	verdict := Uncompared
	for _, d := range round {
		ofMajority := config.Reached(func(id membership.ID) uint64 { return wire.Bit(slices.Contains(round, digest{id, d.at, d.sum})) }) != 0
		switch {
		case ofMajority && d.sum == own.sum:
			return Agrees
		case ofMajority:
			return Odd
		case d.sum != own.sum:
			verdict = Disputed
		}
	}
	return verdict
}
