// Package clients tests the store through the Go client and stock clients, on real processes.
package clients

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
