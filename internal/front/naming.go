package front

import (
	"errors"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
)

// The code is READONLY because stock clients then look for the leaders again. On CLUSTERDOWN, go-redis keeps
// asking the same node. Neither error gives the node's own id: whoever pasted it in would use the wrong cluster for good.
const (
	errOtherCluster = "READONLY this node belongs to another cluster than the one that the password names"
	errUnnamed      = "READONLY this cluster serves only clients that name it: use the URL that 'tappet init' printed"
)

// verbsOfAnyCluster are what `tappet init` and `tappet status` send. They neither read a founded cluster's keys nor change it.
var verbsOfAnyCluster = []string{"identify", "reserve", "release", "found", "overview", "replicas", "scrub"}

// checkCluster returns an error unless the command's client means this node's cluster. The check at
// the login is not enough: the node may have joined a cluster since, and redis-cli carries on after a failed login.
func (c *conn) checkCluster(cmd *row, args [][]byte) error {
	if c.clusterChecked || cmd.role == security.Nobody {
		return nil
	}
	needsName := c.server.needsName(cmd, args)
	switch id := c.server.clusterID(); {
	case id == "" && needsName && cmd.slow != nil && !cmd.ofProcess:
		return errors.New(errNoCluster) // it would run off the loop, and the node could have a cluster by then
	case id == "":
		return nil
	case c.server.answersTo(c.cluster) || c.cluster == "" && !clusterid.MustBeNamed(id):
		if why := c.server.whyTurnedAway(); why != "" {
			return c.checkClosedSite(why, cmd, args)
		}
		c.clusterChecked = true // a process never changes its cluster
		return nil
	case c.cluster != "":
		c.loop.warn(c, errOtherCluster)
		c.end(sentAway) // rueidis looks elsewhere sooner if the connection ends
		return errors.New(errOtherCluster)
	case needsName:
		return errors.New(errUnnamed)
	}
	return nil
}

// checkEarlySubscribers is for those that came before the node had a cluster, as they may never send another command.
// It must run between the opening of the inbox and the passing on of any message that was in it.
func (l *loop) checkEarlySubscribers() {
	if l.knowsCluster || l.server.clusterID() == "" {
		return
	}
	l.knowsCluster = true
	for c := range l.conns {
		if !c.subscriber.HasTopics() {
			continue
		}
		if err := c.checkCluster(commands["subscribe"], nil); err != nil {
			c.fail(err.Error())
		}
	}
}

func (s *Server) needsName(cmd *row, args [][]byte) bool {
	if cmd.Name != "tappet" {
		return cmd.Name != "ping"
	}
	verb := strings.ToLower(string(args[1]))
	return s.config.Admin[verb] != nil && !slices.Contains(verbsOfAnyCluster, verb)
}

// nameCluster notes the id in a password, and reports whether it may be that of this node's cluster.
func (c *conn) nameCluster(id string) bool {
	c.cluster, c.clusterChecked = strings.Clone(id), false // without the secret that follows it
	return c.server.clusterID() == "" || c.server.answersTo(id)
}

// answersTo reports whether an id is the cluster's own, that of its pair of sites, or that of one which it has taken over.
func (s *Server) answersTo(id string) bool {
	return id != "" && (id == s.clusterID() || s.hasAlias(id))
}

// hasAlias is false for a proxy, which answers only to the id by which it has itself named the cluster.
func (s *Server) hasAlias(id string) bool {
	m := s.nodesMap()
	return m != nil && (slices.Contains(m.Settings.FormerIDs(), id) || id == m.Site.Name)
}

// nodesMap is nil for a proxy, and for a node that has no cluster yet.
func (s *Server) nodesMap() *placement.Map {
	if s.config.Beside != nil {
		return s.config.Beside.nodesMap()
	}
	if member := s.member.Load(); member != nil {
		return member.view().Map
	}
	return nil
}

// shownID returns the id by which the client knows the cluster. Tappet's own client hangs up on a node that gives another.
func (c *conn) shownID() string {
	if c.clusterChecked && c.cluster != "" {
		return c.cluster
	}
	return c.server.clusterID()
}

// clusterID is empty until the node serves a cluster.
func (s *Server) clusterID() string {
	if s.isPlain() {
		return s.config.Plain.Cluster()
	}
	if member := s.member.Load(); member != nil {
		return member.view().Map.Cluster
	}
	return ""
}
