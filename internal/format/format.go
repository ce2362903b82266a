// Package format numbers the versions of everything that nodes write to their disks and send to each other.
//
// A cluster has one level, which its map holds. A build speaks a range of levels, and writes only at the level of its cluster.
// So neighbouring releases can serve side by side, and a node can go back to the earlier one until the level is raised.
// A release speaks its own level and at least the one before, so a running cluster can be upgraded one release at a time.
//
// To change a format, add a level to Spoken, and write the new form only where the map has that level. That includes new fields of
// the map, which an older controller would drop. Read both forms at any level, since the map reaches the nodes at different times,
// and make the new one something that an older build refuses. Leave the number in a directory's identity and in a stream's hello
// as it is, unless the older build could misread what follows it.
package format

import "fmt"

// A Level is one version of the directory, the log, the snapshots, the map and the messages between nodes, all taken together.
type Level uint8

// First is the first level. Builds before it numbered their directories up to 7 and their messages up to 9, separately,
// so it cannot be mistaken for any of those.
const First Level = 10

// Second is the level of release 1.1.
const Second Level = 11

// Third is the level of release 1.2.
const Third Level = 12

// Fourth is the level of this release. Code asks for one of its forms by a predicate of features.go, and never names the level itself.
const Fourth Level = 13

// Spoken is the levels at which this build can serve. What was stored at an earlier one is still read, and taken to be at the oldest of these.
var Spoken = Range{Second, Fourth}

// A Range is the levels from Oldest to Newest, both included.
type Range struct {
	Oldest Level `json:"oldest"`
	Newest Level `json:"newest"`
}

// Has reports whether the level is in the range.
func (r Range) Has(level Level) bool { return r.Oldest <= level && level <= r.Newest }

// Shared returns the levels that are in both ranges, and whether there are any.
func (r Range) Shared(other Range) (Range, bool) {
	both := Range{max(r.Oldest, other.Oldest), min(r.Newest, other.Newest)}
	return both, both.Oldest <= both.Newest
}

func (r Range) String() string {
	switch {
	case r.Newest < First:
		return "a protocol from before format levels"
	case r.Oldest == r.Newest:
		return fmt.Sprint("format level ", r.Newest)
	}
	return fmt.Sprintf("format levels %d to %d", r.Oldest, r.Newest)
}
