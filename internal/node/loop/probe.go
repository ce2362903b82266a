package loop

import (
	"path/filepath"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/disk/wal"
)

// A probe tries the disk of a node that has nothing to write. It has a file of its own, with
// no name, so the log does not grow and nothing is left behind. There is one at a time.
type probe struct{ file wal.File }

// Probe goes on until it succeeds: a disk that has no room is as good as one that hangs.
func (w world) Probe() {
	w.workers.Go(func() {
		for {
			if took, err := w.probe.try(w.config.FS, w.config.Dir); err == nil {
				w.inbox.addEvent(func(e *engine.Engine) { e.Probed(took) })
				return
			} else if !mayPass(err) {
				w.stop(err)
			}
			if !pause.For(w.ctx, appendRetryPause) {
				return
			}
		}
	})
}

func (p *probe) try(fs wal.FS, dir string) (took time.Duration, err error) {
	if p.file == nil {
		name := filepath.Join(dir, "probe.tmp")
		if p.file, err = fs.Open(name, true); err != nil {
			return 0, err
		}
		_ = fs.Remove(name) // or the next start takes it over
	}
	began := time.Now()
	if _, err = p.file.WriteAt([]byte{0}, 0); err == nil {
		err = wal.Sync(p.file)
	}
	return time.Since(began), err
}

func (p *probe) close() {
	if p.file != nil {
		_ = p.file.Close() // it holds nothing
	}
}
