package front

import (
	"errors"
	"strings"
)

// TurnAway has the server end its clients' connections and refuse new ones with a reason, so that they look for the other site.
// With "", it serves again. Operators can still see to the node. Any goroutine may call it.
//
// No right answer depends on this, since the groups refuse too.
func (s *Server) TurnAway(why string) {
	if was := s.turnsAway.Swap(&why); why == "" || was != nil && *was != "" {
		return
	}
	for _, l := range s.loops {
		l.soon(func() {
			for c := range l.conns {
				if c.clusterChecked {
					c.end(sentAway)
				}
			}
		})
	}
}

// whyTurnedAway is "" while the server serves. It does not wait for TurnAway if the map says enough:
// that gives a new standby the name of its pair at once, while its empty groups may still be open.
func (s *Server) whyTurnedAway() string {
	if m := s.nodesMap(); m != nil && !m.Site.Leads() {
		return m.Site.Refusal()
	}
	if why := s.turnsAway.Load(); why != nil {
		return *why
	}
	return ""
}

// checkClosedSite refuses all commands but those about the node itself.
func (c *conn) checkClosedSite(why string, cmd *row, args [][]byte) error {
	copies := cmd.Name == "tappet" && (strings.EqualFold(string(args[1]), "backup") || strings.EqualFold(string(args[1]), "restore"))
	if cmd.ofProcess || cmd.Name == "ping" || cmd.Name == "tappet" && !copies {
		return nil
	}
	c.end(sentAway)
	return errors.New("CLUSTERDOWN " + why + "; nothing was done")
}
