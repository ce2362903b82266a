package controller

import (
	"fmt"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// raiseLevel never lowers the level, so a request that comes late changes nothing.
func raiseLevel(next *placement.Map, level format.Level) error {
	if level > format.Spoken.Newest {
		return fmt.Errorf("the leader of group 0 speaks only %v; upgrade every node first", format.Spoken)
	}
	next.Level = max(next.Level, level)
	return nil
}
