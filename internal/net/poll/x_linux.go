package poll

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// X reads an experiment's setting.
func X(name string, usual int) int {
	if n, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return n
	}
	return usual
}

var xKeep, xConfine, xNice, xSlice = X("KEEP", 0), X("CONFINE", 0), X("NICE", 0), X("SLICE", 20000)
var xMu sync.Mutex
var xSeated = map[int]*seat{}
var xOnce sync.Once

func xTake(s *seat) {
	xMu.Lock()
	defer xMu.Unlock()
	s.tid = unix.Gettid()
	xSeated[s.tid] = s
	unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 0)
	xOnce.Do(func() { go xSweep(s.of) })
}
func xLeave() {
	xMu.Lock()
	defer xMu.Unlock()
	delete(xSeated, unix.Gettid())
}
func xSweep(of *Seats) {
	for xConfine+xNice+xFollow > 0 {
		time.Sleep(200 * time.Millisecond)
		tasks, _ := os.ReadDir("/proc/self/task")
		cores := allowedCores()
		var set unix.CPUSet
		for _, c := range cores {
			set.Set(c)
		}
		xMu.Lock()
		for _, s := range xSeated {
			if s.number < xConfine {
				for _, c := range of.share(s.number, cores) {
					set.Clear(c)
				}
			}
		}
		for _, t := range tasks {
			id, _ := strconv.Atoi(t.Name())
			if xSeated[id] == nil && id != unseatedThread() {
				unix.SchedSetaffinity(id, &set)
				unix.Setpriority(unix.PRIO_PROCESS, id, xNice)
			}
		}
		xMu.Unlock()
	}
}

var xFollow = X("FOLLOW", 0)

func xFollowSeat(s *seat) {
	if tid := unix.Gettid(); tid != s.tid {
		xMu.Lock()
		defer xMu.Unlock()
		if xSeated[s.tid] == s {
			delete(xSeated, s.tid)
			var set unix.CPUSet
			unix.SchedGetaffinity(unseatedThread(), &set)
			unix.SchedSetaffinity(s.tid, &set)
			unix.SchedSetAttr(s.tid, &unix.SchedAttr{}, 0)
		}
		s.tid, xSeated[tid] = tid, s
		keepTo(s.cores)
		setSlice(time.Duration(xSlice) * time.Microsecond)
	}
}

func XChores(of *Seats) {
	if X("PSEAT", 0) > 0 {
		runtime.LockOSThread()
		xMu.Lock()
		xSeated[unix.Gettid()] = &seat{number: 99}
		xMu.Unlock()
		keepTo(of.share(of.count-1, allowedCores()))
		unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0)
	}
}
