package admin

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// printScrubbing says what rereading files and comparing replicas has found.
func (s *Status) printScrubbing(out io.Writer) {
	for _, n := range s.Nodes {
		if len(n.Scrub.Damaged) > 0 {
			fmt.Fprintf(out, "%s is replacing damaged files from memory, so do not stop it yet: %s.\n", n.Name, strings.Join(n.Scrub.Damaged, ", "))
		} else if n.Scrub.Found > 0 {
			fmt.Fprintf(out, "%s has replaced %d damaged files since it started. Check its drive.\n", n.Name, n.Scrub.Found)
		}
		var odd, disputed []placement.GroupID
		for _, g := range s.Groups {
			if slices.Contains(g.Odd, n.ID) {
				odd = append(odd, g.ID)
			} else if len(g.Odd) == 0 && slices.Contains(g.Disputed, n.ID) {
				disputed = append(disputed, g.ID)
			}
		}
		if len(odd) > 0 {
			fmt.Fprintf(out, "%s holds other data than most replicas of groups %v. Stop it, keep its directory, and start it on an empty one.\n", n.Name, odd)
		}
		if len(disputed) > 0 {
			fmt.Fprintf(out, "%s holds other data than another replica of groups %v, and no majority agrees. Start any nodes that are down, and keep every directory.\n", n.Name, disputed)
		}
	}
}
