// Package releases tests that what earlier releases stored still opens whole. See testdata/README.md.
package releases

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
