package backup

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// Groups are copied at different instants, so a slot that was changing groups may be in two files, or in none.
// A cover finds the file that has each slot's latest keys. Files may be noted side by side, but not while it is being read.
type cover struct {
	mu    sync.Mutex
	files map[placement.GroupID][]slotInFile
}

type slotInFile struct {
	slot uint16
	kv.Tenure
	keys  int
	inUse bool // It has keys or feeds.
}

// note takes in a group's file, in place of any earlier one.
func (c *cover) note(group placement.GroupID, state *kv.State) {
	slots := []slotInFile{}
	for tx := range state.Used() {
		slots = append(slots, slotInFile{tx.Slot(), tx.Tenure(), tx.Count(), tx.Count() > 0 || len(tx.Declarations().Feeds) > 0})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.files == nil {
		c.files = map[placement.GroupID][]slotInFile{}
	}
	c.files[group] = slots
}

// latestCopies has the recency of each slot's latest copy.
type latestCopies [kv.Slots]int64

func (l *latestCopies) has(slot uint16, t kv.Tenure) bool { return t.Recency() == l[slot] }

func (c *cover) latest() *latestCopies {
	latest := new(latestCopies)
	for _, file := range c.files {
		for _, s := range file {
			latest[s.slot] = max(latest[s.slot], s.Recency())
		}
	}
	return latest
}

// tenure returns the one that a group's file has for a slot.
func (c *cover) tenure(group placement.GroupID, slot uint16) kv.Tenure {
	file := c.files[group]
	if i, found := slices.BinarySearchFunc(file, slot, func(s slotInFile, slot uint16) int { return cmp.Compare(s.slot, slot) }); found {
		return file[i].Tenure
	}
	return kv.Tenure{}
}

// holders returns, for each home slot, the group whose file has its latest copy, or 0 if none shows any.
func (c *cover) holders() []placement.GroupID {
	latest, holders := c.latest(), make([]placement.GroupID, placement.Slots)
	for _, group := range slices.Sorted(maps.Keys(c.files)) {
		for _, s := range c.files[group] {
			if latest.has(s.slot, s.Tenure) && (s.inUse || s.Recency() > 0) {
				holders[placement.Home(s.slot)] = group
			}
		}
	}
	return holders
}

// keys counts those that a restore would write.
func (c *cover) keys() (n int64) {
	latest := c.latest()
	for _, file := range c.files {
		for _, s := range file {
			if latest.has(s.slot, s.Tenure) {
				n += int64(s.keys)
			}
		}
	}
	return n
}

// lacking returns the groups that may have later keys of some slot than any file has.
func (c *cover) lacking() []placement.GroupID {
	latest, takers := c.latest(), map[placement.GroupID]bool{}
	for slot, handoff := range c.lastHandoffs() {
		if latest[slot] < (kv.Tenure{Stage: kv.Taken, Version: handoff.Version}).Recency() {
			takers[handoff.Partner] = true
		}
	}
	return slices.Sorted(maps.Keys(takers))
}

// lastHandoffs returns the tenure of each slot's last giver. The takers of earlier handoffs have passed the slot on.
// A giver's own keys are the latest only if the taker's file shows that it had not taken them.
func (c *cover) lastHandoffs() map[uint16]kv.Tenure {
	last := map[uint16]kv.Tenure{}
	for _, file := range c.files {
		for _, s := range file {
			dropped := s.Stage == kv.Dropped || s.Stage == kv.Staged && s.Version > 0
			handedOn := dropped || s.Stage == kv.Given && c.files[s.Partner] == nil
			if handedOn && s.Version > last[s.slot].Version {
				last[s.slot] = s.Tenure
			}
		}
	}
	return last
}
