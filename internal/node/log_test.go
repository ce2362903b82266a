package node

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
)

func TestABlockedLogCountsWhatItDrops(t *testing.T) {
	const logged = 2 * logLinesMax
	r, w := io.Pipe()
	log, flush := NewLog(w, slog.LevelInfo)
	for i := range logged {
		log.Info("line", "number", i)
	}
	lines, written := bufio.NewScanner(r), 0
	for lines.Scan() && strings.Contains(lines.Text(), "number=") {
		written++
	}
	if written < logLinesMax || !strings.HasSuffix(lines.Text(), fmt.Sprint("lines_dropped=", logged-written)) {
		t.Errorf("after %d lines of %d, it says %q", written, logged, lines.Text())
	}
	log.Info("nobody reads this, and yet the process ends")
	flush()
}

func TestALogIsWholeOnceFlushed(t *testing.T) {
	var out strings.Builder
	log, flush := NewLog(&out, slog.LevelInfo)
	log.Info("last words")
	if flush(); !strings.Contains(out.String(), "last words") {
		t.Errorf("it has %q", out.String())
	}
}
