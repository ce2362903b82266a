package loop

import "testing"

func TestTheCrewRunsEachTaskOnceAndEachJobInOrder(t *testing.T) {
	for helpers := range 3 {
		w := world{&Loop{config: Config{Helpers: helpers}}}
		if err := w.startCrew(); err != nil {
			t.Fatal(err)
		}
		applied, locked, tasks := 0, 0, 0
		job := func(number int) func() {
			return func() {
				if applied++; applied != number {
					t.Errorf("job %d ran in place %d", number, applied)
				}
			}
		}
		const turns = 500
		for turn := range turns {
			w.expect(turn%4 > 0)
			w.Aside([]func(){job(2*turn + 1), job(2*turn + 2)})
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
					w.AwaitAside()
				}
			})
			for i, n := range runs {
				if tasks++; n != 1 {
					t.Fatalf("with %d helpers, task %d of %d ran %d times", helpers, i, len(runs), n)
				}
			}
		}
		if w.AwaitAside(); applied != 2*turns || locked != tasks {
			t.Errorf("with %d helpers, %d jobs ran, and %d of %d tasks were counted under the lock", helpers, applied, locked, tasks)
		}
		w.endCrew()
	}
}
