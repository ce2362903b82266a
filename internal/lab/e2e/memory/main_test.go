// Package memory tests the bound on memory, and hostile input, on real processes.
package memory

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
