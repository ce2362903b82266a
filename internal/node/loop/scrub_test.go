package loop

import (
	"context"
	"errors"
	"testing"

	"github.com/harrowgate/tappet/internal/disk"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

func TestAStoppingNodeDoesNotTakeAMissingFileForDamage(t *testing.T) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	s := scrubber{Loop: &Loop{ctx: stopped, inbox: inbox{wake: func() {}}}}
	if err := s.check(disk.File{Reread: func(wal.Pace) error { return wire.ErrDamaged }}); !errors.Is(err, context.Canceled) {
		t.Errorf("a file that may have been replaced gives %v", err)
	}
}
