package command

import (
	"fmt"
	"strings"
	"testing"
)

// Celery sends the first of these, and Python's limits sends the second from a script. The error is all that their users see.
func TestWhatOnlyANumberedDatabaseCanDoNamesOne(t *testing.T) {
	wait := cmd("brpop", "high", "low", 1)
	for _, got := range []string{fmt.Sprint(wait.CheckSlots()), do(newLeader(), cmd("keys", "*"))} {
		if !strings.Contains(got, "a URL that ends in /1") {
			t.Errorf("the error does not say what to do: %s", got)
		}
	}
}
