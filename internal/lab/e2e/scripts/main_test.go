// Package scripts tests Lua scripts, and the libraries that send them, on real processes.
package scripts

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
