// Package importer copies a running Redis or Valkey into a cluster, or a cluster into one of those, with ordinary commands on both sides.
//
// The first pass creates each key that the target lacks. The second reads every key back from both sides, and mends those that
// have changed at the source meanwhile. Then the target's keys are listed, to find those that the source has since deleted.
// Each key appears whole or not at all, so a copy keeps no state on disk, and can simply be run again.
// An import may then go on to follow its source: see follow.go.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/base/pause"
)

// placesMax is the number of large keys that may be on their way at a time.
const placesMax = 128

// A Copy says what to copy, and how.
type Copy struct {
	Source, Target Side
	// Database, if it is set, is the only one of the source's to copy.
	Database *int
	Moves    Moves

	DryRun  bool // It reads everything, and writes nothing.
	Replace bool // It overwrites the keys for which the target has other values.
	Prune   bool // It deletes the target's keys that the source lacks.
	// SharedTarget tells a follower that the writes of others to the target do not concern its copies.
	SharedTarget bool
	// KeysPerSecond, if it is not 0, holds each pass to that rate.
	KeysPerSecond int

	// Progress is told in a line how the work is going, and LeftOut of each key that cannot be copied. Neither is called twice at a time.
	Progress func(line string)
	LeftOut  func(database int, key, why string)
}

// A Result counts keys.
type Result struct {
	Equal   int64 // They were found to be the same on both sides. In a dry run, they can be copied.
	LeftOut int64
	Written int64
	Others  int64 // The target has them, and the source does not.
	// Notes are sentences about what the counts do not show.
	Notes []string
}

// A side is a server, and what it last said of itself. That changes only between passes.
type side struct {
	server
	survey
	role  role
	first survey
}

// look surveys the side again.
func (s *side) look(ctx context.Context) error {
	v, err := s.server.survey(ctx)
	if err == nil {
		s.survey = v
	}
	return err
}

// confirm fails if the side may have lost or moved keys since the run began.
func (s *side) confirm(ctx context.Context) error {
	if err := s.look(ctx); err != nil {
		return err
	}
	return s.continues(s.first, s.role)
}

// A run is a Copy under way.
type run struct {
	Copy
	source, target side
	places         *semaphore.Weighted
	limiter        *rate.Limiter // It is nil if there is no limit.
	ledger         ledger
	queues         jobQueues
	telling        sync.Mutex

	done, equal, leftOut, written, others, outlasting, hyperLogLogs atomic.Int64
}

// begin surveys both sides. The run must be closed even if that fails.
func (c Copy) begin(ctx context.Context) (*run, error) {
	r := &run{Copy: c, places: semaphore.NewWeighted(placesMax)}
	r.source = side{server: c.Source.connect(ctx, asSource), role: asSource}
	r.target = side{server: c.Target.connect(ctx, asTarget), role: asTarget}
	if c.KeysPerSecond > 0 {
		r.limiter = rate.NewLimiter(rate.Limit(c.KeysPerSecond), 1+c.KeysPerSecond/100)
	}
	for _, s := range []*side{&r.source, &r.target} {
		if err := s.look(ctx); err != nil {
			return r, err
		}
		s.first = s.survey
	}
	if c.Prune && !slices.ContainsFunc(r.source.shards, func(s shard) bool { return r.wants(s.database) }) {
		return r, errors.New("the source has no keys, so --prune would only empty the target; check the source's URL")
	}
	return r, r.checkMoves(ctx)
}

func (r *run) close() {
	r.source.close()
	r.target.close()
}

// Run returns an error if it could not go through all the keys.
func (c Copy) Run(ctx context.Context) (Result, error) {
	r, err := c.begin(ctx)
	defer r.close()
	if err == nil && !c.DryRun {
		if err = r.pass(ctx, creating); err == nil {
			err = r.awaitReplication(ctx)
		}
	}
	if err == nil && !maps.Equal(r.source.origins, r.source.first.origins) { // The check would take older values for changes.
		err = errRestarted(asSource)
	}
	r.source.first.slots = r.source.slots // The check finds any key that the first pass has missed.
	changes, written := r.source.changes, r.written.Load()
	if r.ledger.check++; err == nil {
		err = r.pass(ctx, checking(job.check, job.countEqual, r.leaveOut))
	}
	if err == nil && !c.DryRun { // Otherwise the master's writes during the check could go unmentioned.
		err = r.awaitReplication(ctx)
	}
	if err == nil { // Only the sweep deletes, and it must not take a key that was evicted, lost or moved for one that was deleted.
		err = r.source.confirm(ctx)
	}
	if err == nil {
		err = r.sweep(ctx, job.sweep)
	}
	if err == nil {
		err = r.target.confirm(ctx)
	}
	if err == nil {
		err = cmp.Or(r.source.confirm(ctx), r.source.checkReplicas(), r.target.checkReplicas())
	}
	if err != nil {
		return Result{}, err
	}
	var notes []string
	if cannotTell := changes == ""; !c.DryRun && (r.source.changes != changes || cannotTell && r.written.Load() != written) {
		notes = append(notes, "The source was written to during the check, so the copy may be behind. Stop its writers, and run this again with --replace, and with --prune unless the target has keys of its own.")
	} else if cannotTell && !c.DryRun {
		notes = append(notes, "Each key was compared once. The copy lacks whatever has been written to the source since.")
	}
	return r.result(notes...), nil
}

// awaitReplication surveys the source until it next hears from its master, if it has one. A replica takes a minute
// to notice that its link has gone silent, while even an idle master sends it something every 10 s.
func (r *run) awaitReplication(ctx context.Context) error {
	err := r.source.look(ctx)
	offset := r.source.replicaOffset
	if err != nil || offset == "" {
		return err
	}
	for deadline := time.Now().Add(silenceMax); time.Now().Before(deadline); pause.For(ctx, 250*time.Millisecond) {
		if err := r.source.look(ctx); err != nil || r.source.replicaOffset != offset {
			return err
		}
	}
	return errStaleReplica
}

func (r *run) wants(database int) bool { return r.Database == nil || *r.Database == database }

func (r *run) result(notes ...string) Result {
	if i := slices.IndexFunc(r.source.shards, func(s shard) bool { return !r.wants(s.database) }); i >= 0 {
		notes = append(notes, fmt.Sprintf("The URL names one database, so others, such as %d, are left out.", r.source.shards[i].database))
	}
	if r.source.replicaOffset != "" {
		notes = append(notes, "The source is a replica. The keys were compared with it, and not with its master. Keys that the master evicted before they were read are missing, so see that its evicted_keys has not risen.")
	}
	if n := r.outlasting.Load(); n > 0 {
		notes = append(notes, fmt.Sprintf("%d keys have equal values but expire later in the target, as they do after an outage. --replace gives them the source's expiry.", n))
	}
	if n := r.hyperLogLogs.Load(); n > 0 && r.isImport() {
		notes = append(notes, fmt.Sprintf("%d of the strings are HyperLogLogs. Tappet keeps their bytes, but has no PFCOUNT or PFADD.", n))
	}
	if r.source.hasFunctions {
		notes = append(notes, "The source has libraries of functions, which are not copied. FUNCTION LIST WITHCODE shows them, and FUNCTION LOAD adds each to the target.")
	}
	return Result{r.equal.Load(), r.leftOut.Load(), r.written.Load(), r.others.Load(), append(notes, r.queues.notes...)}
}

func (r *run) isImport() bool {
	_, is := r.Target.(Tappet)
	return is
}

func (r *run) tell(format string, args ...any) {
	r.telling.Lock()
	defer r.telling.Unlock()
	r.Progress(fmt.Sprintf(format, args...))
}

func (r *run) leaveOut(database int, key string, why refusal) {
	r.leftOut.Add(1)
	r.telling.Lock()
	defer r.telling.Unlock()
	r.LeftOut(database, key, string(why))
}

// sweep settles one of the target's keys that the second pass has not met.
func (j job) sweep() error {
	if j.source.replicaOffset != "" && j.ledger.get(j.name).vanished() {
		return j.settle(func() error { return errVanished })
	}
	if j.Prune {
		return j.prune()
	}
	return j.settle(func() error {
		stays, err := j.remove(false)
		if stays && err == nil {
			j.others.Add(1)
		}
		return err
	})
}

func isDraft(key string) bool { return strings.HasPrefix(key, draftPrefix) }
