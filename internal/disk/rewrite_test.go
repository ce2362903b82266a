package disk

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/disk/wal"
)

// A tearingFS loses power in its first write to a log file, and tears the block that it was writing.
type tearingFS struct{ wal.FS }

type tearingFile struct{ wal.File }

func (fs tearingFS) Open(name string, create bool) (wal.File, error) {
	f, err := fs.FS.Open(name, create)
	if err != nil || !strings.HasSuffix(name, ".log") {
		return f, err
	}
	return tearingFile{f}, nil
}

func (f tearingFile) WriteAt(p []byte, at int64) (int, error) {
	_, _ = f.File.WriteAt([]byte("neither the old contents nor the new"), at)
	return 0, errInjected
}

// Power fails again during a start. If that wrote the last frame again, a sole node would serve without it, and say nothing.
func TestAStartTearsAFrameThatWasAcknowledged(t *testing.T) {
	r := newRig(t)
	r.Sole, r.Boot = true, "first"
	d, _ := r.start()
	r.must(store(d, 1, 5))
	r.must(store(d, 2, 5))

	tearing := r.Config
	tearing.FS, tearing.Boot = tearingFS{r.FS}, "second"
	if d, _, err := Open(tearing); err == nil {
		d.Close()
	}

	r.Boot = "third"
	if _, groups := r.start(); len(groups) != 2 {
		t.Errorf("%d of 2 synced replicas are left, and the node logged %q", len(groups), r.logs.String())
	}
}
