package survey

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file reads and changes the catalog of functions, of which every group has a copy. The rules are in spec/functions.md.
// Any address asks the leaders as a forwarder does.

// changeTriesMax bounds how often a change begins again, each time because another has succeeded.
const changeTriesMax = 64

// A holding is a run of slots, and the catalog that their group had while it served them.
type holding struct {
	placement.SlotRange
	id command.CatalogID
}

func byAge(a, b holding) int { return cmp.Compare(a.id, b.id) }

// ReadCatalog returns the oldest that any group has, so all that it lists can be called for every key (L6).
func ReadCatalog(h Host) (command.Catalog, error) {
	all, err := holdings(h)
	if err == command.ErrFunctionsLevel {
		return command.Catalog{}, nil
	} else if err != nil {
		return command.Catalog{}, err
	}
	oldest, err := fetchCatalog(h, slices.MinFunc(all, byAge))
	if err != nil {
		return command.Catalog{}, err
	}
	return command.DecodeCatalog(oldest)
}

// ChangeCatalog returns once every group has the result of an edit, or else the edit's error. It may call that several times.
func ChangeCatalog(h Host, edit func(*command.Catalog) error) error {
	for range changeTriesMax {
		all, err := holdings(h)
		if err != nil {
			return err
		}
		newest, err := fetchCatalog(h, slices.MaxFunc(all, byAge))
		if err != nil {
			return err
		}
		next, refusal := edited(newest, edit)
		if refusal != nil {
			return cmp.Or(spread(h, all, newest), refusal)
		}
		if next != newest {
			_, taken, err := askForRun(h, placement.SlotRange{}, command.OfferCatalog, next, string(command.IDOf(newest)))
			if err != nil {
				return err
			} else if command.CatalogID(taken) != command.IDOf(next) {
				continue
			}
		}
		return spread(h, all, next)
	}
	return resp.ServerError("TRYAGAIN other clients keep changing the libraries")
}

// edited returns the very same catalog if the edit changes nothing.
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

// holdings covers every slot.
func holdings(h Host) (all []holding, _ error) {
	ranges, err := clusterKeys{h}.ranges()
	if err != nil {
		return nil, err
	} else if len(ranges) == 0 {
		ranges = []placement.SlotRange{{Last: placement.Slots - 1}}
	}
	var mu sync.Mutex
	err = sideBySide(len(ranges), func(i int) error {
		found, err := askThroughout(h, ranges[i], command.ShowCatalog, "id")
		mu.Lock()
		defer mu.Unlock()
		all = append(all, found...)
		return err
	})
	return all, err
}

// fetchCatalog may return a newer one than the holding names.
func fetchCatalog(h Host, from holding) (string, error) {
	_, catalog, err := askForRun(h, from.SlotRange, command.ShowCatalog, "whole")
	return catalog, err
}

// spread gives the catalog to the slots that had an older one (L4).
func spread(h Host, all []holding, catalog string) error {
	behind := slices.DeleteFunc(all, func(each holding) bool { return each.id >= command.IDOf(catalog) })
	err := sideBySide(len(behind), func(i int) error {
		_, err := askThroughout(h, behind[i].SlotRange, command.OfferCatalog, catalog)
		return err
	})
	if err != nil {
		code, _, _ := strings.Cut(err.Error(), " ")
		return fmt.Errorf("UNCERTAIN one group answered %s, so some keys may still get the earlier functions; send it again", code)
	}
	return nil
}

// askThroughout sends a command to each group that turns out to have some of the slots.
func askThroughout(h Host, slots placement.SlotRange, name string, args ...string) (found []holding, _ error) {
	for slots.First <= slots.Last {
		last, id, err := askForRun(h, slots, name, args...)
		if err != nil {
			return nil, err
		}
		found = append(found, holding{placement.SlotRange{First: slots.First, Last: last}, command.CatalogID(id)})
		slots.First = last + 1
	}
	return found, nil
}

// askForRun sends a command to the group of the first slot. It returns the last slot for which that has answered.
func askForRun(h Host, slots placement.SlotRange, name string, args ...string) (last uint16, answer string, _ error) {
	step := command.New(name, append([]string{fmt.Sprint(slots.Last)}, args...)...)
	b := &resp.Batch{Slot: slots.First, Commands: step.Encoded(), Writes: step.Writes(), CameRound: h.CameRound()}
	if err := h.Forward(b); err != nil {
		if said := err.Error(); said == string(command.ErrFunctionsLevel) || strings.HasPrefix(said, "ERR unknown command") { // Release 1.1 says that.
			err = command.ErrFunctionsLevel
		}
		return 0, "", err
	}
	items := b.Reply.Cursor()
	items.Next() // This is the array.
	return uint16(items.Next().Int), string(items.Next().Bytes), nil
}
