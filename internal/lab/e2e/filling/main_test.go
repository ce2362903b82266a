// Package filling tests the bound on memory while nodes are written to as fast as they can take it. It stalls a disk that it shares.
package filling

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
