package consensus

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wire"
)

// holding is all of a replica that a start must bring back, but for the commit index, which may lag.
func (k *kept) holding() string {
	return fmt.Sprint(k.id, k.standing, k.generation, k.term, k.vote, k.snapshot, k.baseBatch, k.log.last())
}

// replayBut reads the log from one record on, and finds another damaged.
func (r *rig) replayBut(from, damaged int) *Stored {
	replay := Replay{}
	for i := from; i < len(r.records); i++ {
		if i == damaged {
			replay.Interrupt(r.group)
		} else if err := replay.Add(uint64(i+1), r.records[i]); err != nil {
			r.t.Fatalf("from record %d, without %d: %v", from, damaged, err)
		}
		replay.Doubt(r.doubts[i])
	}
	if all := replay.Replicas(); len(all) > 0 && !all[0].Interrupted() {
		return all[0]
	}
	return nil
}

// Checkpoints are saved, fail, or are cut short, among new leaders that replace entries or send snapshots.
func TestALogSaysTheSameWhereverItBegins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t, 3)
		r.follow(2)
		var saving *Checkpoint
		within := func(t *rapid.T, from, to uint64) uint64 { return rapid.Uint64Range(from, to).Draw(t, "index") }
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				r.hear(r.next(within(t, r.commit, r.log.last().Index), entry{data: fmt.Append(nil, len(r.records))}, entry{}))
			},
			"replace": func(t *rapid.T) {
				at, term := within(t, r.commit, r.log.last().Index), r.term+1
				r.hear(Message{Kind: Append, From: 2, Term: term, LogTerm: r.log.termAt(at), Index: at, Commit: at,
					Entries: raftEntries(at+1, 1, func(int) entry { return entry{term: term} })})
			},
			"install": func(t *rapid.T) {
				r.Install(&Message{Kind: Install, From: 2, To: r.id, Term: r.term + 1, LogTerm: r.term + 1, Index: within(t, r.commit+1, r.log.last().Index+2), Config: new(r.config)})
				r.hear()
			},
			"checkpoint": func(t *rapid.T) {
				if saving == nil {
					saving = r.Checkpoint()
				} else {
					r.Checkpointed(saving, rapid.Bool().Draw(t, "saved"))
					saving = nil
				}
				r.hear()
			},
			"trim": func(*rapid.T) { r.TrimLog(0) },
			"restart": func(t *rapid.T) {
				saving = nil
				r.restartAs(rapid.SampledFrom([]recovery.Standing{recovery.Sound, recovery.Suspect}).Draw(t, "standing"))
			},
		})
		whole := r.replayBut(0, -1)
		r.expect(whole.holding() == r.holding(), "the disk has %s, not %s", whole.holding(), r.holding())
		for i := range r.records {
			for _, s := range []*Stored{r.replayBut(i, -1), r.replayBut(0, i)} {
				r.expect(s != nil || uint64(i+1) >= r.BaseBatch(), "it needs record %d, from before its base", i)
				same := s == nil || s.holding() == whole.holding() && s.commit == whole.commit &&
					slices.EqualFunc(s.log.opened(), whole.log.opened(), func(a, b entry) bool { return a.term == b.term && slices.Equal(a.data, b.data) })
				r.expect(same, "without record %d, it is another replica", i)
			}
		}
	})
}

// The log before a checkpoint is released.
func TestACheckpointRestatesAllThatABaseDoes(t *testing.T) {
	r := newRig(t, 1)
	r.restartAs(recovery.Suspect)
	r.Vouch(recovery.Suspect)
	r.tick(2 * retryTicks)
	from := len(r.records)
	c := r.Checkpoint()
	r.propose()
	r.Checkpointed(c, true)
	for _, s := range []*Stored{r.replayBut(0, -1), r.replayBut(from, -1)} {
		r.expect(s.holding() == r.holding(), "the disk has %s, not %s", s.holding(), r.holding())
	}
}

// Its records would be added to the better replica, if that were put back.
func TestAnAmnesiacWritesNothingBeforeItsBase(t *testing.T) {
	r := newRig(t, 1)
	r.restartAs(recovery.Amnesiac)
	before := len(r.records)
	r.Vouch(recovery.Suspect)
	r.expect(r.standing == recovery.Amnesiac, "a plain vouch left it with standing %d", r.standing)
	r.Vouch(recovery.Amnesiac)
	r.expect(r.records[before][0] == recordBase, "a record of kind %d comes before its base", r.records[before][0])
}

// Earlier releases wrote both whenever a single node was vouched for.
func TestALineageAndItsAncestryArePassedOver(t *testing.T) {
	const lineage = 1<<32 + 5
	r := newRig(t, 1)
	r.Write(wire.AppendUints(nil, recordAncestry, 7, 1, 0, 1))
	r.Write(wire.AppendUints(nil, recordEntries, 7, 2, 1, 1, lineage, 2, 0))
	r.expect(r.replay()[7].term == 2, "it read %+v", r.replay()[7])
}

// The file of an earlier one may not exist.
func TestASavedRecordCountsOnlyAfterItsOwnCheckpoint(t *testing.T) {
	r := newRig(t, 3)
	r.follow(2)
	var checkpoints []int
	for _, saved := range []bool{false, true} {
		r.hear(r.next(r.log.last().Index+1, entry{}))
		r.follow(2)
		checkpoints = append(checkpoints, len(r.records))
		r.Checkpointed(r.Checkpoint(), saved)
	}
	for _, i := range slices.Backward(checkpoints) {
		r.records = slices.Delete(r.records, i, i+1)
		r.expect(r.replay()[7].snapshot == foundingPosition, "it rests on %v, which was never saved", r.replay()[7].snapshot)
	}
}
