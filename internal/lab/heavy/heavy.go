// Package heavy is for tests that compute for minutes and do not look at the clock: the simulator's,
// the planted bugs and the models. It keeps them from starving the tests that do.
package heavy

import (
	"log"
	"os"
	"runtime"
	"syscall"
)

const (
	lowestPriority = 19
	// This variable marks a process whose priority has been lowered. Its children inherit both.
	loweredVariable = "HEAVY_TEST"
)

// Yield gives the process, and all that it starts, the lowest priority. Call it first in TestMain, which will run again.
func Yield() {
	if os.Getenv(loweredVariable) == "" {
		log.Fatal("lowering the priority of the tests: ", restartAtLowestPriority())
	}
}

// restartAtLowestPriority returns only if it fails. On Linux each thread has its own priority, and
// Go has started several by now. A program that replaces this one begins with the calling thread alone.
func restartAtLowestPriority() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	runtime.LockOSThread()
	if err := syscall.Setpriority(syscall.PRIO_PROCESS, 0, lowestPriority); err != nil {
		return err
	}
	return syscall.Exec(self, os.Args, append(os.Environ(), loweredVariable+"=1"))
}
