//go:build !linux

package loop

import (
	"time"

	"golang.org/x/sys/unix"
)

// cpuTime reads a clock of CPU time, or returns 0.
func cpuTime(clock int32) time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(clock, &reading)
	return time.Duration(reading.Nano())
}
