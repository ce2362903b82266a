package sim

import (
	"bytes"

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
	c := s.newCall(group, drawn.Op, drawn.Op.Kind != history.Get && s.chance(0.9))
	token := c.batch.Token
	c.batch, c.collection = command.New(drawn.Words[0], drawn.Words[1:]...), &drawn
	c.batch.Token = token
	s.sendByHints(c, hint)
	return c
}

func (s *simulation) readCollection(a *attempt) history.Outcome {
	items := leavesOf(&a.Reply)
	outcome, saw, possible := a.collection.Read(items)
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
	return e.Kind == kv.Seed || s.roaming != nil && handedOver(e) || bytes.Contains(e.Key, []byte(collectionPrefix))
}
