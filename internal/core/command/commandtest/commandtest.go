// Package commandtest runs commands with no log, for the tests of other packages.
package commandtest

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// Run runs op at the state's own log time and the given Unix millisecond, and applies its effects at once.
func Run(s *kv.State, op command.Op, wall int64, r *command.Reply) {
	var runner command.Runner
	if !op.Writes() {
		runner.Read(s, op, s.Now(), r)
		return
	}
	overlay := kv.NewOverlay(s)
	draft := overlay.Draft(s.Now())
	runner.Run(draft, op, command.Clocks{Wall: wall, Agreed: wall}, r)
	draft.Admit()
	s.Apply(overlay.Seal())
}
