package lab

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Machines are sets of this machine's cores, each of which stands in for a machine. They are written as taskset wants them.
type Machines []string

// Divide makes machines of the last cores that this process may use, and keeps the process to the others. It needs Linux, and taskset.
func Divide(machines, coresEach int) (Machines, error) {
	self, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, err
	}
	var cores []string
	for _, core := range status.CpusAllowedList {
		cores = append(cores, strconv.FormatUint(core, 10))
	}
	own := len(cores) - machines*coresEach
	if own < 1 || coresEach < 1 {
		return nil, fmt.Errorf("%d cores cannot give %d to each of %d nodes, and one to the generator", len(cores), coresEach, machines)
	}
	var all Machines
	for first := own; first < len(cores); first += coresEach {
		all = append(all, strings.Join(cores[first:first+coresEach], ","))
	}
	runtime.GOMAXPROCS(own)
	return all, pin(os.Getpid(), strings.Join(cores[:own], ","))
}

// On returns a command that runs argv on the nth machine, counting round. With no machines, that is argv itself.
func (m Machines) On(n int, argv []string) []string {
	if len(m) == 0 {
		return argv
	}
	return append([]string{"taskset", "--cpu-list", m[n%len(m)]}, argv...)
}

// Pinned reports whether each node has cores of its own.
func (c *Cluster) Pinned() bool { return len(c.config.Machines) > 0 }

func pin(pid int, cores string) error {
	out, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", cores, strconv.Itoa(pid)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	return nil
}
