package loop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

func threadTime() time.Duration { return cpuTime(unix.CLOCK_THREAD_CPUTIME_ID) }

var cores = time.Duration(runtime.GOMAXPROCS(0))

// coreTime is the CPU time that the process has used, divided by its cores.
func coreTime() time.Duration { return cpuTime(unix.CLOCK_PROCESS_CPUTIME_ID) / cores }

// A workMeter tells the time that the loop spends computing from the time that it spends waiting, for a core or for anything else.
type workMeter struct{ readAt, threadTime time.Duration }

// lap returns the CPU time that the loop has used since the last call. A busy loop keeps its thread.
// An idle one may not, and two threads' clocks then give a difference that is almost always impossible.
func (m *workMeter) lap(now time.Duration) time.Duration {
	last := *m
	*m = workMeter{now, threadTime()}
	worked := m.threadTime - last.threadTime
	if worked < 0 || worked > now-last.readAt+time.Millisecond {
		return 0
	}
	return worked
}
