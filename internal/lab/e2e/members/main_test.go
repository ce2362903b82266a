// Package members tests joining, leaving and zones, on real processes.
package members

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
