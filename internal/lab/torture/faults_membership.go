package torture

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// interruptRejoin strikes again while the victim is on its way back, when its groups
// have learners, snapshots in flight and joint configurations.
func (a *attack) interruptRejoin() (evidence string) {
	var told []string
	for range 2 {
		if a.random.IntN(2) == 0 {
			a.wipe()
		} else {
			a.reboot()
		}
		voting, midway := a.random.IntN(len(a.groups)/2+1), false // strike when this many of its replicas are back
		a.await(a.ctx, a.victim.Name+" to start catching up", func() error {
			var replicas []group.Status
			err := a.victim.administer(a.ctx, "replicas", nil, &replicas)
			waiting := len(slices.DeleteFunc(slices.Clone(replicas), func(r group.Status) bool { return r.Voting }))
			if midway = waiting > 0; err == nil && midway && len(replicas)-waiting < voting {
				return errors.New("few of its replicas vote")
			}
			return err
		})
		if midway {
			evidence = "struck before it voted everywhere"
		}
		switch a.random.IntN(4) {
		case 0:
			a.reboot()
		case 1:
			a.outage(a.cutPower, a.others[0])
		case 2:
			a.killAll()
		case 3:
			a.rebootAll()
		}
		told = append(told, a.detail)
		a.await(a.ctx, "the cluster to be whole again", func() error { return a.whole(a.ctx) })
	}
	a.describe("%s, then %s", a.victim.Name, strings.Join(told, "; then "))
	return evidence
}

// replace swaps the victim for a new node. Groups move on to the newcomer and then
// off the victim, and during each of those moves some node crashes.
func (a *attack) replace() string {
	n, err := a.cluster.Add(a.ctx)
	if err != nil {
		a.must(err)
		return ""
	}
	newcomer := a.admit(n)
	crashes := slices.Concat(a.others, []*member{a.victim, newcomer})
	crashOne := func() {
		a.wait(a.between(0, 500*time.Millisecond))
		a.outage((*member).Kill, crashes[a.random.IntN(len(crashes))])
	}
	awaitNodes := func(what string, ready func([]cluster.NodeOverview) bool) bool {
		return a.await(a.ctx, what, func() error {
			var o cluster.Overview
			if err := a.others[0].administer(a.ctx, "overview", nil, &o); err != nil || ready(o.Nodes) {
				return err
			}
			return errors.New("the map says otherwise")
		})
	}

	if !awaitNodes("groups to start moving to "+n.Name, func(nodes []cluster.NodeOverview) bool {
		return slices.ContainsFunc(nodes, func(o cluster.NodeOverview) bool { return o.Name == n.Name && o.Replicas > 0 })
	}) {
		return ""
	}
	crashOne()
	a.await(a.ctx, "the removal to be accepted", func() error {
		_, _, err := admin.Admin{Dialer: a.others[0].dialer}.BeginRemoval(a.ctx, a.others[0].Addr, a.victim.Name)
		return err
	})
	crashOne()
	gone := awaitNodes(a.victim.Name+" to be removed", func(nodes []cluster.NodeOverview) bool {
		return !slices.ContainsFunc(nodes, func(o cluster.NodeOverview) bool { return o.Name == a.victim.Name })
	})
	a.dismiss(a.victim)
	a.must(a.victim.Wipe())
	a.victim.Forgive() // a removed node ends itself
	a.describe("%s for %s", n.Name, a.victim.Name)
	if !gone {
		return ""
	}
	return "every replica moved off " + a.victim.Name
}

// wakeReplaced leaves two processes under one name, of which the older must give up.
func (a *attack) wakeReplaced() string {
	awake := a.victim.paused.begin()
	a.victim.Pause()
	n, err := a.cluster.AddAs(a.ctx, a.victim.Name)
	if err != nil {
		a.must(err)
		return ""
	}
	a.await(a.ctx, "a new machine to take over "+n.Name, func() error {
		return n.Ready(a.ctx)
	})
	a.admit(n)
	a.victim.Resume()
	awake()
	a.wait(outageMax)
	fenced := !a.victim.Running()
	a.promises.recovers.check(fenced || a.ctx.Err() != nil, "%s went on for %v after it woke up replaced", n.Name, outageMax)
	a.dismiss(a.victim)
	a.must(a.victim.Wipe())
	a.victim.Forgive()
	return "the old machine ended itself"
}

// groupsAtOnce is how many groups one fault adds or merges.
const groupsAtOnce = 6

// addGroups has nodes crash while new groups are founded, and while slots move to them.
func (a *attack) addGroups() string {
	operator, addr := admin.Admin{Dialer: a.victim.dialer}, a.victim.Addr
	var groups int
	var version uint64
	begun := a.await(a.ctx, "the split to be accepted", func() error {
		o, err := operator.Overview(a.ctx, addr)
		if err == nil {
			groups = cmp.Or(groups, min(len(o.LiveGroups())-1+groupsAtOnce, placement.GroupsMax))
			_, version, err = operator.BeginSplit(a.ctx, addr, groups)
		}
		return err
	})
	a.crashThrice()
	a.describe("%d groups", groups)
	over := begun && a.await(a.ctx, "the split to end", func() error {
		o, err := operator.Overview(a.ctx, addr)
		if err == nil && (o.Version < version || o.Splitting.Slots > 0) {
			err = errors.New(o.Splitting.String())
		}
		return err
	})
	if !over {
		return ""
	}
	return "every new group got its slots"
}

func (a *attack) crashThrice() {
	for range 3 {
		a.wait(a.between(0, 1500*time.Millisecond))
		if a.random.IntN(4) == 0 {
			a.killAll()
		} else {
			a.outage((*member).Kill, a.others[a.random.IntN(len(a.others))])
		}
	}
}

// mergeGroups has nodes crash while groups give all their slots away, and are retired. It does not bite if the load leaves no group idle.
func (a *attack) mergeGroups() string {
	const idleWithin = 50 * time.Second // No merge begins within 30 s of a backup.
	a.backupsRest.Store(true)
	defer a.backupsRest.Store(false)
	set := func(name, value string) {
		a.await(a.ctx, name+" to be set", func() error { return a.configure(a.ctx, a.victim.Node, name, value) })
	}
	var states map[placement.GroupState]int // of the data groups, as last seen
	awaitGroups := func(what string, ready func() bool) bool {
		return a.await(a.ctx, what, func() error {
			o, err := a.operator().Overview(a.ctx, a.victim.Addr)
			if err != nil {
				return err
			}
			states = map[placement.GroupState]int{}
			for _, g := range o.Groups[placement.Meta+1:] {
				states[g.State]++
			}
			if !ready() {
				return fmt.Errorf("%d groups are merging, and %v", states[placement.Merging], o.Splitting)
			}
			return nil
		})
	}
	inUse := func() int {
		awaitGroups("the map", func() bool { return true })
		return states[placement.InUse]
	}

	least := placement.GroupsFor(len(a.others) + 1)
	if inUse() <= least {
		a.addGroups()
	}
	before, began := inUse(), time.Now()
	set("min-groups", strconv.Itoa(max(least, before-groupsAtOnce)))
	set("merge-after", "1s")
	defer set("merge-after", "default")
	awaitGroups("a merge to begin", func() bool { return states[placement.InUse] < before || time.Since(began) > idleWithin })
	a.crashThrice()
	over := awaitGroups("the merges to end", func() bool { return states[placement.Merging] == 0 })
	if a.describe("%d groups", states[placement.InUse]); !over || states[placement.InUse] >= before {
		return ""
	}
	return fmt.Sprintf("%d groups were retired", before-states[placement.InUse])
}
