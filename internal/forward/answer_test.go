package forward

import (
	"fmt"
	"testing"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestAFirstAttemptOnADetourIsToldThatMemoryIsFull(t *testing.T) {
	t.Parallel()
	known.Bug(t, 714, "UNCERTAIN")
	u := newRig(t, func(attempt) string { return "-OOM the group is full\r\n" }).send("CLIENT TICKET")
	ticket, _ := u.Replies.Read()
	fmt.Fprintf(u, "FIRST %s ONCE k %s SET k v\r\n", ticket.Text, uuid.Must(uuid.NewV7()))
	u.expect("OOM")
}
