// Package strangers tests credentials, and what those without them can do, on real processes.
package strangers

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
