package rules4

import (
	"testing"

	"github.com/harrowgate/tappet/internal/lab/apart"
)

func TestShare(t *testing.T) { apart.Run(t) }
