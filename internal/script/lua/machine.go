package lua

import (
	"errors"
	"time"
)

// A script cannot catch these errors.
var (
	ErrTime   = errors.New("ERR the script ran out of time, and changed nothing")
	ErrMemory = errors.New("ERR the script ran out of memory, of which it has 16 MiB, and changed nothing")
	ErrString = errors.New("ERR the script made a string that is too large, as the limit is 1 MiB, and changed nothing")
)

const (
	inputsMax = 3
	// These bound the buffers that a machine keeps from one run to the next.
	keptBytesMax, keptFramesMax = 64 << 10, 32
)

// A Machine does one run at a time, and no run can see anything of an earlier one.
type Machine struct {
	thread      // This is the one that is running.
	fuel    int // When this is below zero, the clock is due to be read.
	debt    int // When this is above zero, the live data is due to be added up.
	Host    any // This is for natives.
	pool    pool
	meter   meter
	scratch []byte // See Buffer.
	run
}

// run is what is forgotten as a run ends.
type run struct {
	env     *Environment
	inputs  [inputsMax]Value
	running *Coroutine // It is nil while the main thread runs.
	nesting int        // So many calls of Lua from Go are under way.
	walks   marking
	names   Value // See Name.

	checkedBytes int // See walkToCheck.

	raising bool // A panic is under way, for the failure.
	failure Failure
	stopped error // A panic is under way, and ends the run.
}

// NewMachine takes about 100 KiB.
func NewMachine(host any) *Machine {
	m := &Machine{Host: host, pool: newPool()}
	m.meter.clock = func() time.Duration { return monotonic() - m.meter.checking }
	return m
}

// Run calls body, which may use the machine, and must do so within Try if a script's error is possible.
// It returns how long that took, and the error of Stop if that was called. After any other panic, the machine is of no more use.
func (m *Machine) Run(env *Environment, allowed time.Duration, body func()) (took time.Duration, err error) {
	m.env, m.fuel, m.debt = env, stretchFuel, -HeapBytesMax
	m.meter.start(allowed)
	defer func() {
		if err = m.stopped; err != nil {
			_ = recover()
		}
		took = m.meter.read()
		m.forget()
	}()
	body()
	return
}

func (m *Machine) forget() {
	if m.running != nil || len(m.stack)*valueBytes > keptBytesMax {
		m.thread = thread{}
	}
	if cap(m.frames) > keptFramesMax {
		m.frames = nil
	}
	if cap(m.scratch) > keptBytesMax {
		m.scratch = nil
	}
	clear(m.stack[:m.reach])
	clear(m.frames[:cap(m.frames)])
	m.frames, m.top, m.reach, m.run = m.frames[:0], 0, 0, run{}
	m.pool.empty()
}

// Stop ends the run with an error that no script can catch. It does not return.
func (m *Machine) Stop(err error) {
	m.stopped = err
	panic(err)
}

// SetInput gives a value to the global that is Input(i).
func (m *Machine) SetInput(i int, v Value) { m.inputs[i] = v }

// Name returns a number that tells an object from the run's others. Unlike an address, it is the same each time that a script runs.
func (m *Machine) Name(object Value) int {
	if m.names.IsNil() {
		m.names = m.NewTable(0, 0).Value()
	}
	names := m.names.table()
	if names.get(object).IsNil() {
		m.RawSet(names, object, counter(len(names.entries)+1))
	}
	return names.get(object).count()
}
