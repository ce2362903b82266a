package membership

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// Learners catch up in any order, and the leader hands over as late as it can.
func TestEveryStepOfAMoveOutlivesAZone(t *testing.T) {
	for seed := range uint64(15000) {
		r := rand.New(rand.NewPCG(seed, 0))
		zoneOf := []byte("-aaabbbcccabc")
		for i := range r.IntN(4) {
			zoneOf[len(zoneOf)-1-i] = "de"[r.IntN(2)]
		}
		outlives := func(ids []ID) bool {
			held := map[byte]int{}
			return !slices.ContainsFunc(ids, func(id ID) bool { held[zoneOf[id]]++; return 2*held[zoneOf[id]] >= len(ids) })
		}
		draw := func() (ids []ID) {
			for size := 5 - 2*(r.IntN(5)/4); len(ids) == 0 || !outlives(ids); {
				if ids = nil; seed >= 5000 {
					size = 3 + r.IntN(3)
				}
				for _, i := range r.Perm(len(zoneOf) - 1)[:size] {
					ids = append(ids, ID(i+1))
				}
			}
			return ids
		}
		c, wanted := Config{Voters: draw()}, draw()
		leader, target, shrinks := c.Voters[0], Target{Nodes: Nodes(wanted)}, len(wanted) < len(c.Voters)
		behind := slices.DeleteFunc(slices.Clone(wanted), c.Votes)
		c.Learners = slices.Clone(behind)
		r.Shuffle(len(c.Learners), func(i, j int) { c.Learners[i], c.Learners[j] = c.Learners[j], c.Learners[i] })
		for !slices.Equal(Nodes(c.Voters), target.Nodes) {
			change, ok := c.Next(leader, target, func(n placement.NodeID) string { return string(zoneOf[n]) }, func(id ID) Progress {
				return Progress{Live: true, CaughtUp: !slices.Contains(behind, id)}
			})
			successor := slices.IndexFunc(wanted, c.Votes)
			switch {
			case ok:
				c.Voters = c.votersAfter(change)
				c.Learners = slices.DeleteFunc(c.Learners, c.Votes)
				if !shrinks && !outlives(c.Voters) {
					t.Fatalf("seed %d: in zones %s, %+v leaves %v", seed, zoneOf, change, c.Voters)
				}
			case len(behind) > 0:
				behind = behind[1:]
			case !target.Has(leader.Node()) && successor >= 0:
				leader = wanted[successor]
			default:
				t.Fatalf("seed %d: in zones %s, %v led by %v never becomes %v", seed, zoneOf, c.Voters, leader, wanted)
			}
		}
	}
}

func TestOnlyALostVoterGivesItsPlaceToAFullZone(t *testing.T) {
	zones := func(n placement.NodeID) string { return "-aabbcac"[n : n+1] }
	c := Config{Voters: []ID{1, 2, 3, 4, 5}, Learners: []ID{6}}
	for _, lost := range []bool{false, true} {
		change, _ := c.Next(1, Target{Nodes: nodes{1, 3, 4, 6, 7}}, zones, func(id ID) Progress {
			return Progress{Live: id != 5, Lost: id == 5 && lost, CaughtUp: true}
		})
		if want := map[bool]ID{false: 2, true: 5}[lost]; change.Remove != want {
			t.Errorf("with 5 silent, and lost %v: %+v", lost, change)
		}
	}
}

// Both learners have caught up, so one joint change could take the group from three voters to five.
func TestAGroupThatGrowsFromThreeToFiveOutlivesAZone(t *testing.T) {
	zones := placement.Zones(func(n placement.NodeID) string { return "-abcab"[n : n+1] })
	c := Config{Voters: []ID{1, 2, 3}, Learners: []ID{4, 5}}
	change, ok := c.Next(1, Target{Nodes: nodes{1, 2, 3, 4, 5}}, zones, func(ID) Progress { return Progress{Live: true, CaughtUp: true} })
	if !ok {
		t.Fatal("the group does not grow")
	}
	if voters := c.votersAfter(change); !zones.Spread(Nodes(voters)) {
		t.Errorf("the voters %v would not outlive a zone", voters)
	}
}
