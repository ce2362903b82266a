package standby

import (
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// Progress is how far the standby has got. Its steward tells every node of both sites.
type Progress struct {
	// Whole says that it could be promoted, to a cut that is so far Behind.
	Whole  bool          `json:"whole"`
	Behind time.Duration `json:"behind"`
	// Seeding counts the mirrors that lack a base.
	Seeding int    `json:"seeding,omitempty"`
	Trouble string `json:"trouble,omitempty"`
}

func (p Progress) String() string {
	line := "it has no whole copy yet"
	if p.Whole {
		line = fmt.Sprintf("it is %.1f s behind", p.Behind.Seconds())
	}
	if p.Seeding > 0 {
		line += fmt.Sprintf(", and is copying %d groups", p.Seeding)
	}
	if p.Trouble != "" {
		line += "; " + p.Trouble
	}
	return line
}

// A Status is a pair of sites as one node sees it.
type Status struct {
	Site placement.Site `json:"site"`
	// Progress is as of now, if the node has Heard any in the site's present turn. It last did so Silence ago.
	Progress
	Heard   bool          `json:"heard"`
	Silence time.Duration `json:"silence"`
	// Lag is the setting standby-lag, and Lapsed says that it keeps this node from serving.
	Lag    time.Duration `json:"lag,omitempty"`
	Lapsed bool          `json:"lapsed,omitempty"`
}

// lagsAfter is longer than an election at either site holds the standby up.
const lagsAfter = 5 * time.Second

// Lags reports whether the loss of the primary would now cost more than it should.
func (s *Status) Lags() bool {
	return s.Site.Role == placement.Fenced || s.Behind > lagsAfter || s.Heard && !s.Whole
}

// Refusal returns why the node turns its clients away, or "".
func (s *Status) Refusal() string {
	if s.Lapsed {
		return "this site has stopped, since its standby is further behind than standby-lag allows"
	}
	return s.Site.Refusal()
}

// String returns a sentence or two for an operator.
func (s *Status) String() string {
	progress := s.Progress.String()
	if !s.Heard {
		progress = fmt.Sprintf("this node has heard nothing of its progress for %.0f s", s.Silence.Seconds())
	} else if s.Silence > lagsAfter {
		progress += fmt.Sprintf("; that was last heard %.0f s ago", s.Silence.Seconds())
	}
	switch site := &s.Site; {
	case site.Role == placement.Alone:
		return "This cluster has no standby."
	case site.Role == placement.Fenced:
		return fmt.Sprintf("This site is fenced and serves nothing, since %s has taken its place. 'tappet standby rejoin' lists its lost writes, and makes it the standby.", site.Other)
	case site.Role == placement.Standby && site.Promotion != "":
		return "This site is being promoted."
	case site.Role == placement.Standby:
		return fmt.Sprintf("This site is the standby of %s, and serves no clients: %s.", site.Other, progress)
	case site.Role == placement.Yielding:
		return fmt.Sprintf("This site has stopped, to change places with its standby %s.", site.Other)
	case s.Lapsed:
		return fmt.Sprintf("This site is the primary, but has stopped, since standby-lag is %v. Its standby is %s: %s.", s.Lag, site.Other, progress)
	case site.Takeover.From == site.Other && !s.Heard:
		return fmt.Sprintf("This site is the primary, since it was promoted. It has no standby until 'tappet standby rejoin' has brought %s back.", site.Other)
	default:
		return fmt.Sprintf("This site is the primary. Its standby is %s: %s.", site.Other, progress)
	}
}
