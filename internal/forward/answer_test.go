package forward

import (
	"fmt"
	"testing"

	"github.com/google/uuid"
)

func TestAFirstAttemptOnADetourIsToldThatMemoryIsFull(t *testing.T) {
	t.Parallel()
	for _, code := range []string{"OOM", "UNCERTAIN"} { // Once the first is in doubt, no later refusal may be passed on.
		r := newRig(t, func(a attempt) string {
			if a.first {
				return "-" + code + " for the first attempt\r\n"
			}
			return "-OOM for an attempt that the network may have copied\r\n"
		})
		u := r.send("CLIENT TICKET")
		ticket, _ := u.Replies.Read()
		fmt.Fprintf(u, "FIRST %s ONCE k %s SET k v\r\n", ticket.Text, uuid.Must(uuid.NewV7()))
		u.expect(map[string]string{"OOM": "OOM for the first", "UNCERTAIN": errUncertain}[code])
	}
}
