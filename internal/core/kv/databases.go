package kv

import "github.com/harrowgate/tappet/internal/core/placement"

// DatabaseKeys counts the keys of one numbered database, and those of them that have an expiry.
type DatabaseKeys struct {
	Number         placement.Database
	Keys, Expiring int
}

// Databases lists the numbered databases that have keys here.
func (s *State) Databases() (all []DatabaseKeys) {
	for d := placement.Database(1); d < placement.Databases; d++ {
		if keys := &s.slots.at(d.Slot(nil)).keys; keys.records > 0 {
			all = append(all, DatabaseKeys{d, keys.records, keys.expiring})
		}
	}
	return all
}
