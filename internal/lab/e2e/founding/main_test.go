// Package founding tests that a cluster is founded once, and is never taken for another, on real processes.
package founding

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
