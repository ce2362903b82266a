package patience

import (
	"testing"
	"time"
)

// B1731. The client times its whole pipeline out while that is being served, and resends what it has no replies to.
func TestAWriteThatIsAnsweredAfterItsClientHasClosedKeepsItsMark(t *testing.T) {
	f := &forwarder{t: t}
	old := f.connect().send("a b c", "RRR")
	f.wait(900 * time.Millisecond)
	old.answer(1).close(false)
	old.answer(1).close(true)
	f.connect().send("b c", "CC")
}
