package group

import (
	"cmp"
	"slices"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/wire"
)

// Each replica judges all members by the digests that it hears, and the leader logs any doubt, so that it outlasts restarts.
// These are rules D1, D2, D4 and D5 of spec/README.md.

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

func (g *Group) ownFinding() consensus.Finding { return g.replica.Findings().Of(g.replica.ID()) }

func (g *Group) comparison() Comparison {
	switch f := g.ownFinding(); {
	case f.Disputed():
		return Comparison{Disputed, f.Tie}
	case f.Odd:
		return Comparison{Odd, f.Round}
	case f.Round != 0:
		return Comparison{Agrees, f.Round}
	}
	return Comparison{}
}

// judge draws what follows from the digests of one round. Two that differ are no tie while a third may yet come, unless the round is over.
func (g *Group) judge(at consensus.Position, over bool) {
	config := g.replica.Config()
	round := slices.DeleteFunc(append([]digest{g.digests.own}, g.digests.heard...), func(d digest) bool { return d.at != at || !config.Has(d.from) })
	sum, agreed := majorityIn(round, config)
	independent := agreed && haveTwoSources(round, sum)
	if agreed && !independent && g.anyDissents(round, sum) {
		agreed = false
	}
	if !agreed && !anyDiffer(round) || !independent && !over && g.awaitsDigest(round) {
		return
	}
	if own := g.digests.own; agreed && own.source != 0 && own.at == at && own.sum == sum && at.Index > g.digests.restored && (independent || g.hasEveryWitness(round)) {
		g.State().ForgetSource()
	}
	for _, d := range round {
		if agreed {
			g.note(consensus.Finding{ID: d.from, Round: at.Index, Odd: d.sum != sum, Sum: sum})
		} else {
			g.note(consensus.Finding{ID: d.from, Tie: at.Index})
		}
	}
}

func majorityIn(round []digest, config *membership.Config) (sum uint64, ok bool) {
	for _, d := range round {
		agrees := func(id membership.ID) uint64 {
			return wire.Bit(slices.ContainsFunc(round, func(other digest) bool { return other.from == id && other.sum == d.sum }))
		}
		if config.Reached(agrees) != 0 {
			return d.sum, true
		}
	}
	return 0, false
}

// haveTwoSources reports whether the states with that sum are more than copies of one, which would share whatever had gone wrong in it (D5).
func haveTwoSources(round []digest, sum uint64) bool {
	var sources []membership.ID
	for _, d := range round {
		if d.sum == sum {
			sources = append(sources, cmp.Or(d.source, d.from))
		}
	}
	return len(slices.Compact(sources)) > 1
}

// isWitness reports whether the member is a voter that is not known to be wrong.
func (g *Group) isWitness(id membership.ID) bool {
	return g.replica.Config().Votes(id) && !g.replica.Findings().Of(id).Odd
}

func (g *Group) anyDissents(round []digest, sum uint64) bool {
	return slices.ContainsFunc(round, func(d digest) bool { return d.sum != sum && g.isWitness(d.from) })
}

func (g *Group) hasEveryWitness(round []digest) bool {
	return !slices.ContainsFunc(g.replica.Config().Members(), func(id membership.ID) bool { return g.isWitness(id) && !hasDigest(round, id) })
}

func hasDigest(round []digest, of membership.ID) bool {
	return slices.ContainsFunc(round, func(d digest) bool { return d.from == of })
}

func anyDiffer(round []digest) bool {
	return slices.ContainsFunc(round, func(d digest) bool { return d.sum != round[0].sum })
}

// awaitsDigest reports whether the round lacks a voter that is within reach.
func (g *Group) awaitsDigest(round []digest) bool {
	config := g.replica.Config()
	return slices.ContainsFunc(config.Members(), func(id membership.ID) bool {
		return config.Votes(id) && g.host.Health(id.Node()).Linked && !hasDigest(round, id)
	})
}

// note takes in findings from any source. One that names this replica may be about its last process, which this one's digest then shows.
func (g *Group) note(news ...consensus.Finding) {
	g.replica.Note(news...)
	switch f, own := g.ownFinding(), g.digests.own; {
	case !f.Odd || f.Round != own.at.Index:
	case f.Sum == own.sum:
		g.replica.Note(consensus.SoundAfter(f.ID, f.Round))
	case g.digests.reported != f.Round:
		g.digests.reported = f.Round
		g.host.Logger().Error("this node's copy of a group differs from what most of its replicas hold: stop the node, and start it on an empty directory",
			"group", g.replica.Group(), "index", f.Round)
	}
}

// noteLogged takes in the findings that the state has.
func (g *Group) noteLogged() { g.note(consensus.DecodeFindings(g.state.Findings())...) }

// logFindings is for a leader that serves. A round in which all agree logs nothing, unless it ends a doubt.
func (g *Group) logFindings() {
	known := g.replica.Findings()
	if known.SameDoubts(g.reign.findings) || !g.host.Level().LogsVerdicts() || g.replica.Stalled() {
		return
	}
	g.propose()
	g.reign.findings = known
	g.reign.overlay.LogFindings(g.logTime(), known.Append(nil))
	g.propose()
}

// storedFindings reads the whole log, since a finding is true whether or not its entry is known to be committed.
func storedFindings(replica *consensus.Stored, snapshot *kv.State) consensus.Findings {
	all := consensus.DecodeFindings(snapshot.Findings())
	for _, entry := range replica.Proposed() {
		if logged, ok := kv.FindingsIn(entry); ok {
			all = all.With(consensus.DecodeFindings(logged)...)
		}
	}
	return all
}
