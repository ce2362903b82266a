package standby

import (
	"errors"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A node looks at its groups so often while it has mirrors or a role is changing, and otherwise so often.
const busyRest, idleRest = 10 * time.Millisecond, 100 * time.Millisecond

// A Node is one node's part in a pair of sites. All of its fields but the host are used only in turns of the engine.
type Node struct {
	host   Host
	permit engine.Permit

	progress Progress
	heardAt  time.Duration
	heardIn  uint64 // This is a turn of the site.

	noting bool // A caller's addresses are on their way into the map.

	source
	mirrors
}

// NewNode returns one that does nothing until it is Run.
func NewNode(host Host) *Node {
	return &Node{
		host: host, heardAt: host.Now(),
		source: source{readings: map[placement.NodeID]Reading{}, bases: map[placement.GroupID]*outgoingBase{}}, mirrors: mirrors{followers: map[placement.GroupID]*follower{}},
	}
}

// Run returns once the node is stopping.
func (n *Node) Run() {
	n.host.Go(n.greetAtStart)
	n.host.Go(n.steer)
	for rest := busyRest; n.host.Sleep(rest); {
		if rest = idleRest; n.host.View().Map.Site.Turn != 0 && n.tend() {
			rest = busyRest
		}
	}
}

func (n *Node) changePermit(change func(*engine.Permit)) {
	n.host.Visit(func(e *engine.Engine) {
		change(&n.permit)
		e.SetPermit(n.permit)
	})
}

// tend takes the next step in each group that the node leads. It reports whether more are likely to follow soon.
func (n *Node) tend() (busy bool) {
	var status Status
	var jobs []func()
	now, tailBytes := n.host.Now(), n.host.TailBytes()
	if !n.host.Visit(func(e *engine.Engine) {
		site := &e.Map.Site
		for _, id := range hosted(e) {
			g := e.Group(id)
			if !g.Directable() {
				busy = busy || g.Replica().Leads()
			} else if d := n.directiveFor(e.Map, id, g); len(d) > 0 {
				e.Direct(id, d)
				busy = true
			} else if f := n.newFollower(site, id, g); f != nil {
				jobs = append(jobs, f.run)
			}
		}
		n.keepTails(e, tailBytes)
		jobs = append(jobs, n.dropIdleBases(now)...)
		busy = busy || site.Role == placement.Standby || site.Role == placement.Yielding
		status = Status{Site: *site, Heard: n.heardIn == site.Turn, Silence: max(0, now-n.heardAt), Lag: e.Map.Settings.StandbyLag}
		if status.Heard {
			status.Progress = n.progress
		}
		status.Behind += status.Silence
		status.Lapsed = site.Role == placement.Primary && status.Lag > 0 && e.ServesUntil() <= e.Monotonic()
	}) {
		return false
	}
	for _, job := range jobs {
		n.host.Go(job)
	}
	n.host.Publish(status)
	return busy
}

// hosted lists the data groups of which the node has a replica.
func hosted(e *engine.Engine) (ids []placement.GroupID) {
	for id := placement.Meta + 1; int(id) < len(e.Map.Groups); id++ {
		if e.Group(id) != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// HasKeys reports whether any of the node's replicas has some, which would keep it from becoming a mirror.
func HasKeys(e *engine.Engine) bool {
	return slices.ContainsFunc(hosted(e), func(id placement.GroupID) bool { return e.Group(id).State().Count() > 0 })
}

func (n *Node) hear(e *engine.Engine, p Progress, now time.Duration) {
	n.progress, n.heardAt, n.heardIn = p, now, e.Map.Site.Turn
}

// Answer is the other end of a Call.
func (n *Node) Answer(q *Question) (a Answer) {
	n.heed(q.From)
	n.noteCaller(q.From)
	var err error
	switch v := n.host.View(); {
	case q.For != "":
		a = n.passOn(*q, q.For)
	case q.Cut != nil && !q.PassedOn && v.Leaders[placement.Meta] != v.Self:
		a = n.passOn(*q, v.Peer(v.Leaders[placement.Meta]).Peer)
	case q.Cut != nil:
		err = n.answerCut(q, &a)
	case q.Pull != nil:
		err = n.answerPull(q, &a)
	case q.Marking != nil:
		err = n.logMark(q.Marking, &a)
	case q.Poll != nil:
		a.Mirrors, err = n.answerPoll(q.Poll)
	case q.Record:
		a.Record, err = n.answerRecord()
	}
	if err != nil {
		a.Error = err.Error()
	}
	switch {
	case a.From.Cluster != "":
	case q.Cut != nil || q.Addrs:
		a.From = SpeakerOf(n.host.View())
	default:
		a.From = speakerWith(n.host.View(), fewAddrs)
	}
	return a
}

// call fills in the speaker of each, and heeds that of its answer and any Reading. An answer's Error becomes its Err.
func (n *Node) call(calls ...*Call) {
	from := speakerWith(n.host.View(), fewAddrs)
	for _, c := range calls {
		if c.From.Cluster == "" {
			c.From = from
		}
	}
	n.host.Call(calls...)
	for _, c := range calls {
		if n.heed(c.Answer.From); c.Err == nil && c.Answer.Error != "" {
			c.Err = errors.New(c.Answer.Error)
		}
	}
	if slices.ContainsFunc(calls, func(c *Call) bool { return c.Answer.Reading.Node != 0 }) {
		n.host.Visit(func(*engine.Engine) {
			for _, c := range calls {
				n.readings[c.Answer.Reading.Node] = c.Answer.Reading
			}
		})
	}
}

// callNodes asks each of this site's nodes, unless it is down. It returns the answers of those that lead a group, and waits for no other.
// One that this node has failed to reach is asked through another.
func (n *Node) callNodes(v *placement.View, question func(placement.NodeID) Question) (answers []Answer) {
	var leaders, others, detours []*Call
	for _, node := range v.Map.Present() {
		c := &Call{Cluster: v.Map.Cluster, Addr: v.Peer(node.ID).Peer, Patience: localPatience, Question: question(node.ID)}
		if slices.Contains(v.Leaders, node.ID) && !v.Peer(node.ID).Down {
			leaders = append(leaders, c)
		} else if !v.Peer(node.ID).Down {
			others = append(others, c)
		}
	}
	if len(others) > 0 {
		n.host.Go(func() { n.call(others...) })
	}
	n.call(leaders...)
	latest := n.host.View()
	via := slices.IndexFunc(leaders, func(c *Call) bool { return c.Err == nil && c.Addr != v.Peer(v.Self).Peer })
	for _, c := range leaders {
		stillLeads := func(id placement.NodeID) bool { return latest.Peer(id).Peer == c.Addr }
		if c.Err != nil && via >= 0 && slices.ContainsFunc(latest.Leaders, stillLeads) {
			detour := &Call{Cluster: c.Cluster, Addr: leaders[via].Addr, Patience: localPatience, Question: c.Question}
			detour.For, detours = c.Addr, append(detours, detour)
		}
	}
	n.call(detours...)
	for _, c := range append(leaders, detours...) {
		answers = append(answers, c.Answer)
	}
	return answers
}

// passOn asks another node of this site.
func (n *Node) passOn(q Question, addr string) Answer {
	v := n.host.View()
	if !slices.ContainsFunc(v.Peers, func(p placement.Presence) bool { return p.Peer == addr }) {
		return Answer{Error: "the site has no node at " + addr}
	}
	c := &Call{Cluster: v.Map.Cluster, Addr: addr, Patience: farPatience, Question: q}
	c.For, c.PassedOn = "", true
	if n.call(c); c.Err != nil {
		c.Answer.Error = c.Err.Error()
	}
	return c.Answer
}

func (n *Node) change(c placement.SiteChange) (*placement.Map, error) {
	return n.host.Change(controller.Change{Site: &c})
}
