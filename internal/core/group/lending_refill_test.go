package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// B971. A recovery that is interrupted must find the outcome again, since the loan is in its backup.
func TestAHomeKeepsItsOutcomeUntilItsLenderIsRefilled(t *testing.T) {
	w, refill := newTrio(t), kv.BackupID(3).ForRefill()
	w.keep(command.Return)
	w.play("mset b 1 c 1", "OK")
	w.C = newRigOf(t, 2, false)
	w.C.slots, w.C.stores = thirds, true
	w.sendTo(w.C, commandtest.Restoring(refill, commandtest.Batch(command.Close)))
	w.release()
	w.pass(time.Second)
	w.B.expect(len(command.OutcomesIn(w.B.state)) == 1, "the home has forgotten the outcome")
	w.sendTo(w.C, commandtest.Restoring(refill, commandtest.Batch(command.Open)))
	w.endsClean()
}
