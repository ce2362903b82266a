package loop

import (
	"syscall"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/engine"
)

const spaceInterval = time.Second

// A disk with less free than either of these gets back what the log has released, however busy that is. Snapshots may need it.
const roomyBytesMin, roomyParts = 4 << 30, 8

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
		l.inbox.addEvent(func(e *engine.Engine) {
			e.SetSpace(space)
			l.appender.roomy = space.FreeBytes > max(roomyBytesMin, space.SizeBytes/roomyParts)
		})
	}
}
