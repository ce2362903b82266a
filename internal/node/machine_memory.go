package node

import (
	"context"
	"errors"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/harrowgate/tappet/internal/base/pause"
)

// Docker and Kubernetes can change the memory of a container while it runs.
const machineInterval = time.Second

// machineBytes is the memory of the machine, or of the container if that has less. With an error, which
// a process that has run out of files gets too, nothing is known of a container, and it is the machine's.
func machineBytes() (int64, error) {
	bytes, _ := memlimit.FromSystem() // every system that can build the server says
	limit, err := memlimit.FromCgroup()
	if err == nil {
		bytes = min(bytes, limit)
	} else if errors.Is(err, memlimit.ErrNoLimit) {
		err = nil
	}
	return int64(bytes), err
}

// DefaultMemoryBytes is the limit on data at which so many nodes fit on this machine. Several must fit with all that each may take.
func DefaultMemoryBytes(nodes int) int64 {
	machine, _ := machineBytes()
	if nodes == 1 {
		return dataBytesIn(machine)
	}
	return ampleDataBytesIn(machine / int64(nodes))
}

// fitInto sets the node's bound, and its limit on data unless the operator has chosen that.
func (n *node) fitInto(machine int64) {
	b := boundIn(machine, n.config.MemoryBytesMax)
	if needed := neededBytes(min(b.dataBytes, machine)); needed > usable(machine) {
		n.config.Log.Warn("this node may need more memory than there is; give it more, or lower --memory-bytes", "may_need", needed, "has", machine)
	}
	n.bound.Store(&b)
}

// followMachine fits the node anew whenever its memory has changed, until ctx ends.
func (n *node) followMachine(ctx context.Context, machine int64, measure func() (int64, error)) {
	for pause.Until(ctx, pause.Beat(machineInterval)) {
		if now, err := measure(); err == nil && now != machine {
			machine = now
			n.fitInto(machine)
			n.config.Log.Info("the memory of the machine or container has changed", "has", machine, "data_limit", n.dataBytesMax())
		}
	}
}

func (n *node) dataBytesMax() int64 { return n.bound.Load().dataBytes }
