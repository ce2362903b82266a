// Package chaos runs real processes through faults, under load.
// Go runs packages in the order of their names. On two cores this one must not be last, or it starves the simulator, which is next.
package chaos

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) {
	e2e.CoresPerTest = 8 // this package takes the longest
	e2e.Main(m)
}
