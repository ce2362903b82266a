package loop

import (
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/net/poll"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	rereadBytesPerSecond = 8 << 20
	// A frozen state's pages are copied as they change, so to hash it more slowly would cost memory.
	hashBytesPerSecond = 64 << 20
	burstBytes         = 256 << 10
	scrubInterval      = time.Second
)

// ScrubReport returns the latest, which must not be changed.
func (l *Loop) ScrubReport() disk.ScrubReport {
	report, _ := l.scrubbed.Load().(disk.ScrubReport)
	return report
}

// newPace keeps to the rate for as long as hurries, if that is given, reports false.
func (l *Loop) newPace(bytesPerSecond rate.Limit, hurries func() bool) wal.Pace {
	limiter := rate.NewLimiter(bytesPerSecond, burstBytes)
	var courtesy poll.Courtesy
	return func(bytes int) error {
		if courtesy.GiveWay(); hurries != nil && hurries() {
			return l.ctx.Err()
		}
		return limiter.WaitN(l.ctx, min(bytes, burstBytes))
	}
}

func (w world) Hash(hashing *group.Hashing) {
	w.workers.Go(func() {
		h := xxhash.New()
		if _, err := hashing.State.WriteTo(w.newPace(hashBytesPerSecond, hashing.Spills).Writer(h)); err == nil {
			w.inbox.addEvent(func(e *engine.Engine) { e.Hashed(hashing, h.Sum64()) })
		} else { // Whoever spills has logged why, unless the node is stopping.
			w.inbox.addEvent(func(e *engine.Engine) { e.HashingFailed(hashing) })
		}
	})
}

type scrubber struct {
	*Loop
	pace    wal.Pace
	report  disk.ScrubReport
	damaged []disk.File
}

// scrub rereads every file once in each period, and the damaged ones every second until they are replaced.
func (l *Loop) scrub() {
	s, began := scrubber{Loop: l, pace: l.newPace(rereadBytesPerSecond, nil)}, time.Now()
	for pause.Until(l.ctx, pause.Beat(scrubInterval)) {
		s.review()
		if period := l.status.Load().plan.Settings.ScrubPeriod(); period > 0 && time.Since(began) >= period {
			began = time.Now()
			s.pass()
		}
	}
}

func (s *scrubber) pass() {
	var files []disk.File
	if !s.withLog(func(e *engine.Engine) { files = s.disk.Files(e, s.status.Load().Groups) }) {
		return
	}
	for _, f := range slices.Concat(s.config.OtherFiles, files) {
		if s.ctx.Err() != nil {
			return
		}
		if slices.Contains(s.report.Damaged, f.Path) {
			continue
		}
		if err := s.check(f); errors.Is(err, wire.ErrDamaged) {
			s.config.Log.Error("a file is damaged or missing; the node is replacing it from memory, so do not stop it yet, and check its drive", "file", f.Path, "reason", err)
			s.damaged = append(s.damaged, f)
			s.report.Found++
			s.publish()
		} else if err != nil && s.ctx.Err() == nil {
			s.config.Log.Warn("cannot reread a file", "file", f.Path, "reason", err)
		}
	}
	s.report.Passes++
	s.publish()
}

func (s *scrubber) review() {
	s.damaged = slices.DeleteFunc(s.damaged, func(f disk.File) (replaced bool) {
		if replaced = s.check(f) == nil; replaced {
			s.config.Log.Info("has replaced a damaged file", "file", f.Path)
		}
		return replaced
	})
	s.publish()
}

func (s *scrubber) publish() {
	s.report.Damaged = nil
	for _, f := range s.damaged {
		s.report.Damaged = append(s.report.Damaged, f.Path)
	}
	s.scrubbed.Store(s.report)
}

// check returns nil if a file is sound, or no longer in use. It sets about replacing one that is damaged.
func (s *scrubber) check(f disk.File) error {
	err := f.Reread(s.pace)
	if !errors.Is(err, wire.ErrDamaged) {
		return err
	}
	if f.Rewrite != nil {
		if failure := f.Rewrite(); errors.Is(failure, disk.ErrFatal) {
			s.stop(failure)
		}
		return err
	}
	var inUse bool
	if !s.withLog(func(*engine.Engine) { inUse = f.Replace() }) {
		return s.ctx.Err() // The node may have replaced the file itself.
	} else if !inUse {
		return nil
	}
	return err
}

// withLog has the loop run an event at a moment when no worker has the log. It reports false if the node stops first.
func (l *Loop) withLog(event func(*engine.Engine)) bool {
	done := make(chan struct{})
	l.inbox.addEvent(func(e *engine.Engine) {
		l.appender.waiter = func() { event(e); close(done) }
	})
	select {
	case <-done:
		return true
	case <-l.ctx.Done():
		return false
	}
}
