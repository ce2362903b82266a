package bench

import (
	"context"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
)

// Servers is what the measured time cost the servers, and how the machine behaved.
type Servers struct {
	Count int           `json:"count"`
	CPU   time.Duration `json:"cpu_ns"` // of all together
	// Steal is the share of the CPU time that this machine wanted which its host gave to others.
	Steal   float64  `json:"steal"`
	Seconds []Sample `json:"seconds"`
}

// A Sample covers one second. Memory and disk are those of the server that had the most.
type Sample struct {
	CPU         time.Duration `json:"cpu_ns"`
	MemoryBytes int64         `json:"memory_bytes"`
	DiskBytes   int64         `json:"disk_bytes"`
}

func meter(ctx context.Context, target *Target, start time.Time, duration time.Duration) (s Servers) {
	if !sleepUntil(ctx, start) {
		return s
	}
	busyBefore, stolenBefore := lab.MachineTime()
	last := target.Usage(ctx)
	for at := time.Duration(0); at < duration && ctx.Err() == nil; {
		at = min(at+time.Second, duration)
		sleepUntil(ctx, start.Add(at))
		var sample Sample
		for name, now := range target.Usage(ctx) {
			if before, known := last[name]; known && now.CPU >= before.CPU {
				sample.CPU += now.CPU - before.CPU
			} else if known { // it has been restarted
				sample.CPU += now.CPU
			}
			last[name] = now
			sample.MemoryBytes = max(sample.MemoryBytes, now.MemoryBytes)
			sample.DiskBytes = max(sample.DiskBytes, now.DiskBytes)
		}
		s.CPU += sample.CPU
		s.Seconds = append(s.Seconds, sample)
	}
	s.Count = len(last)
	if busy, stolen := lab.MachineTime(); busy > busyBefore {
		s.Steal = (stolen - stolenBefore) / (busy - busyBefore + stolen - stolenBefore)
	}
	return s
}
