package loop

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/engine"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestTheCrewRunsEachTaskOnceAndEachJobInOrder(t *testing.T) {
	for helpers := range 3 {
		w := world{&Loop{config: Config{Helpers: helpers}}}
		if err := w.startCrew(); err != nil {
			t.Fatal(err)
		}
		var applied [2]int
		locked, tasks := 0, 0
		job := func(id placement.GroupID, number int) engine.Job {
			return engine.Job{Group: id, Run: func() {
				if applied[id]++; applied[id] != number {
					t.Errorf("job %d ran in place %d", number, applied[id])
				}
			}}
		}
		const turns = 500
		for turn := range turns {
			w.expect(turn%4 > 0)
			w.Aside([]engine.Job{job(0, 2*turn+1), job(1, turn+1), job(0, 2*turn+2)})
			if turn%5 == 0 { // Helpers may have been called for nothing.
				continue
			}
			runs := make([]int, turn%7)
			w.Parallel(len(runs), func(i int) {
				runs[i]++
				w.Lock()
				defer w.Unlock()
				locked++
				if turn%3 == 0 { // B370
					if w.AwaitAside(1); applied[1] != turn+1 {
						t.Errorf("only %d jobs of %d had ended", applied[1], turn+1)
					}
				}
			})
			for i, n := range runs {
				if tasks++; n != 1 {
					t.Fatalf("with %d helpers, task %d of %d ran %d times", helpers, i, len(runs), n)
				}
			}
		}
		w.AwaitAside(0)
		if w.AwaitAside(1); applied != [2]int{2 * turns, turns} || locked != tasks {
			t.Errorf("with %d helpers, %v jobs ran, and %d of %d tasks were counted under the lock", helpers, applied, locked, tasks)
		}
		w.endCrew()
	}
}

// B2120. A turn that has a backlog first sorts that, which took longer than a helper would wait.
func TestAHelperJoinsATurnThatItHasStoppedExpecting(t *testing.T) {
	w := world{&Loop{config: Config{Helpers: 1}}}
	if err := w.startCrew(); err != nil {
		t.Fatal(err)
	}
	defer w.endCrew()
	w.Parallel(1, func(int) {})
	w.expect(true)
	time.Sleep(100 * spinTimeMax)
	met := make(chan bool)
	w.Parallel(2, func(int) {
		select {
		case met <- true:
		case <-met:
		case <-time.After(10 * time.Second):
			t.Error("the tasks did not run side by side")
		}
	})
}

func TestTheLoopDoesTheJobsThatHelpersHaveNoTimeFor(t *testing.T) {
	w := world{&Loop{}} // It has no crew.
	ran := 0
	for range 2 * asideJobsMax {
		w.Aside([]engine.Job{{Run: func() { ran++ }}})
	}
	if ran != asideJobsMax {
		t.Errorf("%d jobs have run", ran)
	}
}
