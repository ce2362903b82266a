// Package libraries reads and changes the catalog of functions, of which every group has a copy. The rules are in spec/functions.md.
// An address does that for its clients, and a node finishes a change that has been left in half.
package libraries

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
)

const (
	// changeTriesMax bounds how often a change begins again, each time because another has succeeded.
	changeTriesMax = 64
	stepsAtOnceMax = 32
)

// Groups is a way to reach the leaders. It is used side by side.
type Groups interface {
	// Ranges is a guess at the slots of each group. It may be empty.
	Ranges() ([]placement.SlotRange, error)
	// Ask has the group of the step's first slot run it. After an error, a write may yet run.
	Ask(Step) (Holding, error)
}

// A Step is command.ShowCatalog or command.OfferCatalog, for a run of slots.
type Step struct {
	placement.SlotRange
	Name string
	Args [][]byte
}

// Batch returns the step as a command.
func (s Step) Batch() command.Batch {
	b := command.New(s.Name, append([][]byte{fmt.Append(nil, s.Last)}, s.Args...)...)
	b.Slot = s.First
	return b
}

// A Holding is a run of slots, and the catalog that their group had while it served them. That may be only its CatalogID.
type Holding struct {
	placement.SlotRange
	Catalog []byte
	Stages  bool // The cluster's format level StagesCatalogs.
}

// HoldingIn takes a reply to the step that is no error.
func (s Step) HoldingIn(values *reply.Values) Holding {
	items := values.Cursor()
	items.Next() // This is the array.
	return Holding{placement.SlotRange{First: s.First, Last: uint16(items.Next().Int)}, slices.Clone(items.Next().Bytes), items.More()}
}

func (h Holding) id() command.CatalogID { return command.IDOf(string(h.Catalog)) }

func stepOf(slots placement.SlotRange, name string, args ...string) Step {
	s := Step{SlotRange: slots, Name: name}
	for _, arg := range args {
		s.Args = append(s.Args, []byte(arg))
	}
	return s
}

// Read returns the catalog that calls run. Any one group can say, since it waits as a call does (L6).
func Read(g Groups) (command.Catalog, error) {
	first, err := g.Ask(stepOf(placement.SlotRange{}, command.ShowCatalog, "whole"))
	if command.IsStaged(string(first.Catalog)) {
		first, err = g.Ask(stepOf(placement.SlotRange{}, command.ShowCatalog, "released"))
	}
	if err != nil && err != command.ErrFunctionsLevel {
		return command.Catalog{}, err
	}
	return command.DecodeCatalog(string(first.Catalog))
}

// Change returns once the result of an edit has taken effect, or else the edit's error. It may call that several times.
func Change(g Groups, edit func(*command.Catalog) error) error {
	for range changeTriesMax {
		all, current, err := finish(g)
		if err != nil {
			return err
		}
		next, err := edited(current, edit)
		if err != nil || next == current {
			return err
		}
		if slices.ContainsFunc(all, func(h Holding) bool { return h.Stages }) {
			next = command.Staged(next)
		}
		first, err := g.Ask(stepOf(placement.SlotRange{}, command.OfferCatalog, next, string(command.IDOf(current))))
		if err != nil {
			return err
		} else if first.id() != command.IDOf(next) {
			continue
		}
		if err := putInForce(g, all, next); err != nil {
			code, _, _ := strings.Cut(err.Error(), " ")
			return fmt.Errorf("UNCERTAIN one group answered %s; the change takes effect once every group is served", code)
		}
		return nil
	}
	return command.Failure("TRYAGAIN other clients keep changing the libraries")
}

// Finish completes any change that is under way (L8). It is safe at any time, and beside any number of others.
func Finish(g Groups) error {
	_, _, err := finish(g)
	return err
}

// finish returns what each group had, and the catalog that is now in force (L2).
func finish(g Groups) (all []Holding, current string, _ error) {
	ranges, err := g.Ranges()
	if err != nil {
		return nil, "", err
	} else if len(ranges) == 0 {
		ranges = []placement.SlotRange{{Last: placement.Slots - 1}}
	}
	if all, err = askAll(g, ranges, command.ShowCatalog, "id"); err != nil {
		return nil, "", err
	}
	newest := slices.MaxFunc(all, func(a, b Holding) int { return cmp.Compare(a.id(), b.id()) })
	if newest, err = g.Ask(stepOf(newest.SlotRange, command.ShowCatalog, "whole")); err != nil {
		return nil, "", err
	}
	catalog := string(newest.Catalog)
	return all, command.Released(catalog), putInForce(g, all, catalog)
}

// putInForce gives a catalog to every slot that had an older one, and only then releases it (L4).
func putInForce(g Groups, all []Holding, catalog string) error {
	if err := spread(g, all, catalog); err != nil || !command.IsStaged(catalog) {
		return err
	}
	_ = spread(g, all, command.Released(catalog)) // The change has taken effect. A group that misses this asks for it.
	return nil
}

func spread(g Groups, all []Holding, catalog string) error {
	var behind []placement.SlotRange
	for _, each := range all {
		if each.id() < command.IDOf(catalog) {
			behind = append(behind, each.SlotRange)
		}
	}
	_, err := askAll(g, behind, command.OfferCatalog, catalog)
	return err
}

// edited returns the next catalog, or the very same one if the edit changes nothing.
func edited(encoded string, edit func(*command.Catalog) error) (string, error) {
	catalog, err := command.DecodeCatalog(encoded)
	if err != nil {
		return "", err
	}
	before := catalog.Encode()
	if err := edit(&catalog); err != nil || catalog.Encode() == before {
		return encoded, err
	}
	catalog.Version++
	return catalog.Encode(), nil
}

// askAll sends a command to each group that turns out to have some of the slots. One that fails does not keep it from the others.
func askAll(g Groups, ranges []placement.SlotRange, name string, args ...string) (all []Holding, _ error) {
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(stepsAtOnceMax)
	whole := stepOf(placement.SlotRange{}, name, args...)
	for _, slots := range ranges {
		asking.Go(func() error {
			step := whole
			for step.SlotRange = slots; step.First <= step.Last; {
				found, err := g.Ask(step)
				if err != nil {
					return err
				}
				mu.Lock()
				all = append(all, found)
				mu.Unlock()
				step.First = found.Last + 1
			}
			return nil
		})
	}
	err := asking.Wait()
	return all, err
}
