package loop

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/group"
)

func TestALoopThatWakesAfterItsReaderIsNotTakenForStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, committing := new(Loop), &engine.Status{Groups: make([]group.Status, 1)}
		committing.Groups[0].Margin = consensus.Margin{Commits: true}
		describe := func() { l.status.Store(&datedStatus{Status: committing, at: time.Now()}) }
		commits := func() bool { return l.Status().Groups[0].Margin.Commits }

		describe()
		time.Sleep(statusAgeMax)
		time.AfterFunc(wakeTime/2, describe)
		if !commits() {
			t.Error("a loop that woke was taken for stuck")
		}

		time.Sleep(statusAgeMax)
		began := time.Now()
		for range 3 {
			if commits() {
				t.Error("a loop that did not wake was said to commit")
			}
		}
		if waited := time.Since(began); waited != wakeTime {
			t.Errorf("three readers waited for %v in all", waited)
		}
	})
}
