package survey

import (
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/libraries"
	"github.com/harrowgate/tappet/internal/resp"
)

// Groups is libraries.Groups for a client's command. Any address asks the leaders as a forwarder does.
type Groups struct{ Host }

func (g Groups) Ranges() ([]placement.SlotRange, error) { return clusterKeys(g).ranges() }

func (g Groups) Ask(s libraries.Step) (libraries.Holding, error) {
	step := s.Batch()
	b := &resp.Batch{Slot: step.Slot, Commands: step.Encoded(), Writes: step.Writes(), CameRound: g.CameRound()}
	if err := g.Forward(b); err != nil {
		if said := err.Error(); said == string(command.ErrFunctionsLevel) || strings.HasPrefix(said, "ERR unknown command") { // Release 1.1 says that.
			err = command.ErrFunctionsLevel
		}
		return libraries.Holding{}, err
	}
	return s.HoldingIn(&b.Reply), nil
}
