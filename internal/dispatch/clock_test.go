package dispatch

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
)

// One token is made while the client's clock is far ahead. The clock is then put right.
func TestTokensAfterTheClientsClockLeaps(t *testing.T) {
	f := startFake(t, 1, inTurn("+OK"))
	c := f.dial(t, Options{})
	conn, err := c.connect(t.Context(), f.addrs[0], c.cluster)
	if err != nil {
		t.Fatal(err)
	}
	conn.ticket.nextToken(time.Now().Add(time.Hour))
	l := c.routes.leader(0).link(0)
	l.running = true
	go func() {
		l.serve(conn)
		l.run(uncounted{})
	}()
	if err := c.do(t.Context(), set("k", "v")).Err; err != nil {
		t.Fatal(err)
	}
	token := uuid.MustParse(strings.Fields(unmarked(f.commands()[0]))[2])
	if off := time.Until(time.Unix(token.Time().UnixTime())); off > 30*time.Second {
		t.Errorf("the clock is right, but a new token is %v ahead, and every node answers it with ERR", off.Round(time.Second))
	}
}

// A node takes a marked attempt only if its token is later than the connection's last.
func TestAConnectionsTokensRiseThroughASmallStepBack(t *testing.T) {
	var one ticket
	now := time.Now()
	back := now.Add(-time.Second / 2)
	if first, second := one.nextToken(now), one.nextToken(back); second.String() <= first.String() || one.isAhead(back) {
		t.Errorf("%v followed %v", second, first)
	}
}

// tokenTime makes one write, and returns the time in its token.
func tokenTime(t *testing.T) time.Time {
	made := make(chan time.Time, 1)
	serve := func(conn net.Conn) {
		defer conn.Close()
		for from, r := bufio.NewReader(conn), new(Reply); r.read(from, 0) == nil; {
			switch r.items[1].text {
			case "MYID":
				fmt.Fprintf(conn, "$40\r\n%040d\r\n", 1)
			case "SLOTS":
				fmt.Fprint(conn, "*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$1\r\nn\r\n:1\r\n")
			case "NODES":
				fmt.Fprint(conn, "$0\r\n\r\n")
			case "TICKET":
				fmt.Fprint(conn, "$1\r\nt\r\n")
			default:
				token := r.items[len(r.items)-4].text // … token SET key value
				millis, _ := strconv.ParseInt(strings.ReplaceAll(token, "-", "")[:12], 16, 64)
				made <- time.UnixMilli(millis)
				fmt.Fprint(conn, "+OK\r\n")
			}
		}
	}
	c, err := dialApp(t.Context(), Options{Addrs: []string{"n:1"}, Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		go serve(far)
		return near, nil
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer time.Sleep(time.Second)
	defer c.Close()
	if err := c.do(t.Context(), set("seat", "ann")).Err; err != nil {
		t.Fatal(err)
	}
	return <-made
}

// "A client whose clock is right has its tokens taken." A node takes none that is over 30 s ahead.
// Each bubble's clock begins at the same time, so the second sees a clock that has been set back by a day.
func TestTokensFollowAClockThatWasSetRight(t *testing.T) {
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
