package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply/replytest"
)

// addsTime is a script that makes its TIME a member of the set c.
type addsTime struct{ tellsTime }

func (addsTime) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	now, err := e.Call(argsOf([]string{"time"}))
	if err != nil {
		return 0, err
	}
	added, err := e.Call(argsOf([]string{"sadd", "c", replytest.Show(&now)}))
	if err != nil {
		return 0, err
	}
	return 0, e.Return(added.Next())
}

func TestScriptsThatWriteOneKeyGetDifferentTimesAtAnyHome(t *testing.T) {
	w := newTrio(t)
	for _, home := range []string{"c", "c", "b", "d", "c", "c", "d", "b", "c"} {
		b := batchOf("evalsha sha 2 " + home + " c")
		_ = b.Attach(addsTime{})
		w.replied(w.sendBatch(b), "1")
	}
}
