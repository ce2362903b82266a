package poll

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// unseatedThread never takes a seat. So it shows which cores the process may use, even if an operator changes that.
var unseatedThread = sync.OnceValue(func() int {
	id := make(chan int)
	go func() {
		runtime.LockOSThread()
		id <- unix.Gettid()
		select {}
	}()
	return <-id
})

// allowedCores returns none if the system does not say.
func allowedCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(unseatedThread(), &set)
	for core, count := 0, set.Count(); len(cores) < count; core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// keepTo reports whether the calling thread now runs only on those cores.
func keepTo(cores []int) bool {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	return unix.SchedSetaffinity(0, &set) == nil
}

// setSlice gives the calling thread a time slice, or with 0 the usual one. Linux heeds that from version 6.12 on.
func setSlice(slice time.Duration) {
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(0, attr, 0) // Only the slowest syncs depend on it.
	}
}

// timeWithoutCore returns for how long the calling thread has been ready to run, and has not.
func timeWithoutCore() (waited time.Duration, known bool) {
	var ran time.Duration
	text, _ := os.ReadFile("/proc/thread-self/schedstat")
	_, err := fmt.Sscan(string(text), &ran, &waited)
	return waited, err == nil && ran > 0 // A kernel that does not count gives zeros.
}

// timeOfOthers returns the time for which the allowed cores have computed, less all of this process's. It is 0 if the system does not say.
func timeOfOthers() time.Duration {
	var stat procfs.Stat
	files, err := procfs.NewDefaultFS()
	if err == nil {
		stat, err = files.Stat()
	}
	var own unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &own) != nil {
		return 0
	}
	var seconds float64
	for _, core := range allowedCores() {
		its := stat.CPU[int64(core)]
		seconds += its.User + its.Nice + its.System + its.IRQ + its.SoftIRQ
	}
	return time.Duration(seconds*float64(time.Second)) - time.Duration(own.Nano())
}

// readInterrupts counts none if the system does not say.
func readInterrupts() interrupts {
	text, _ := os.ReadFile("/proc/interrupts")
	return parseInterrupts(string(text))
}

func yieldCore() { unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
