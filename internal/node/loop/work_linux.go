package loop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// cpuTime reads a clock of CPU time, or returns 0. The scheduler is not told of the call, as that would wake its monitor in every turn of an idle node.
func cpuTime(clock int32) time.Duration {
	var reading unix.Timespec
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clock), uintptr(unsafe.Pointer(&reading)), 0)
	return time.Duration(reading.Nano())
}
