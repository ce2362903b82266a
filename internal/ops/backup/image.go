package backup

import (
	"context"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Source is what can be restored: a backup, or one moment of an archive.
type Source interface {
	Open(context.Context) (*Image, error)
}

// An Image is a copy of each of a cluster's groups. Only a few of them are in memory at a time.
type Image struct {
	Manifest
	Name string // for messages
	// ID depends on the contents alone, so that a restore can go on from another copy. Its lowest bit is set.
	ID kv.BackupID
	// Load returns a new copy of a group's state, for each group from 1 to Groups. It may be called for several at once. The caller closes the state.
	Load func(context.Context, placement.GroupID) (*kv.State, error)
	// Check is told how many keys there are, once every group has been loaded. It fails unless that was all of the image.
	Check func(keys int64) error
	Close func() error
	// Forgotten are outcomes that the groups no longer have, but that loans in other groups may need.
	Forgotten []*command.Outcome

	// These are known once the image has been verified.
	outcomes []*command.Outcome
	loans    []command.Attempt
	times    []time.Duration  // This has each group's log time, from group 1.
	marks    []placement.Mark // Likewise, its last mark.
	eras     []uint64         // Likewise, the era of its duty.
	era      uint64           // This is the latest of those.
	latest   *kv.LatestCopies
	catalog  string // the newest that any group has
	cover    *cover
	contents // only if it is one of several in a Refill
}

// settled loads a group, and ends its loans as their homes would. A salvaged backup or a cut may have some.
func (a *Image) settled(ctx context.Context, group placement.GroupID) (*kv.State, error) {
	state, err := a.Load(ctx, group)
	if err == nil {
		command.Settle(state, group, a.outcomes)
	}
	return state, err
}

// Loaded ends a Load. It closes a state that has been read in full, but has failed a later check.
func Loaded(state *kv.State, err error) (*kv.State, error) {
	if err == nil {
		return state, nil
	}
	if state != nil {
		state.Close()
	}
	return nil, err
}
