package importer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"

	"github.com/harrowgate/tappet/internal/dispatch"
)

// This file finds out whether anybody else has written to the target. That does not name the keys that change,
// but each node counts its commands, and the import knows how many it has sent. See journal/following.md.

// tallyPatience is how long a node that is down can hold up a tally.
const tallyPatience = 500 * time.Millisecond

// A tally stays the same for as long as only this import writes to the target. It also changes if a write is sent twice, or a node comes or goes.
type tally struct {
	nodes  string // This has their run_ids. It is empty unless they lead all the groups.
	writes int64  // They have answered so many more than this import has sent.
}

func (t tally) follows(earlier tally) bool { return t.nodes != "" && t == earlier }

// tally must not be called while a write of the import's is under way.
func (t *tappet) tally(ctx context.Context) tally {
	ctx, cancel := context.WithTimeout(ctx, tallyPatience)
	defer cancel()
	var nodes []string
	writes, led, groups := -t.writesSent.Load(), 0, 0
	for answer := range (*dispatch.Client)(t.client).AskLeaders(ctx, "INFO", "server", "tappet", "commandstats") {
		if fieldIn(answer.Text, "redis_mode") == "standalone" { // A proxy or a plain address counts only the commands that are sent to it.
			return tally{}
		}
		id := fieldIn(answer.Text, "run_id")
		if id == "" || slices.Contains(nodes, id) { // A node may have two addresses.
			continue
		}
		nodes = append(nodes, id)
		for name, calls := range callsIn(answer.Text) {
			if mayWrite(name) {
				writes += calls
			}
		}
		var here int
		_, _ = fmt.Sscanf(fieldIn(answer.Text, "groups_counted"), "%d/%d", &here, &groups) // Otherwise it counts for no group.
		led += here
	}
	if led == 0 || led < groups {
		return tally{}
	}
	slices.Sort(nodes)
	return tally{strings.Join(nodes, " "), writes}
}

// mayWrite takes a name from INFO commandstats. The flushes of database 0 are not commands of one group, and so have no row.
func mayWrite(name string) bool {
	row := command.Lookup([]byte(name))
	return row != nil && row.Flags&command.Write != 0 || name == "flushall" || name == "cluster|flushkeys"
}

// checkOthers makes a gap if the copies may have been changed. While the import follows, comparing them takes at most a fifth of the time.
func (f *follower) checkOthers(ctx context.Context, isLast bool) {
	if f.SharedTarget {
		return
	}
	f.hasOthers = !f.tappet.tally(ctx).follows(f.lastPass.tally)
	isDue := !f.isFinishing() && time.Since(f.lastPass.began) > 5*f.lastPass.took
	if isLast { // A target that is in use is never still, so one comparison after the source's last write must do.
		isDue = f.lastPass.began.Before(f.askedAt) || f.lastPass.began.Before(f.lastWrite.heard)
	}
	if f.hasOthers && isDue {
		f.gap = "somebody else may have written to the target (give --shared-target if others use it, but leave the copies alone)"
	}
}
