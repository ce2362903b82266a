// Package inturn lets a function stop in the middle, and go on when its owner says so. The two never run at once,
// so they need no lock, and what they do is as repeatable as a plain call.
//
// It does what iter.Pull does, but the owner may lock or unlock its thread between two turns, as a node's loop does.
package inturn

// A Task is a function that has not ended.
type Task struct {
	goOn   chan bool
	paused chan struct{} // It is closed once the function has ended.
}

// New returns a task that has yet to begin. Its owner must Resume it until it ends, or Stop it.
// If pause returns false, the function should end soon. Later calls then return false at once.
func New(run func(pause func() (goOn bool))) *Task {
	t := &Task{make(chan bool), make(chan struct{})}
	go func() {
		goOn := <-t.goOn
		run(func() bool {
			if goOn {
				t.paused <- struct{}{}
				goOn = <-t.goOn
			}
			return goOn
		})
		close(t.paused)
	}()
	return t
}

// Resume runs the task until it pauses or ends.
func (t *Task) Resume() (ended bool) {
	t.goOn <- true
	_, paused := <-t.paused
	return !paused
}

// Stop tells the task to end, and runs it until it has.
func (t *Task) Stop() {
	t.goOn <- false
	<-t.paused
}
