// Package salvage tests that stopped clusters are carried over to new ones, on real processes.
package salvage

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
