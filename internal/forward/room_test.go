package forward

import (
	"bufio"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/resp"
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
	commands := []string{"SELECT 1"}
	for range count { // Their tokens keep them from being joined.
		commands = append(commands, fmt.Sprintf("ONCE q %s LPOP q", uuid.Must(uuid.NewV7())))
	}
	u := r.send(commands...)
	popped.Wait()
	u.expect("OK")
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

// The leader has all of these pops before the forwarder can know how large their items are.
func TestNoPoppedItemIsDroppedHoweverManyAreUnread(t *testing.T) {
	readLate(t, "LPOP q 14")
}

func TestNoScriptsReplyIsDroppedHoweverManyAreUnread(t *testing.T) {
	readLate(t, "EVAL return 1 q")
}

// A script that has removed nothing has no long record. It must not be run under a second token either.
func TestRepliesThatTheLeaderHasForgottenAreNotKeptBeyondTheRoom(t *testing.T) {
	const count = 24
	var mu sync.Mutex
	attempts, items := map[string]int{}, largeItems()
	users := sendUnread(t, count, "EVAL return 1 q", func(a attempt) string {
		mu.Lock()
		defer mu.Unlock()
		if attempts[a.token]++; len(attempts) > count {
			t.Error("a script that had run was given a new token")
		}
		if attempts[a.token] > 2 {
			return "-" + command.ReplyForgotten.String() + "\r\n"
		}
		return items
	})
	kept := 0
	for _, u := range users {
		v, err := u.Replies.Read()
		if len(v.Items) == 14 {
			kept++
		} else if v.Text != command.ReplyForgotten.String() {
			t.Errorf("a client got %.100q, %v", v.Text, err)
		}
	}
	if kept == 0 || kept == count {
		t.Errorf("%d replies of %d were kept", kept, count)
	}
}

func readLate(t *testing.T, request string) {
	items := largeItems()
	expectLargeItems(t, sendUnread(t, 24, request, func(attempt) string { return items }))
}

// sendUnread has so many clients send a request before the leader answers any, and returns once it has fallen silent.
func sendUnread(t *testing.T, count int, request string, answer func(attempt) string) (users []user) {
	sent, answered := make(chan struct{}), make(chan struct{}, 10*count)
	r := newRig(t, func(a attempt) string {
		<-sent
		answered <- struct{}{}
		return answer(a)
	})
	for range count {
		users = append(users, r.send("SELECT 1", request))
		users[len(users)-1].expect("OK")
	}
	close(sent)
	for comes(answered) {
	}
	return users
}

func largeItems() string { return "*14\r\n" + strings.Repeat(bulk(strings.Repeat("j", 1<<20)), 14) }

// comes reports whether there is an event before a second has passed.
func comes(event chan struct{}) bool {
	select {
	case <-event:
		return true
	case <-time.After(time.Second):
		return false
	}
}

func expectLargeItems(t *testing.T, users []user) {
	var reading sync.WaitGroup
	for i, u := range users {
		reading.Go(func() {
			if v, err := u.Replies.Read(); len(v.Items) != 14 {
				t.Errorf("client %d got %.100q, %v", i, v.Text, err)
			}
		})
	}
	reading.Wait()
}

// Each script is sent once the reply to the one before has begun to arrive, and so has been counted.
func TestAScriptWaitsUnsentWhileUnreadRepliesLeaveItNoRoom(t *testing.T) {
	items := largeItems()
	r := newRig(t, func(attempt) string { return items })
	var users []user
	for err := error(nil); err == nil; {
		u := r.send("SELECT 1")
		if users = append(users, u); len(users) > 60 {
			t.Fatal("every script was sent")
		}
		u.expect("OK")
		from := bufio.NewReader(u.Conn.Conn)
		u.Replies = resp.NewReader(from)
		io.WriteString(u, "EVAL return 1 q\r\n")
		u.SetReadDeadline(time.Now().Add(time.Second))
		_, err = from.Peek(1)
		u.SetReadDeadline(time.Now().Add(time.Minute))
	}
	expectLargeItems(t, users)
}
