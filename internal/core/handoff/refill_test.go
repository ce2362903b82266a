package handoff

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
)

// Otherwise the table of slots would send the backup's older keys after them.
func TestATakerGetsNoSlotsUntilItHasBeenFilledFromABackup(t *testing.T) {
	p, backup := newPair(), kv.BackupID(3).ForRefill()
	p.taker.state.CloseFor(backup)
	p.giver.do("set seat sold")
	if p.mover().Run() == nil || p.taker.state.Handed() != 0 {
		t.Fatal("the taker has the slots while it is being filled")
	}
	want(t, p.giver.do("get seat"), "sold")

	open := command.New[string](command.Open)
	open.Backup = backup
	p.taker.run(open)
	p.move(t)
	want(t, p.taker.do("get seat"), "sold")
}
