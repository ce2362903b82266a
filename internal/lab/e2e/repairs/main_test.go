// Package repairs tests that a cluster replaces its dead nodes, and the settings that it has, on real processes.
package repairs

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
