package archive

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// Contents are the bases and runs that some manifests list. The zero value is empty.
type Contents struct {
	bases map[placement.GroupID][]Base
	runs  map[placement.GroupID][]Step
}

// A Step is one run of one piece.
type Step struct {
	Piece *Piece
	Run   int // This is its place in Piece.Runs, and in the result of Piece.Split.
	// After is where the step before has ended, so only the entries after this index are to be applied.
	After uint64
}

// Of returns the step's run.
func (s Step) Of() Run { return s.Piece.Runs[s.Run] }

// A Path leads to a state of a group: load the base, and then apply the steps in order.
type Path struct {
	Base  Base
	Steps []Step
	Mark  placement.Mark // This is the highest that the base or the steps have.
}

// Add takes in a manifest.
func (c *Contents) Add(m *Manifest) {
	if c.bases == nil {
		c.bases, c.runs = map[placement.GroupID][]Base{}, map[placement.GroupID][]Step{}
	}
	for _, b := range m.Bases {
		c.bases[b.Group] = append(c.bases[b.Group], b)
	}
	for i := range m.Pieces {
		for j, run := range m.Pieces[i].Runs {
			c.runs[run.Group] = append(c.runs[run.Group], Step{Piece: &m.Pieces[i], Run: j})
		}
	}
}

// PathTo returns the shortest way to a group's state at a cut. Its last step has the cut's mark, at which marks.Cut.Replay stops.
// The contents must be those of every manifest from the From of the one that lists the cut, up to that one.
func (c *Contents) PathTo(g placement.GroupID, mark placement.Mark) (Path, error) {
	for _, b := range c.latestFirst(g) {
		if b.Mark >= mark {
			continue
		}
		if p := c.follow(b, mark); p.Mark >= mark {
			return p, nil
		}
	}
	return Path{}, fmt.Errorf("the archive has no base and entries that lead group %d to cut %d", g, mark)
}

// End returns the index to which the path leads.
func (p Path) End() uint64 {
	if len(p.Steps) == 0 {
		return p.Base.Index
	}
	return p.Steps[len(p.Steps)-1].Of().Last
}

// PathToEnd returns the way to the latest state of a group that the contents have, whether or not any cut has got that far.
func (c *Contents) PathToEnd(g placement.GroupID) (Path, error) {
	if bases := c.latestFirst(g); len(bases) > 0 {
		return c.follow(bases[0], ^placement.Mark(0)), nil
	}
	return Path{}, fmt.Errorf("the archive has no base of group %d", g)
}

// PathFrom goes on from a state that the reader has, which the base describes, until it has the mark or meets a hole.
func (c *Contents) PathFrom(b Base, mark placement.Mark) Path {
	c.latestFirst(b.Group)
	return c.follow(b, mark)
}

func (c *Contents) latestFirst(g placement.GroupID) []Base {
	slices.SortStableFunc(c.bases[g], func(a, b Base) int { return cmp.Compare(b.Index, a.Index) })
	slices.SortStableFunc(c.runs[g], func(a, b Step) int { return cmp.Compare(a.Of().After, b.Of().After) })
	return c.bases[g]
}

// follow goes from the base until it has the mark, or meets a hole.
func (c *Contents) follow(b Base, mark placement.Mark) Path {
	p, at := Path{Base: b, Mark: b.Mark}, b.Index
	for _, s := range c.runs[b.Group] {
		run := s.Of()
		if p.Mark >= mark || run.After > at {
			break
		}
		if run.Last > at {
			s.After, at = at, run.Last
			p.Steps, p.Mark = append(p.Steps, s), max(p.Mark, run.Mark)
		}
	}
	return p
}
