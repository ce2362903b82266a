// Package rescue tests `tappet recover` and partial backups, on real processes.
package rescue

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }
