package loop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// threadTime is the CPU time of the calling thread, or 0. The scheduler is not told of the call, as that would wake its monitor in every turn of an idle node.
func threadTime() time.Duration {
	var reading unix.Timespec
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&reading)), 0)
	return time.Duration(reading.Nano())
}
