package rescue

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

// This file alone judges whether the cluster's restore is over, and whether a log, or a file of a backup, ended before, during or after it (F7).

// A restore is what the logs show of the one that a cluster can have.
type restore struct {
	backup    kv.BackupID    // 0 if no log shows any
	closedAll bool           // It came as far as closing every group, so it found them all empty.
	opened    kv.Restoration // the record of some group that it has opened, if there is one
	// unfinished is only ever the word of groups that have their majority. A lost group's log may be of any age.
	unfinished bool
}

// restoreIn returns what the records of some logs or files show.
func restoreIn(inventories []*kv.Inventory) (r restore) {
	for _, in := range inventories {
		if in == nil {
			continue
		}
		if its := in.Restoration; its.Backup != 0 && !its.Backup.IsRefill() {
			r.backup, r.closedAll = its.Backup, r.closedAll || !its.Closed || kv.Progress(its.Progress).Files() > 0
			if !its.Closed {
				r.opened = its
			}
		}
	}
	return r
}

func (s *survey) judgeRestore(lost []placement.GroupID) restore {
	r := restoreIn(s.inventories)
	if r.backup == 0 {
		return r
	}
	var current []*kv.Inventory
	for i, in := range s.inventories {
		if g := placement.GroupID(i); in != nil && s.newest.Lives(g) && !slices.Contains(lost, g) {
			current = append(current, in)
		}
	}
	// Release 1.0 could leave a recovered group closed in a cluster that has served since.
	last := s.inventories[backup.Coordinator]
	over := last != nil && r.eraOf(last) == after && (last.Restoration.Backup == r.backup || last.Keys > 0)
	closed := func(in *kv.Inventory) bool { return r.eraOf(in) == during }
	mayBeLater := func(in *kv.Inventory) bool { return in.Restoration.Backup != 0 || in.Keys > 0 && tookSlots(in) }
	closing := !r.closedAll && len(current) > 0 && !slices.ContainsFunc(current, mayBeLater)
	r.unfinished = !over && (closing || slices.ContainsFunc(current, closed))
	return r
}

// An era is when a log ended, as compared with its group's part in the restore.
type era int

const (
	unknown era = iota
	before
	during
	after
)

func (r restore) eraOf(in *kv.Inventory) era {
	switch its := in.Restoration; {
	case its.Closed && !its.Backup.IsRefill():
		return during
	case its.Backup != 0:
		return after
	case r.backup == 0, in.Keys > 0 && !r.closedAll: // Those keys may have stopped the restore.
		return unknown
	case tookSlots(in) && (in.Keys > 0 || r.opened.Backup != 0 && !r.opened.ReachesTakers()): // A later split may have added the group.
		return unknown
	}
	return before
}

// outdatedFiles says which files of one of the cluster's own backups are from before the restore, given the files of all of them.
// The logs can only refuse a backup: a recovery replaces them, and a run that continues it must choose alike.
func (r restore) outdatedFiles(dir string, files, all []*kv.Inventory) ([]bool, error) {
	blank := !slices.ContainsFunc(files, func(in *kv.Inventory) bool { return in.Keys > 0 || in.Restoration.Backup != 0 })
	shown, outdated := restoreIn(all), make([]bool, len(files))
	for i, in := range files {
		outdated[i] = blank || shown.eraOf(in) == before
		if !outdated[i] && in.Keys > 0 && r.eraOf(in) == before {
			return nil, fmt.Errorf("%s is from before this cluster was restored; leave it out", dir)
		}
	}
	return outdated, nil
}

// tookSlots counts a Give too, which hides the Take of the same slots.
func tookSlots(in *kv.Inventory) bool {
	return slices.ContainsFunc(in.Tenures, func(run kv.TenureRun) bool { return run.Stage == kv.Taken || run.Stage == kv.Given })
}

// isWhole reports whether a group's log lacks nothing of a slot that a backup was to give it, or will yet be given that.
func (r restore) isWhole(g placement.GroupID, in *kv.Inventory, tenure kv.Tenure) bool {
	switch r.eraOf(in) {
	case before:
		return false
	case during:
		return r.unfinished
	}
	return !in.Restoration.Closed || tenure.KeptBy(g)
}

// recloses reports whether a lost group, whose log may be nil, is to begin empty and closed for the restore to fill.
func (r restore) recloses(in *kv.Inventory) bool {
	return r.unfinished && (in == nil || r.eraOf(in) == before || in.Restoration.Backup != r.backup && in.Keys == 0)
}

// recordFor returns the record of a group that goes on from its own log alone, if that log's is outdated.
func (r restore) recordFor(in *kv.Inventory) kv.Restoration {
	switch {
	case r.unfinished:
	case in == nil || in.Restoration.Backup == 0:
		return r.opened
	case in.Restoration.Closed: // It has given away the slots that it was waiting for.
		return cmp.Or(r.opened, kv.Restoration{Backup: in.Restoration.Backup.ForRefill()})
	}
	return kv.Restoration{}
}

// mayHaveMissed reports whether another cluster's backup may replace a log of unknown era. It never replaces one that has keys (F6).
func (s *survey) mayHaveMissed(r restore, g placement.GroupID, refill kv.BackupID) bool {
	if in := s.inventories[g]; in.Keys > 0 || r.eraOf(in) != unknown {
		return false
	}
	if r.backup == 0 {
		hasOtherKeys := func(in *kv.Inventory) bool { return in != nil && in.Keys > 0 && in.Restoration.Backup != refill }
		return !slices.ContainsFunc(s.inventories, hasOtherKeys)
	}
	return true
}

// An EmptyLogs is what the operator says of the groups whose logs are empty, and do not show whether they missed the restore.
type EmptyLogs struct {
	Refill, Keep []int
}

// missed reports whether such a backup does replace the log. If the group may be of a later split, whose keys were deleted, only the operator can tell.
func (s *survey) missed(r restore, g placement.GroupID, refill kv.BackupID) (missed, known bool) {
	if !s.mayHaveMissed(r, g, refill) {
		return false, true
	}
	if !tookSlots(s.inventories[g]) {
		return true, true
	}
	missed = slices.Contains(s.told.Refill, int(g))
	return missed, missed != slices.Contains(s.told.Keep, int(g))
}

func errEmptyLogs(groups []placement.GroupID) error {
	return fmt.Errorf("the logs of groups %s are empty, and do not show whether they missed the cluster's restore or their keys have been deleted since; "+
		"name each either with --refill, if its survivor has been down since before the restore, or else with --keep-empty", list(groups))
}
