package client

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/lab/known"
)

// One token is made while the client's clock is far ahead. The clock is then put right.
func TestTokensAfterTheClientsClockLeaps(t *testing.T) {
	known.Bug(t, 47, `a new token is .* ahead`)
	if !inOwnProcess(t) { // it would spoil every later test's tokens
		return
	}
	madeAt := func() time.Time {
		call := &Call{Command: write}
		call.encode(&call.request)
		words := strings.Fields(string(call.appendAttempt(nil, "", time.Now(), nil)))
		return time.Unix(uuid.MustParse(words[6]).Time().UnixTime())
	}
	ahead := time.Now().Add(time.Hour)
	synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(ahead))
		madeAt()
	})
	if off := time.Until(madeAt()); off > 30*time.Second {
		t.Errorf("the clock is right, but a new token is %v ahead, and every node answers it with ERR", off.Round(time.Second))
	}
}

// tokenTime makes one write, and returns the time in its token.
func tokenTime(t *testing.T) time.Time {
	made := make(chan time.Time, 1)
	serve := func(conn net.Conn) {
		defer conn.Close()
		for from, r := bufio.NewReader(conn), new(reply); r.read(from, 0) == nil; {
			switch r.items[0].text {
			case "CLUSTER":
				fmt.Fprint(conn, "*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$1\r\nn\r\n:1\r\n")
			case "CLIENT":
				fmt.Fprint(conn, "$1\r\nt\r\n")
			default:
				token := r.items[len(r.items)-4].text // … token SET key value
				millis, _ := strconv.ParseInt(strings.ReplaceAll(token, "-", "")[:12], 16, 64)
				made <- time.UnixMilli(millis)
				fmt.Fprint(conn, "+OK\r\n")
			}
		}
	}
	c, err := Dial(t.Context(), Options{Addrs: []string{"n:1"}, Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go serve(far)
		return near, nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer time.Sleep(time.Second)
	defer c.Close()
	if err := c.Set(t.Context(), "seat", "ann", 0); err != nil {
		t.Fatal(err)
	}
	return <-made
}

// "A client whose clock is right has its tokens taken." A node takes none that is over 30 s ahead.
// Each bubble's clock begins at the same time, so the second sees a clock that has been set back by a day.
func TestTokensFollowAClockThatWasSetRight(t *testing.T) {
	known.Bug(t, 47, `tokens are still .* ahead`)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(24 * time.Hour)
		tokenTime(t)
	})
	synctest.Test(t, func(t *testing.T) {
		if ahead := time.Until(tokenTime(t)); ahead > 30*time.Second {
			t.Fatalf("the clock is right again, but tokens are still %v ahead, and every write gets ERR until then", ahead.Round(time.Hour))
		}
	})
}
