package backup

import (
	"sync"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A cover is a kv.Cover whose files may be noted side by side, but not while it is being read.
type cover struct {
	mu sync.Mutex
	kv.Cover
}

func (c *cover) note(group placement.GroupID, state *kv.State) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Note(group, state)
}
