package forward

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harrowgate/tappet/internal/front/resp"
)

func TestPoppedItemsAreKeptThoughTheirConnectionHasNoRoomLeft(t *testing.T) {
	const count = 60
	var popped sync.WaitGroup
	var tokens sync.Map
	popped.Add(count)
	item := bulk(strings.Repeat("j", 1<<20))
	r := newRig(t, func(a attempt) string {
		if _, again := tokens.LoadOrStore(a.token, true); !again {
			popped.Done()
		}
		return item
	})
	u := r.send(append([]string{"SELECT 1", "CLIENT UNORDERED"}, slices.Repeat([]string{"LPOP q"}, count)...)...)
	popped.Wait()
	u.expect("OK", "OK")
	u.expect(slices.Repeat([]string{"jjj"}, count)...)
}

func TestABurstOfLargeCommandsClosesNoConnection(t *testing.T) {
	r := newRig(t, func(attempt) string { return "+OK\r\n" })
	large := resp.AppendCommand(nil, "SET", "k", strings.Repeat("v", 1<<20))
	var users []user
	for i := range 200 {
		u := r.send("SELECT 1", fmt.Sprint("INCR n", i))
		u.Write(large[:len(large)-len("\r\n")])
		users = append(users, u)
	}
	for _, u := range users {
		io.WriteString(u, "\r\nPING\r\n")
		u.expect("OK", "OK", "", "PONG")
	}
}
