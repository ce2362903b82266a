// Package slow tests failover across splits, and on slow disks and links, on real processes.
package slow

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
