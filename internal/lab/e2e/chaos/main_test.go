package chaos

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) {
	e2e.CoresPerTest = 8 // this package takes the longest
	e2e.Main(m)
}
