// Package standby keeps one cluster a copy of another, and changes their roles. spec/standby.md has the rules.
//
// Every node has a Node, which brings the groups that it leads to the role that the map gives their site. At a standby, it also
// pulls each of those mirrors' entries from the primary. The leader of group 0 is the site's steward. That asks the primary for cuts,
// commits each once all mirrors have it, and takes the steps of a switch or a promotion. A primary only answers.
//
// It has no I/O and no clock. Package sites gives it the real ones, and the simulator gives it seeded ones.
package standby

import (
	"errors"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/controller"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Host is the node around a Node. Any of its methods may wait, and many may be under way at once.
type Host interface {
	View() *placement.View
	// Now reads a monotonic clock, and Time returns the cluster's agreed Unix millisecond.
	Now() time.Duration
	Time() int64
	// Sleep, Visit and Submit report false once the node is stopping.
	Sleep(time.Duration) bool
	// Visit runs a function in a turn of the engine. It must not wait.
	Visit(func(*engine.Engine)) bool
	// Submit gives the requests a Caller, and returns once all have ended.
	Submit(...*group.Request) bool
	// Go runs a function beside its caller.
	Go(func())
	// Call makes the calls side by side, and returns once all have ended.
	Call(...*Call)
	// Change tries once, and returns a map that has the change.
	Change(controller.Change) (*placement.Map, error)
	// Issue has the cutter commit the next mark. It returns 0 if that fails, as it does unless this node leads group 0.
	Issue() placement.Mark
	// TailBytes is how much log the node's replicas may keep for the standby, all together.
	TailBytes() int64
	// Publish is given the node's latest Status, again and again.
	Publish(Status)
}

// A Call is a Question for the Node at a peer address of either site. Any call may be lost, late or repeated.
type Call struct {
	Cluster, Addr string
	// Patience is how long the answer may take to begin.
	Patience time.Duration
	Question
	Answer Answer
	Err    error
}

// A Question has at most one of its requests. With none it is a greeting.
type Question struct {
	From Speaker `json:"from"`
	// For asks the receiver to pass it on to the node of its site at that address.
	For      string `json:"for,omitempty"`
	PassedOn bool   `json:"passed_on,omitempty"`

	// Addrs asks for all of the site's addresses. The answer about a cut always has those.
	Addrs bool `json:"addrs,omitempty"`

	// A standby asks these of its primary.
	Cut  *CutRequest `json:"cut,omitempty"`
	Pull *Pull       `json:"pull,omitempty"`
	// A primary that is to be recovered asks its standby for the Record.
	Record bool `json:"record,omitempty"`
	// A steward asks these of its own nodes.
	Marking *Marking `json:"marking,omitempty"`
	Poll    *Poll    `json:"poll,omitempty"`
}

// An Answer has the field that goes with its question, or else an Error.
type Answer struct {
	From  Speaker `json:"from"`
	Error string  `json:"error,omitempty"`

	Cut     *Cut                `json:"cut,omitempty"`
	Sources Sources             `json:"sources,omitempty"` // These come with each answer about a cut.
	Batch   *Batch              `json:"batch,omitempty"`
	Marked  []placement.GroupID `json:"marked,omitempty"`
	Reading Reading             `json:"reading,omitzero"` // This comes with Marked.
	Mirrors []MirrorReport      `json:"mirrors,omitempty"`
	// Record is the cut at which the site could be promoted, or 0.
	Record placement.Mark `json:"record,omitempty"`
	// Data is that of the Batch. The host carries it apart, since it is large.
	Data []byte `json:"-"`
}

// A Speaker is what a node's map says of its site. That was committed, but may be old.
type Speaker struct {
	Cluster string         `json:"cluster"`
	Site    placement.Site `json:"site"`
	Addrs   string         `json:"addrs"` // These are like those of a Site, but the speaker's own.
}

// Sources has the peer addresses of each of a primary's groups, with the leader's first.
type Sources map[placement.GroupID][]string

// A Cut is a mark, with the shape that the primary's logs have up to it.
type Cut struct {
	Mark    placement.Mark   `json:"mark"`
	Shape   *placement.Shape `json:"shape"`
	Lineage uint64           `json:"lineage,omitempty"` // This is the primary's.
	// Final says that the logs ended at it, for a switch.
	Final bool `json:"final,omitempty"`
	// Time is the Unix millisecond, by the standby's clocks, at which it was asked for. It has all that was acknowledged by then.
	Time int64 `json:"time"`
	// Issued is such a time by the primary's clocks, or 0.
	Issued int64 `json:"issued,omitempty"`
}

const (
	// localPatience is for a call within a site, and farPatience for one to the other, which may lead to such a call.
	localPatience, farPatience = time.Second, 2 * time.Second
	// fewAddrs is how many of its addresses a site gives in most calls, and how many of another's nodes are greeted by one that starts.
	fewAddrs = 9
	// addrsKeptMax bounds the list of a site that keeps calling from new addresses, and never answers there.
	addrsKeptMax = 4096
)

var (
	errStopping = errors.New("the node is stopping")
	errNotOurs  = errors.New("the other site does not have this one for its standby")
)

// thinned drops every other item of a list that has grown long. So the first stays, and the rest become sparser.
func thinned[T any](list []T) []T {
	const most = 256
	if len(list) < most {
		return list
	}
	var kept []T
	for i := 0; i < len(list); i += 2 {
		kept = append(kept, list[i])
	}
	return kept
}
