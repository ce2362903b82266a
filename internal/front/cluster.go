package front

import (
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	register(row{Row: named("cluster", -2), role: security.ReadOnly, local: cluster})
}

// A master is a node as Redis clients must see it. They assume that a process
// is either a master or a replica, and ours are both; told the truth, they skip
// nodes or lose slots. So each is shown as the master of the slots that it
// leads, with no replicas, and every slot is shown with its last known leader.
type master struct {
	placement.Presence
	id     string
	self   bool
	host   string
	port   int
	ranges [][2]uint16 // ascending, both ends included
}

// masterOf returns a group's last known leader, or else the one that the map prefers.
func masterOf(view *placement.View, g placement.GroupID) placement.NodeID {
	if view.Map.Node(view.Leaders[g]) == nil {
		return view.Map.Groups[g].Leader
	}
	return view.Leaders[g]
}

// mastersOf lists the nodes for a client that knows the cluster by the id.
func mastersOf(view *placement.View, id string) []master {
	m := view.Map
	ranges := make([][][2]uint16, len(m.Nodes)+1)
	for _, r := range m.Slots.Ranges() {
		node := masterOf(view, r.Group)
		ranges[node] = append(ranges[node], [2]uint16{r.First, r.Last})
	}
	var up, down []master
	for _, node := range m.Nodes {
		peer := view.Peer(node.ID)
		if peer.Down && node.ID != view.Self && len(ranges[node.ID]) == 0 {
			continue
		}
		host, port, _ := net.SplitHostPort(peer.Client)
		number, _ := strconv.Atoi(port)
		shown := master{peer, redisID(id, node.ID), node.ID == view.Self, host, number, ranges[node.ID]}
		if peer.Down {
			down = append(down, shown)
		} else {
			up = append(up, shown)
		}
	}
	return append(up, down...) // redis-py does not start unless it can reach the first
}

// redisID is 40 hex digits, as in Redis.
func redisID(cluster string, id placement.NodeID) string {
	return fmt.Sprintf("%08x%s", id, clusterid.Mark(cluster))
}

// errFailed is not given to CLUSTER SLOTS ANYWAY. Tappet's own client sends that, since it waits out an outage, and restores a cluster.
const errFailed = "CLUSTERDOWN this node knows of no group that serves; try another node"

func cluster(c *conn, args [][]byte, b []byte) []byte {
	var w command.Word
	sub := string(w.Of(args[1]))
	if sub == "keyslot" && len(args) == 3 {
		return resp.AppendInt(b, int64(placement.Slot(args[2])))
	}
	member := c.loop.server.member.Load()
	if member == nil {
		if sub == "info" {
			return c.version.AppendText(b, "cluster_state:fail\r\ncluster_slots_assigned:0\r\ncluster_known_nodes:1\r\ncluster_size:0\r\n")
		}
		return resp.AppendError(b, errNoCluster)
	}
	switch view := member.view(); sub {
	case "myid":
		return resp.AppendBulk(b, redisID(c.shownID(), view.Self))
	case "slots": // ioredis hangs for good if a node gives it the slots, and then says that the cluster has failed.
		if len(args) == 2 && c.server.config.Failed() {
			return resp.AppendError(b, errFailed)
		}
		return appendSlots(b, view, c.shownID())
	case "shards":
		return appendShards(b, c.version, view, c.shownID())
	case "nodes":
		return c.version.AppendText(b, clusterNodes(view, c.shownID()))
	case "info":
		return c.version.AppendText(b, clusterInfo(view, c.loop.server.config.Conditions(), c.loop.server.config.Failed()))
	}
	return appendUnknownSubcommand(b, args, "COUNTKEYS, COUNTKEYSINSLOT, FEEDS, FLUSHKEYS, GETKEYSINSLOT, INFO, KEYSLOT, MYID, NODES, SCAN, SHARDS and SLOTS")
}

func appendSlots(b []byte, view *placement.View, id string) []byte {
	b = resp.AppendArray(b, len(view.Slots.Ranges()))
	for _, m := range mastersOf(view, id) {
		for _, r := range m.ranges {
			b = resp.AppendInt(resp.AppendInt(resp.AppendArray(b, 3), int64(r[0])), int64(r[1]))
			b = resp.AppendBulk(resp.AppendInt(resp.AppendBulk(resp.AppendArray(b, 3), m.host), int64(m.port)), m.id)
		}
	}
	return b
}

func appendShards(b []byte, version resp.Version, view *placement.View, id string) []byte {
	var shards []byte
	count := 0
	for _, m := range mastersOf(view, id) {
		if len(m.ranges) == 0 {
			continue
		}
		slots := resp.AppendArray(nil, 2*len(m.ranges))
		for _, r := range m.ranges {
			slots = resp.AppendInt(resp.AppendInt(slots, int64(r[0])), int64(r[1]))
		}
		// Always online: clients drop the slots of a master that is not, and then have nobody to ask.
		nodes := appendFields(resp.AppendArray(nil, 1), version, "id", m.id, "port", m.port, "ip", m.host, "endpoint", m.host,
			"role", "master", "replication-offset", 0, "health", "online")
		shards = appendFields(shards, version, "slots", encoded(slots), "nodes", encoded(nodes))
		count++
	}
	return append(resp.AppendArray(b, count), shards...)
}

func clusterNodes(view *placement.View, id string) string {
	var text strings.Builder
	for _, m := range mastersOf(view, id) {
		flags, link := "master", "connected"
		if m.self {
			flags = "myself,master"
		} else if m.Down {
			flags, link = "master,fail?", "disconnected"
		}
		_, peerPort, _ := net.SplitHostPort(m.Peer)
		fmt.Fprintf(&text, "%s %s:%d@%s %s - 0 0 %d %s", m.id, m.host, m.port, peerPort, flags, view.Map.Version, link)
		for _, r := range m.ranges {
			fmt.Fprintf(&text, " %d-%d", r[0], r[1])
		}
		text.WriteByte('\n')
	}
	return text.String()
}

// clusterInfo counts a slot as ok only if its leader says that it commits. The rest have possibly
// failed, which is Redis's term for what one node believes. The state is ok while any slot is, as on a Redis that does not require
// full coverage: ioredis sends nothing at all to a cluster that says otherwise, and one group's trouble is not the others'.
func clusterInfo(view *placement.View, conditions []group.Condition, failed bool) string {
	masters := mastersOf(view, view.Map.Cluster)
	size := 0
	for _, m := range masters {
		size += min(len(m.ranges), 1)
	}
	state, ok := "ok", 0
	if failed {
		state = "fail"
	}
	for _, r := range view.Slots.Ranges() {
		if c := &conditions[r.Group]; c.Commits && !c.Restoring {
			ok += int(r.Last-r.First) + 1
		}
	}
	return fmt.Sprintf("cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%d\r\ncluster_slots_pfail:%d\r\n"+
		"cluster_slots_fail:0\r\ncluster_known_nodes:%d\r\ncluster_size:%d\r\ncluster_current_epoch:%d\r\n",
		state, placement.Slots, ok, placement.Slots-ok, len(masters), size, view.Map.Version)
}
