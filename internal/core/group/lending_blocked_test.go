package group

import (
	"context"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

func TestAMoveTakesNothingIfItsClientHasGoneWhileItBorrowed(t *testing.T) {
	w := newTrio(t)
	interest, leave := context.WithCancel(t.Context())
	w.B.Submit(&Request{Batch: batchOf("blmove b c left right 0"), Caller: make(Signal, 1), Interest: interest})
	w.keep(command.Granted)
	w.play("rpush b job", "1")
	leave()
	w.release()
	w.endsClean()
	w.play("llen b; llen c", "[1 0]")
}

func TestTheTimeForWhichItsKeyIsLentCountsTowardsABlockedReadsTimeout(t *testing.T) {
	w := newTrio(t)
	w.play("xadd c 1-1 n 1; expire c 100", "['1-1' 1]")
	read := w.send("xread block 500 streams c $")
	for range 3 {
		w.keep(command.Return)
		w.play("exists b; expire c 100", "[0 1]")
		w.pass(200 * time.Millisecond)
		w.release()
	}
	w.replied(read, "nil")
}
