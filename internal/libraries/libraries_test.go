package libraries

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/format"
)

// oneGroup has all the slots.
type oneGroup struct {
	*kv.State
	level format.Level
}

func (oneGroup) Ranges() ([]placement.SlotRange, error) { return nil, nil }

func (g oneGroup) Ask(s Step) (Holding, error) {
	var runner command.Runner
	var r command.Reply
	overlay := kv.NewOverlay(g.State)
	draft := overlay.Draft(g.Now() + 1)
	runner.TellStandingWith(func() command.Standing { return command.Standing{Slots: placement.EvenSlots(1)} })
	runner.WriteAt(g.level)
	runner.Run(draft, new(s.Batch()), command.Clocks{}, &r)
	draft.Admit()
	g.Apply(overlay.Seal())
	if first := r.First(); first.Kind != reply.Array {
		return Holding{}, command.Failure(r.Err.String() + string(first.Bytes))
	}
	return s.HoldingIn(&r.Values), nil
}

// overtaken has another sender's equal offer arrive just before the first.
type overtaken struct {
	Groups
	hasBeen bool
}

func (g *overtaken) Ask(s Step) (Holding, error) {
	if s.Name == command.OfferCatalog && !g.hasBeen {
		g.hasBeen = true
		_, _ = g.Groups.Ask(s)
	}
	return g.Groups.Ask(s)
}

// B3245.
func TestOfTwoEqualChangesOnlyOneSucceeds(t *testing.T) {
	for _, level := range []format.Level{format.Third, format.Fourth} {
		g := &overtaken{Groups: oneGroup{kv.New(), level}}
		err := Change(g, func(c *command.Catalog) error { return c.Load(command.Library{Name: "app"}, false) })
		if catalog, _ := Read(g); err != command.Failure("ERR Library 'app' already exists") || len(catalog.Libraries) != 1 {
			t.Errorf("at level %d, the second got %v, and the catalog is %+v", level, err, catalog)
		}
	}
}
