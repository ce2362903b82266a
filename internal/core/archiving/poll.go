// Package archiving decides what the nodes write to the continuous archive. spec/archive.md has the rules.
//
// Every node has a Shipper, which turns the logs of the groups that it leads into pieces and bases. The node that leads group 0 also has a
// Sealer. That sends each node a Poll with every cut, and makes manifests of their Reports.
//
// It has no I/O and no clock. Package archiver gives it the real ones, and the simulator gives it seeded ones.
package archiving

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Poll brings a node the latest mark, and what the archive has so far. Polls and reports may be lost, repeated and overtaken.
type Poll struct {
	History archive.History `json:"history"`
	Mark    placement.Mark  `json:"mark"`
	Needs   []Need          `json:"needs"` // These are the cut's groups that may have a replica on the node.
	// Next is the manifest that comes next. It is 0 while the sealer has yet to read the archive, and the needs then have only their groups, and any Resume that a node has reported.
	Next   archive.Number `json:"next,omitempty"`
	Listed []string       `json:"listed,omitempty"` // The node need not report these objects again.
	Status Status         `json:"status"`

	// Asked is when it was sent, by the sealer's monotonic clock. It is 0 if the report is to have no Timing.
	Asked time.Duration `json:"asked,omitempty"`
	// Window says when the mark falls due, by the clock of that Process. Without one, the mark is logged at once.
	Window  marks.Window `json:"window,omitzero"`
	Process uint64       `json:"process,omitempty"`
}

// A Need is what the archive lacks of a group, by the manifests before Poll.Next.
type Need struct {
	Group placement.GroupID `json:"group"`
	// Resume is the index up to which the archive has the group's log unbroken. If it has later entries too, they follow HoleEnd.
	Resume  uint64 `json:"resume,omitempty"`
	HoleEnd uint64 `json:"hole_end,omitempty"`
	// Top is the latest entry that those manifests list, and Index is the later of that and the latest base.
	Top   consensus.Position `json:"top,omitzero"`
	Index uint64             `json:"index,omitempty"`
	Base  Urgency            `json:"base,omitempty"`
}

// An Urgency says whether the archive wants a new base of a group.
type Urgency uint8

const (
	Unwanted Urgency = iota
	Routine          // It would shorten a restore, or let old objects be pruned.
	Urgent           // No later cut can be sealed without it.
)

// A Report answers a Poll.
type Report struct {
	History archive.History `json:"history"`
	// Marked has the highest mark that the node has seen each of the poll's groups commit.
	Marked map[placement.GroupID]placement.Mark `json:"marked,omitempty"`
	// Kept has the latest few whose windows each has kept.
	Kept   map[placement.GroupID][]placement.Mark `json:"kept,omitempty"`
	Timing Timing                                 `json:"timing,omitzero"`
	// Resumes answers a poll with no Next. So a node that restarts while the place is down learns from the others what it need not keep.
	Resumes map[placement.GroupID]uint64 `json:"resumes,omitempty"`
	// These are stored, and no manifest is known to list them.
	Pieces []StoredPiece  `json:"pieces,omitempty"`
	Bases  []archive.Base `json:"bases,omitempty"`
	// Forked says that a group's log has gone back, and differs from the one in the archive.
	Forked  bool   `json:"forked,omitempty"`
	Trouble string `json:"trouble,omitempty"` // This is why the node's last write to the place failed.
}

// A StoredPiece is a piece in the folder of the manifest Next.
type StoredPiece struct {
	archive.Piece
	Next archive.Number `json:"next"`
}

// cutsPerPiece is how many cuts go by between one piece of a node and the next. All nodes close theirs at the same marks.
const cutsPerPiece = 4
