package inturn

import (
	"runtime"
	"testing"
)

func TestATaskRunsOnlyInItsTurnsWhateverItsOwnersThread(t *testing.T) {
	steps := 0
	task := New(func(pause func() bool) {
		for steps++; steps < 3; steps++ {
			pause()
		}
	})
	for turn := 1; turn <= 3; turn++ {
		if runtime.UnlockOSThread(); turn == 2 {
			runtime.LockOSThread()
		}
		if ended := task.Resume(); steps != turn || ended != (turn == 3) {
			t.Fatalf("after %d turns it had taken %d steps, and ended was %v", turn, steps, ended)
		}
	}
}

func TestAStoppedTaskPausesNoMore(t *testing.T) {
	var answers [3]bool
	task := New(func(pause func() bool) { answers = [3]bool{pause(), pause(), pause()} })
	task.Resume()
	task.Resume()
	if task.Stop(); answers != [3]bool{true, false, false} {
		t.Fatal(answers)
	}
}
