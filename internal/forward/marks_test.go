package forward

import (
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
)

// The leader moves TIME on at each mark.
func TestJoinedTransactionsAreMarkedThoughTheyOnlyRead(t *testing.T) {
	t.Parallel()
	joined := make(chan string, 100)
	newRig(t, func(a attempt) string {
		if strings.Count(a.commands, "seat") == 1 {
			return "*2\r\n_\r\n_\r\n"
		}
		joined <- a.commands
		return silence
	}).send(slices.Repeat([]string{"MULTI", "GET seat", "TIME", "EXEC"}, 20)...)
	batch := <-joined
	if marks, transactions := strings.Count(batch, command.Together), strings.Count(batch, "seat"); marks != transactions {
		t.Fatalf("%d transactions have %d marks", transactions, marks)
	}
}
