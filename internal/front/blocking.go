package front

import (
	"bytes"
	"context"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/resp"
)

// While a command may be blocked, its connection runs nothing else. It goes on reading, to notice if the client leaves.

// wantBytes is about what a leader keeps for each key that a command waits for.
const wantBytes = 256

// beginWait is for a call that may block.
func (c *conn) beginWait(k *call) {
	k.alone = true
	k.Interest, c.cutWait = context.WithCancelCause(context.Background())
	c.server.countWaits(1)
	c.socket.ProbePatiently()

	bytes := k.CountKeys() * wantBytes
	k.bytes += bytes
	c.hold(budget.Calls, bytes)
}

func (s *Server) countWaits(n int64) {
	if s.blocked.Add(n); s.isPlain() {
		s.AddLinks(int(n))
	}
}

func (k *call) Context() context.Context { return k.Interest.(context.Context) }

func (c *conn) waits() bool { return c.cutWait != nil }

// troubledTicksMax lets waits outlast a short stall.
const troubledTicksMax = 3

func (s *Server) isTroubled() bool {
	if s.isPlain() {
		return s.config.Plain.Trouble() != ""
	}
	member := s.member.Load()
	return member != nil && member.view().CutOff()
}

// checkTrouble ends the waits and subscriptions at a node that has been unable to serve for some time, so that their clients go elsewhere.
func (l *loop) checkTrouble() {
	if !l.server.isTroubled() {
		l.troubledTicks = 0
		l.server.wasWell.Store(true)
	} else if l.troubledTicks++; l.troubledTicks > troubledTicksMax {
		for c := range l.conns {
			if c.waits() && l.server.isPlain() { // At a cluster address, its group ends it.
				c.cutWait(resp.ErrRecalled)
			} else {
				c.leaveTroubledNode()
			}
		}
	}
}

// endWait is for the answer to such a call.
func (c *conn) endWait(k *call) {
	outlivedToken := k.WaitsOutTrouble() && !k.HasToken() && bytes.Contains(k.text, []byte(command.TokenTooOld.String()))
	if (k.Interest.Err() != nil || c.phase != serving || k.isDrained() || outlivedToken) && k.Outcome != group.Done {
		c.endWithout(k)
	}
	c.noteJob(k)
	c.cutWait(nil)
	c.cutWait = nil
	c.server.countWaits(-1)
	if k.Outcome == group.Done { // It was not the node that kept those commands waiting.
		c.inAt = c.loop.now
	}
}
