package admin

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// threeNodes returns a sound cluster in which n1 leads the map's group and one more.
func threeNodes() (*cluster.Overview, []nodeAnswer) {
	members, margin := []placement.NodeID{1, 2, 3}, consensus.Margin{Commits: true, Spare: 1}
	o, answers := &cluster.Overview{}, make([]nodeAnswer, len(members))
	for _, id := range members {
		node := placement.Node{ID: id, Name: fmt.Sprint("n", id)}
		o.Nodes = append(o.Nodes, cluster.NodeOverview{Node: node, Up: true, Replicas: 2, Load: cluster.Load{Known: true}})
	}
	for id := range placement.GroupID(2) {
		o.Groups = append(o.Groups, cluster.GroupOverview{
			ID: id, Leader: 1, Term: 4, Members: members,
			Load: cluster.Load{Known: true, PerSecond: 0.2}, Condition: group.Condition{Margin: margin},
		})
		for i := range answers {
			replica := consensus.Status{Group: id, Term: 4, Voters: members}
			if i == 0 {
				replica.Serving, replica.Margin = true, margin
				replica.Followers = []consensus.Follower{{Node: 2, Live: true}, {Node: 3, Live: true, Lag: 7}}
			}
			answers[i].replicas = append(answers[i].replicas, group.Status{Status: replica, Contents: group.Contents{Keys: 50, Bytes: 1e6}})
		}
	}
	return o, answers
}

func TestStatusShowsOnlyFiguresThatItKnows(t *testing.T) {
	silent := nodeAnswer{err: errors.New("no answer")}
	for name, c := range map[string]struct {
		change func(*cluster.Overview, []nodeAnswer)
		want   []string // in the text, or in the JSON
	}{
		"all is well": {
			func(*cluster.Overview, []nodeAnswer) {},
			[]string{"n1 4 3/3 1 7 50 1 n1,n2,n3", "up 2 0 7 2.0 0", "and 1 of 1 groups serve", `"lag":7,"keys":50`, `"load":1,`},
		},
		"two nodes are down": {
			func(o *cluster.Overview, answers []nodeAnswer) {
				for i, g := range o.Groups {
					answers[i], o.Nodes[i].Up, o.Nodes[i].Load = silent, false, cluster.Load{}
					o.Groups[i] = cluster.GroupOverview{ID: g.ID, Members: g.Members}
				}
			},
			[]string{
				"none 4 1/3 stopped unknown unknown unknown", "down 2 0 unknown unknown unknown", "up 2 0 unknown 2.0 0",
				"n3 holds data of 2 stopped groups", "2 groups cannot commit", `"holders":[3],"lag":null,"keys":null,"bytes":null`, `"load":null`,
			},
		},
		"keys are stuck": {
			func(_ *cluster.Overview, answers []nodeAnswer) { answers[0].replicas[1].KeysStuck = true },
			[]string{"1 groups cannot serve some keys", "0 of 1 groups serve", `"keys_stuck":true`},
		},
		"the controller is stuck": {
			func(_ *cluster.Overview, answers []nodeAnswer) { answers[0].replicas[0].ControllerStuck = true },
			[]string{"The controller has stopped"},
		},
		"the leader serves, but its address leads elsewhere": {
			func(_ *cluster.Overview, answers []nodeAnswer) { answers[0] = silent },
			[]string{
				"n1 4 unknown unknown unknown unknown 1",
				"no answer It is unknown whether 2 groups can commit, because their leaders could not be asked. Cluster", "at least 0 of 1 groups serve",
			},
		},
	} {
		o, answers := threeNodes()
		c.change(o, answers)
		s := collate(o, answers)
		var out strings.Builder
		s.Print(&out)
		if err := json.NewEncoder(&out).Encode(s); err != nil {
			t.Fatal(err)
		}
		for _, want := range c.want {
			if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), want) {
				t.Errorf("%s: there is no %q in:\n%s", name, want, &out)
			}
		}
		if s.Serves() != (name == "all is well") {
			t.Errorf("%s: that it serves is %v", name, s.Serves())
		}
	}
}
