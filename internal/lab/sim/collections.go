package sim

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/lab/collections"
)

const collectionPrefix = "collection:"

// useCollections makes one call on a hash, a set, a sorted set, a list or a stream.
func (s *simulation) useCollections(group int, hint **machine) {
	s.sendOnCollection(group, hint, collections.Draw(s.rand, key(group, collectionPrefix), s.calls))
}

func (s *simulation) sendOnCollection(group int, hint **machine, drawn collections.Call) *call {
	c := s.callOnCollection(group, drawn, command.New(drawn.Words[0], drawn.Words[1:]...))
	s.sendByHints(c, hint)
	return c
}

func (s *simulation) callOnCollection(group int, drawn collections.Call, batch command.Batch) *call {
	c := s.newCall(group, drawn.Op, drawn.Op.Kind != history.Get && s.chance(0.9))
	batch.Token = c.batch.Token
	c.batch, c.collection = batch, &drawn
	return c
}

// startLendingCollections keeps a copy of some collections in each roaming slot. Each call is a transaction that runs one command on
// all the copies, with any as its home. They must give the same replies, and the history has them as one.
func (s *simulation) startLendingCollections(gap time.Duration) {
	hints := slices.Repeat(s.machines[:1], len(roamingTags))
	s.every(gap, func() {
		if s.lulled {
			return
		}
		first := key(roamingTags[0], "")
		drawn, home := collections.Draw(s.rand, first+collectionPrefix+"lent:", s.calls), s.rand.IntN(len(roamingTags))
		var commands []command.Batch
		for _, tag := range slices.Concat(roamingTags[home:], roamingTags[:home]) {
			name := key(tag, strings.TrimPrefix(drawn.Words[1], first))
			commands = append(commands, command.New(drawn.Words[0], append([]string{name}, drawn.Words[2:]...)...))
		}
		s.sendByHints(s.callOnCollection(roamingTags[home], drawn, command.NewTransaction(commands...)), &hints[home])
	})
}

// lackedLevel reports whether a call on fields has come to a leader that had yet to hear of the cluster's level.
func (a *attempt) lackedLevel() bool {
	return a.hasOneCopy && slices.ContainsFunc(leavesOf(&a.Reply), func(v history.Value) bool { return strings.Contains(v.Text, "upgrade finish") })
}

func (s *simulation) readCollection(a *attempt) history.Outcome {
	items := leavesOf(&a.Reply)
	copies := a.Batch.Len()
	if a.hasOneCopy {
		copies = 1
		s.marks["hash of holds used"]++
	}
	each := len(items) / copies
	outcome, saw, possible := a.collection.Read(items[:each])
	for i := 1; i < copies; i++ {
		itsOutcome, itSaw, itsPossible := a.collection.Read(items[i*each:][:each])
		possible = possible && itsPossible && itsOutcome == outcome && slices.Equal(itSaw, saw) && each*copies == len(items)
		s.marks["copies of a collection agreed"]++
	}
	if !possible {
		s.violated("the history is not valid: %q got %v", a.collection.Words, items)
	}
	s.marks["collection used"]++
	a.Saw, a.items = saw, items
	return outcome
}

// unaudited picks out the effects that auditEffects does not work out afresh. Those on collections
// depend on their encodings, so only the history and the replicas' digests judge them.
func (s *simulation) unaudited(e kv.Effect) bool {
	mayVouch := e.Kind == kv.Vouch && s.plan.Level.KeepsAwaited() // Release 1.1 could not read one.
	return e.Kind == kv.Seed || e.Kind == kv.Mark || e.Kind == kv.Verdict || mayVouch || s.roaming != nil && handedOver(e) || bytes.Contains(e.Key, []byte(collectionPrefix))
}
