// Package splits tests that a serving cluster gains groups, on real processes.
package splits

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
