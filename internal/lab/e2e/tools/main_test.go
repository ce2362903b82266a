// Package tools tests the commands and signals that operators use, on real processes.
package tools

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
