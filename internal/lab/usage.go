package lab

import (
	"io/fs"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what a process has cost. Figures that the system does not offer are zero.
type Usage struct {
	CPU         time.Duration // user and system time since the first Start
	MemoryBytes int64         // resident now
	DiskBytes   int64         // in its directory now
}

// Usage measures the process from outside.
func (p *Process) Usage() Usage {
	u := Usage{DiskBytes: sizeOf(p.Dir)}
	p.mu.Lock()
	defer p.mu.Unlock()
	u.CPU = p.cpuPast
	if p.life != nil {
		now := UsageOf(p.life.process.Pid)
		u.CPU += now.CPU
		u.MemoryBytes = now.MemoryBytes
	}
	return u
}

// PeakMemoryBytes is the most that has been resident since the process last started, or 0 if it is not running.
func (p *Process) PeakMemoryBytes() int64 {
	proc, err := procfs.NewProc(p.PID())
	if err != nil {
		return 0
	}
	status, _ := proc.NewStatus() // zero if it has just ended
	return int64(status.VmHWM)
}

// Starved is how long the process's threads have waited for a CPU, in all, or 0 if the system does not say.
func (p *Process) Starved() (waited time.Duration) {
	threads, _ := procfs.AllThreads(p.PID())
	for _, thread := range threads {
		stat, _ := thread.Schedstat()
		waited += time.Duration(stat.WaitingNanoseconds)
	}
	return waited
}

// UsageOf returns the memory of any process, and the CPU time of it and its finished children.
func UsageOf(pid int) Usage {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}
	}
	stat, err := proc.Stat()
	if err != nil {
		return Usage{}
	}
	const tick = 10 * time.Millisecond // the unit of /proc on every Linux
	ticks := int64(stat.UTime+stat.STime) + int64(stat.CUTime+stat.CSTime)
	return Usage{CPU: time.Duration(ticks) * tick, MemoryBytes: int64(stat.ResidentMemory())}
}

func sizeOf(dir string) (bytes int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil // files come and go under a running server
	})
	return bytes
}

// MachineTime returns the seconds that this machine's cores have worked, and those for which they
// wanted to but the host ran someone else. Much stolen time makes every wait meaningless.
func MachineTime() (busy, stolen float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, 0
	}
	t := stat.CPUTotal
	return t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ, t.Steal
}
