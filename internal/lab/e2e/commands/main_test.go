// Package commands tests what commands do on real processes, alone and beside Valkey and Redis.
package commands

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
