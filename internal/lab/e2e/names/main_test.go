// Package names tests machines and directories that share a name, on real processes.
package names

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
