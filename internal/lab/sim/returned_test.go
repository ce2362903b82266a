package sim

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// Any change to the core makes the seed another run.
func TestANodeMayNoticeLateWhatItsCopyAcknowledged(t *testing.T) {
	known.Sometimes(t, 68, `distrusts a disk that nobody has touched`)
	if _, err := Run(5200092689, audience()); err != nil {
		t.Error(err)
	}
}
