package forward

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/resp"
)

const asGoRedis = "CLIENT SETINFO lib-name go-redis(,go1.26)"

// surveyRig has an empty keyspace, which takes one step to count.
func surveyRig(t *testing.T, step func()) *rig {
	return newRig(t, func(a attempt) string {
		if a.commands != "COUNTKEYS" {
			return "+OK\r\n"
		}
		step()
		return "*2\r\n:0\r\n:0\r\n"
	})
}

// slowKeyspace has 40 ranges, each of which takes a tenth of a second to count.
func slowKeyspace(t *testing.T) *rig {
	var steps atomic.Int64
	return newRig(t, func(a attempt) string {
		if a.commands != "COUNTKEYS" {
			return "+OK\r\n"
		}
		time.Sleep(100 * time.Millisecond)
		return fmt.Sprintf("*2\r\n:%d\r\n:0\r\n", steps.Add(1)%40)
	})
}

// B1141.
func TestASurveyBehindAWriteLastsWhileItsStepsSucceedAndTheWriteRunsOnce(t *testing.T) {
	t.Parallel()
	for _, survey := range []string{"dbsize", "flushdb"} {
		r := slowKeyspace(t)
		hasty := r.send("incr k", survey)
		hasty.expect("OK")
		time.Sleep(time.Second)
		hasty.Close()
		r.send("incr k", survey).expect(errResent, "NOTDONE")

		patient := slowKeyspace(t).send(asGoRedis, "incr k", survey)
		patient.expect("OK", "OK")
		if v, err := patient.Replies.Read(); err != nil || v.Kind == resp.Error {
			t.Fatalf("%s got %+v, %v", survey, v, err)
		}
	}
}

func TestALoneFlushLastsWhileItsClientWaits(t *testing.T) {
	t.Parallel()
	for _, first := range []string{asGoRedis, "get k"} {
		slowKeyspace(t).send(first, "flushdb").expect("OK", "OK")
	}
}

func TestAFlushEndsOnceItsClientHasGivenUp(t *testing.T) {
	t.Parallel()
	for _, commands := range [][]string{{"FLUSHDB"}, {"FLUSHALL", "PING"}} {
		u := slowKeyspace(t).send(commands...)
		u.Conn.Conn.(*net.TCPConn).CloseWrite()
		u.expect("UNCERTAIN")
	}
}

func TestAQuickFlushOutlivesTheEndOfItsClientsInput(t *testing.T) {
	t.Parallel()
	u := surveyRig(t, func() {}).send("FLUSHALL")
	u.Conn.Conn.(*net.TCPConn).CloseWrite()
	u.expect("OK")
}

func TestAWriteIsNotBegunBehindASurveyThatWasGivenUp(t *testing.T) {
	t.Parallel()
	u := slowKeyspace(t).send("DBSIZE", "INCR k")
	u.Conn.Conn.(*net.TCPConn).CloseWrite()
	u.expect("", "NOTDONE")
}

// Its client may have gone with no sign, so it must not spread its writes over a longer time than one takes.
func TestAFlushDoesNotGoFromGroupToGroup(t *testing.T) {
	t.Parallel()
	var steps, flushed atomic.Int64
	r := newRig(t, func(a attempt) string {
		if a.commands == "COUNTKEYS" {
			time.Sleep(100 * time.Millisecond)
			return fmt.Sprintf("*2\r\n:%d\r\n:0\r\n", steps.Add(1)%64*256)
		}
		flushed.Add(int64(strings.Count(a.commands, command.FlushSlots)))
		return "+OK\r\n"
	})
	r.splits.Store(6)
	r.send(asGoRedis, "incr n", "flushall").expect("OK", "OK", "OK")
	if n := flushed.Load(); n < 64 {
		t.Fatalf("only %d ranges were flushed", n)
	}
}

// The flush begins with two halves, but all slots except the first have since gone to the second half's group.
func TestAFlushEmptiesNoSlotTwiceAfterSlotsHaveMoved(t *testing.T) {
	t.Parallel()
	var refused atomic.Bool
	var flushedToEnd atomic.Int64
	r := newRig(t, func(a attempt) string {
		switch {
		case a.commands == "COUNTKEYS":
			return "*2\r\n:0\r\n:0\r\n"
		case strings.Contains(a.commands, "8191") && !refused.Swap(true):
			return "-" + command.RunDivided.String() + "\r\n"
		}
		flushedToEnd.Add(int64(strings.Count(a.commands, "16383")))
		return "+OK\r\n"
	})
	r.splits.Store(1)
	r.send("FLUSHDB").expect("OK")
	if n := flushedToEnd.Load(); n != 1 || !refused.Load() {
		t.Fatalf("the last slot was emptied %d times; a run was refused: %v", n, refused.Load())
	}
}
