package group

import (
	"bytes"
	"testing"
	"time"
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
