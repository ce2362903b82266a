package loop

import (
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/pause"
)

const spaceInterval = time.Second

// A Gauge measures the file system that holds a directory.
type Gauge func(dir string) engine.Space

// RealGauge asks the kernel. It returns the zero value if that cannot say.
func RealGauge(dir string) engine.Space {
	var s syscall.Statfs_t
	if syscall.Statfs(dir, &s) != nil {
		return engine.Space{}
	}
	return engine.Space{FreeBytes: int64(s.Bavail) * int64(s.Bsize), SizeBytes: int64(s.Blocks) * int64(s.Bsize)}
}

// watchSpace lets a node that has nothing to write know that its disk is full.
func (l *Loop) watchSpace() {
	for pause.Until(l.ctx, pause.Beat(spaceInterval)) {
		space := l.config.Gauge(l.config.Dir)
		l.inbox.addEvent(func(e *engine.Engine) { e.SetSpace(space) })
	}
}
