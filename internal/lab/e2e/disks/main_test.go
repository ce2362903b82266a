// Package disks tests crashes, and disks that are old, late, damaged or missing, on real processes.
package disks

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
