package bench

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// startIdle starts a process that gives way at once to any other. One that is merely nice keeps its core for milliseconds.
func startIdle(cmd *exec.Cmd) error {
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // The process inherits the policy of this thread, which ends with the goroutine.
		err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0)
		if err == nil {
			err = cmd.Start()
		}
		started <- err
	}()
	return <-started
}
