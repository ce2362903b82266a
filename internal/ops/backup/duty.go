package backup

import (
	"encoding/json"

	"github.com/harrowgate/tappet/internal/core/command"
)

// OnlyCounts reports whether an argument of Agent.Restore changes nothing. A backup sends such a one, to see whether a restore has overtaken it.
func OnlyCounts(arg []byte) bool {
	const bytesMax = 1 << 10 // This spares the batches of a real restore from being parsed twice.
	var b batch
	return len(arg) <= bytesMax && json.Unmarshal(arg, &b) == nil && len(b.Ops) == 1 && b.Ops[0].Name == command.Count
}
