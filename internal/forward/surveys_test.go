package forward

import (
	"fmt"
	"net"
	"slices"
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

func TestSurveysAreCutShortOnlyInAPipelineThatWrites(t *testing.T) {
	t.Parallel()
	const surveys = 35
	for first, cut := range map[string]bool{"SET k v": true, "GET k": false} {
		var begun atomic.Int64
		r := surveyRig(t, func() {
			begun.Add(1)
			time.Sleep(100 * time.Millisecond)
		})
		u := r.send(append([]string{asGoRedis, first}, slices.Repeat([]string{"DBSIZE"}, surveys)...)...)
		u.expect("OK", "OK")
		for i := range surveys {
			if v, err := u.Replies.Read(); err != nil || i >= 30 && strings.HasPrefix(v.Text, "NOTDONE") != cut {
				t.Fatalf("after %s, survey %d got %+v, %v", first, i, v, err)
			}
		}
		if n := begun.Load(); n < surveys != cut {
			t.Errorf("after %s, %d surveys were begun", first, n)
		}
	}
}

func TestOneLongSurveyDoesNotOutlastAPipelineThatWrites(t *testing.T) {
	t.Parallel()
	var steps atomic.Int64
	u := newRig(t, func(a attempt) string {
		if a.commands != "COUNTKEYS" {
			return "+OK\r\n"
		}
		time.Sleep(100 * time.Millisecond)
		return fmt.Sprintf("*2\r\n:%d\r\n:0\r\n", steps.Add(1)%50)
	}).send(asGoRedis, "SET k v", "DBSIZE")
	u.expect("OK", "OK")
	if v, err := u.Replies.Read(); !strings.HasPrefix(v.Text, "NOTDONE") {
		t.Fatalf("the survey got %+v, %v", v, err)
	}
}

// The forwarder runs such a script itself, so that no deadline of a request covers it.
func TestAScriptWithNoKeysIsNotBegunOnceAPipelineIsCutShort(t *testing.T) {
	t.Parallel()
	const surveys = 30
	r := surveyRig(t, func() { time.Sleep(100 * time.Millisecond) })
	u := r.send(slices.Concat([]string{asGoRedis, "SET k v"}, slices.Repeat([]string{"DBSIZE"}, surveys), []string{"EVAL return 0"})...)
	u.expect(append(make([]string, 2+surveys), "NOTDONE")...)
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

func TestASurveyEndsBeforeRubyResendsItsPipeline(t *testing.T) {
	t.Parallel()
	slowKeyspace(t).send("incr k", "dbsize").expect("OK", "NOTDONE")
}

func TestALoneSurveyOfRubyLastsWhileItsStepsSucceed(t *testing.T) {
	t.Parallel()
	u := slowKeyspace(t).send("get k", "dbsize")
	u.expect("OK")
	if v, err := u.Replies.Read(); err != nil || v.Kind == resp.Error {
		t.Fatalf("the survey got %+v, %v", v, err)
	}
}

func TestAFlushEndsBeforeItsClientResendsAnEarlierWrite(t *testing.T) {
	t.Parallel()
	for _, first := range []string{asGoRedis, "get k"} {
		slowKeyspace(t).send(first, "incr n", "flushdb").expect("OK", "OK", "UNCERTAIN")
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
