package cluster

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// Node 1 of five gets the same answer in every round.
func TestANodeWithAnOldDirectoryWaitsForItsPeersToHaveItsBuild(t *testing.T) {
	const never = time.Hour
	waiting := func(ids ...placement.NodeID) answer { return answer{Levels: format.Spoken, Waiting: ids} }
	refusing := func(newest format.Level, of tip) answer {
		return answer{Levels: format.Range{Oldest: format.First, Newest: newest}, Tip: of, Error: errOtherBuild.Error() + ": the node needs format level 10"}
	}
	ours := tip{Node: 5}
	for name, tc := range map[string]struct {
		answers []answer
		waits   time.Duration
		says    string
	}{
		"all have it":                    {[]answer{waiting(2, 3), waiting(4, 5)}, 0, ""},
		"one has gone on":                {[]answer{waiting(), refusing(format.First, ours)}, 0, ""},
		"two are dead":                   {[]answer{waiting(2, 3)}, absenteesWithin, "n4, n5"},
		"most are silent":                {[]answer{waiting(2)}, never, "n3, n4, n5"},
		"one runs 1.0":                   {[]answer{waiting(2, 3, 4), refusing(format.First, ours)}, never, "release 1.0"},
		"one has gone back to 1.0":       {[]answer{waiting(2, 3, 4, 5), refusing(format.First, ours)}, never, "release 1.0"},
		"one runs 1.1 at level 10":       {[]answer{waiting(2, 3, 4), refusing(format.Second, ours)}, never, "upgrade finish"},
		"another cluster has an address": {[]answer{waiting(2, 3, 4, 5), refusing(format.First, tip{})}, 0, ""},
	} {
		u, in, start := &muster{waiting: map[placement.NodeID]bool{1: true}}, foundWith(t, ""), time.Now()
		var waited time.Duration
		for ; waited < never; waited += time.Second {
			for _, a := range tc.answers {
				var err error
				if a.Error != "" {
					err = errors.New(a.Error)
				}
				u.takeAnswer("peer", a, err)
			}
			obstacle := u.obstacle(in, start.Add(waited))
			if obstacle == nil {
				break
			} else if !strings.Contains(obstacle.Error(), tc.says) {
				t.Fatalf("%s: it says: %v", name, obstacle)
			}
		}
		if waited != tc.waits {
			t.Errorf("%s: it has waited for %v", name, waited)
		}
	}
}
