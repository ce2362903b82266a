package group

import (
	"bytes"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// B1368.
func TestADigestCoversRetryRecordsOnceAllAreTheLeadersOwn(t *testing.T) {
	for led, covers := range map[time.Duration]bool{time.Second: false, 2 * time.Minute: true} {
		w, write := newTrio(t), once("incr b")
		w.B.now += led
		w.replied(w.sendBatch(write), "1")
		w.B.TickDigests(time.Millisecond)
		w.settle()
		var hashed bytes.Buffer
		_, _ = w.B.TickDigests(0).State.WriteTo(&hashed) // A buffer takes everything.
		w.B.expect(bytes.Contains(hashed.Bytes(), write.Token[:]) == covers, "after %v, covering the record should be %v", led, covers)
	}
}

func TestADigestCoversTheTimesOfSpentTokens(t *testing.T) {
	known.Bug(t, 1368, "have one digest")
	hashedAfter := func(made int64) []byte {
		w, write := newTrio(t), batchOf("incr b")
		write.Token = command.StandInToken(made, 1, 1)
		w.replied(w.sendBatch(write), "1")
		w.B.now += 2 * time.Hour
		w.B.TickDigests(time.Millisecond)
		w.settle()
		w.B.expect(w.B.state.Spent(made), "the token is not spent")
		var hashed bytes.Buffer
		_, _ = w.B.TickDigests(0).State.WriteTo(&hashed) // A buffer takes everything.
		return hashed.Bytes()
	}
	if bytes.Equal(hashedAfter(1000), hashedAfter(5000)) {
		t.Error("states that refuse different tokens have one digest")
	}
}
