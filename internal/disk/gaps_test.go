package disk

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk/wal"
)

// keepingItsLog starts a disk that has groups 1 and 2, and misses group 0. Each frame takes a segment.
func keepingItsLog(t *testing.T) (*rig, *Disk) {
	r := newRig(t)
	d, _ := r.start()
	r.must(errors.Join(store(d, 0, 2), store(d, 1, 2), store(d, 2, 2)))
	r.damage("0-2.snapshot")
	d, _ = r.start()
	return r, d
}

// What is left of it may be the group's last copy.
func TestAReplicaThatWroteInAHollowIsDoubtedButKept(t *testing.T) {
	r, d := keepingItsLog(t)
	r.must(errors.Join(store(d, 1, 3), store(d, 2, 3)))
	d.Hollow(d.LastBatch())
	r.must(store(d, 2, 4))
	if got := r.standings(); got != "1:amnesiac 2:sound" {
		t.Errorf("it has %q", got)
	}
}

func TestABridgeThatHasEndedExcusesNoLostWrite(t *testing.T) {
	for _, endedBy := range []string{"a release", "a restart"} {
		r, d := keepingItsLog(t)
		kept := int(d.who.Newest)
		r.must(store(d, 2, 3))
		if endedBy == "a release" {
			d.Release(1)
		}
		r.must(store(d, 1, 3))
		if endedBy == "a restart" {
			d, _ = r.start()
		}
		r.must(errors.Join(store(d, 2, 4), os.Remove(r.segment(kept+1)), os.Remove(r.segment(kept+2))))
		if got := r.standings(); got != "1:amnesiac 2:sound" {
			t.Errorf("after %s, it has %q", endedBy, got)
		}
	}
}

// readStory tells a reading of a log without records, in which each "gap" is named by its place in the story.
func readStory(r *rig, story string, groups ...placement.GroupID) *reading {
	const sum = 7 // of every frame
	heads := map[string]head{
		"frame":   {},
		"fork":    {doubt: recovery.Amnesiac},
		"summary": {before: summary{follows: sum}}, // of the one frame that is gone
		"bridge":  {bridge: &bridge{anchor: sum}},
	}
	read := &reading{replicas: consensus.Replay{}, groups: groups}
	for i, event := range strings.Fields(story) {
		switch damage := fmt.Errorf("event-%d", i); event {
		case "gap":
			read.Gap(damage)
		case "beheaded":
			read.Beheaded(damage, 0)
		default:
			h := heads[event]
			r.must(read.Frame(wal.Mark{Batch: uint64(i + 1), Sum: sum}, h.append(nil)))
		}
	}
	return read
}

// A log that is broken keeps an only node from starting without one of its groups.
func TestOnlyAForkThatFindsEveryGroupWholeExcusesEarlierDamage(t *testing.T) {
	for _, c := range []struct {
		story   string
		lacking []placement.GroupID
		broken  bool
	}{
		{"frame gap frame fork beheaded", nil, false},
		{"frame gap frame frame", nil, true},
		{"frame gap frame fork", []placement.GroupID{1}, true},
		{"frame gap frame gap fork", []placement.GroupID{1}, true},
		{"frame fork gap frame beheaded", nil, true},
	} {
		if got := readStory(newRig(t), c.story, c.lacking...).broken; got != c.broken {
			t.Errorf("%s, lacking %v: that it is broken is %v", c.story, c.lacking, got)
		}
	}
}

// An operator must be sent after a file that can be put back, and not one that the node deleted.
func TestAStartNamesTheLatestDamageThatIsNoHollow(t *testing.T) {
	for story, want := range map[string]string{
		"frame gap frame gap bridge":   "event-1",
		"frame gap summary gap bridge": "event-1",
		"frame gap frame beheaded":     "event-3",
		"frame gap frame gap":          "event-3",
	} {
		r := newRig(t)
		r.Groups = []placement.GroupID{1}
		r.must((&Disk{Config: r.Config}).weighDamage(recovery.Sound, readStory(r, story, r.Groups...)))
		if !strings.Contains(r.logs.String(), want) {
			t.Errorf("%s: want %s in %s", story, want, &r.logs)
		}
	}
}
