package lua

// A Coroutine has a stack of its own, but no goroutine. So, as in C, it cannot yield from within a native or a metamethod.
type Coroutine struct {
	thread // While the coroutine runs, this is its resumer's.
	status Status

	resumer      *Coroutine // While it runs, this is the one that resumed it, or nil for the main thread.
	nesting      int        // This was the machine's when it was last resumed.
	slot, wanted int        // These are for the results of the call that has yielded.
	marking
}

// A Status is what coroutine.status returns.
type Status string

const (
	Suspended Status = "suspended"
	Running   Status = "running"
	Normal    Status = "normal" // It has resumed another.
	Dead      Status = "dead"
)

// NewCoroutine takes a Lua function.
func (m *Machine) NewCoroutine(body Value) *Coroutine {
	m.allocate(coroutineBytes + valueBytes)
	return &Coroutine{thread: thread{stack: []Value{body}, top: 1}, status: Suspended}
}

// Running returns the coroutine that is running, or nil.
func (m *Machine) Running() *Coroutine { return m.running }

// Status returns that of a coroutine.
func (m *Machine) Status(co *Coroutine) Status {
	if co.status == Running && co != m.running {
		return Normal
	}
	return co.status
}

// Resume runs a coroutine until it yields or returns, and pushes the values that it gives. If it fails, that is returned instead.
func (m *Machine) Resume(co *Coroutine, args []Value) (failure Value, failed bool) {
	if co.status != Suspended {
		return m.NewString("cannot resume " + string(m.Status(co)) + " coroutine"), true
	}
	m.nest()
	co.status, co.resumer, co.nesting = Running, m.running, m.nesting
	m.thread, co.thread, m.running = co.thread, m.thread, co

	yielded := false
	f, failed := m.Try(func() {
		from := m.top
		if m.PushAll(args...); len(m.frames) == 0 {
			m.begin(0, all)
		} else {
			m.deliver(from, co.slot, co.wanted)
		}
		yielded = m.execute(0)
	})

	m.thread, co.thread, m.running, co.resumer = co.thread, m.thread, co.resumer, nil
	m.nesting--
	if yielded {
		m.PushAll(co.stack[co.slot+1 : co.top]...)
		co.status, co.top = Suspended, co.slot+1
		return Nil, false
	}
	if !failed {
		m.PushAll(co.stack[:co.top]...)
	}
	co.status, co.thread = Dead, thread{}
	return f.Value, failed
}

// Yield is the native coroutine.yield.
func Yield(c Call) Value {
	if c.running == nil || c.nesting != c.running.nesting {
		c.Raise(String("attempt to yield across metamethod/C-call boundary"))
	}
	return tagged(tagYield)
}
