package archiver

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
)

const troubleBytesMax = 512

var errShortOfMemory = errors.New("the node is too short of memory to copy a group")

// trouble is why the last of some kind of write failed. Any goroutine may note it or read it.
type trouble struct {
	last     atomic.Pointer[string]
	loggedAt atomic.Int64 // This is in Unix seconds.
}

func (t *trouble) text() string {
	if last := t.last.Load(); last != nil {
		return *last
	}
	return ""
}

func (t *trouble) note(log *slog.Logger, err error) {
	if err == nil {
		t.last.Store(nil)
		return
	}
	text := err.Error()
	t.last.Store(new(strings.ToValidUTF8(text[:min(len(text), troubleBytesMax)], "")))
	if now, last := time.Now().Unix(), t.loggedAt.Load(); (now < last || now >= last+60) && t.loggedAt.CompareAndSwap(last, now) {
		log.Warn("cannot write the archive; trying again", "reason", err)
	}
}

// settle notes how a write has ended, and reports whether it succeeded. If not, it first waits until that should be tried again.
func (t *trouble) settle(ctx context.Context, log *slog.Logger, err error) bool {
	if ctx.Err() == nil {
		t.note(log, err)
	}
	if err != nil {
		pause.For(ctx, retryPause)
	}
	return err == nil
}
