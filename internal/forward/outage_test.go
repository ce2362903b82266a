package forward

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/lab/known"
)

func TestAJobQueueWaitsOutALongOutage(t *testing.T) {
	t.Parallel()
	var over atomic.Bool
	r := newRig(t, func(attempt) string {
		if over.Load() {
			return "+done\r\n"
		}
		return "-CLUSTERDOWN there is no leader\r\n"
	})
	producer, worker := r.send("SELECT 1", "LPUSH q job"), r.send("SELECT 1", "BRPOP q 1")
	time.Sleep(28 * time.Second)
	over.Store(true)
	producer.expect("OK", "done")
	worker.expect("OK", "done")
}

// outliveToken answers as a group does that was lost with a first attempt, and has come back after 30 s.
func outliveToken(a attempt) string {
	if a.first {
		return "-UNCERTAIN the leader was lost\r\n"
	}
	return "-" + command.TokenTooOld.String() + "\r\n"
}

// A worker reconnects after that, but exits after an error.
func TestAWorkersWaitThatOutlivesItsTokenEndsItsConnection(t *testing.T) {
	t.Parallel()
	newRig(t, outliveToken).send("SELECT 1", "BRPOP q 1").expect("OK", "EOF")
}

func TestAJobQueuesWriteThatOutlivesItsTokenGetsNoError(t *testing.T) {
	t.Parallel()
	known.Bug(t, 711, "UNCERTAIN this token")
	u := newRig(t, outliveToken).send("SELECT 1", "LPUSH q job")
	u.expect("OK")
	if v, _ := u.Replies.Read(); v.Kind == resp.Error {
		t.Fatal(v.Text)
	}
}
