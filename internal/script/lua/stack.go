package lua

const (
	// framesMax is how deep calls may nest in one thread, as in Redis.
	framesMax = 20_000
	// nestingMax is how deep they may nest through Go, by way of natives, metamethods and coroutines.
	nestingMax = 200
	// PushedMax bounds the results of one native. A command may have nearly as many arguments.
	PushedMax = 160 << 10

	// all is the number of results that a caller wants if it takes however many there are.
	all = -1

	callFuel = 8
)

// A thread is the stack of the main function, or of a coroutine.
type thread struct {
	// stack has each call's function, and then its registers. Those of a variadic function come after all of its arguments.
	stack  []Value
	frames []frame
	top    int // While Go code runs, the values from here on are not in use.
	reach  int // All values from here on are nil, and there are enough of them for a window.
}

// A frame is a call of a Lua function. One with no closure stands for a native that has called back.
type frame struct {
	*closure
	pc     int // The next instruction is here.
	base   int // The registers begin here.
	slot   int // The function is here, and its results will be.
	wanted int
	tail   bool // It has taken the place of its caller.
}

func (t *thread) frame() *frame           { return &t.frames[len(t.frames)-1] }
func (t *thread) window(base int) *window { return (*window)(t.stack[base:]) }

// dots returns the extra arguments of a call of a variadic function.
func (t *thread) dots(f *frame) []Value { return t.stack[min(f.slot+1+f.parameters, f.base):f.base] }

// reserve lets the stack be used up to the given length. It may move the stack.
func (m *Machine) reserve(length int) {
	if length > m.reach {
		m.extend(length)
	}
}

func (m *Machine) extend(length int) {
	const spare = 16
	if m.reach = length + spare; m.reach+windowLength > len(m.stack) {
		needed := m.reach + m.reach/2 + windowLength
		m.reach = min(m.reach, len(m.stack)) // The run may end here.
		m.allocate((needed - len(m.stack)) * valueBytes)
		m.stack, m.reach = append(make([]Value, 0, needed), m.stack...)[:needed], length+spare
	}
}

// Push puts a value on the stack.
func (m *Machine) Push(v Value) {
	m.reserve(m.top + 1)
	m.stack[m.top] = v
	m.top++
}

// PushAll puts values on the stack.
func (m *Machine) PushAll(values ...Value) {
	m.reserve(m.top + len(values))
	for i, v := range values {
		m.stack[m.top+i] = v
	}
	m.top += len(values)
}

// Pop takes the last value off the stack.
func (m *Machine) Pop() Value {
	m.top--
	return m.stack[m.top]
}

func (m *Machine) pushFrame(f frame) {
	if depth := len(m.frames); depth == cap(m.frames) {
		if depth >= framesMax {
			m.Fail("stack overflow")
		}
		room := min(2*depth+roomMin, framesMax)
		m.allocate((room - depth) * frameBytes)
		m.frames = append(make([]frame, 0, room), m.frames...)
	}
	m.frames = append(m.frames, f)
}

// begin calls the function in a slot, with the values from there to the top as its arguments. A Lua function only gets its frame.
// A native runs at once, and then it has left its results or has yielded.
func (m *Machine) begin(slot, wanted int) (yielded bool) {
	fn := m.callable(slot)
	if fn.is(tagNative) {
		return m.callNative(fn.native(), slot, wanted)
	}
	m.enter(frame{closure: fn.closure(), slot: slot, wanted: wanted})
	return false
}

// callable returns the function in a slot. Any other value becomes the first argument of its metamethod.
func (m *Machine) callable(slot int) Value {
	fn := m.stack[slot]
	if fn.Type() == TypeFunction {
		return fn
	}
	handler := m.Metatable(fn).Field("__call")
	if handler.Type() != TypeFunction {
		m.failOperand("call", fn, 0)
	}
	m.Push(Nil)
	copy(m.stack[slot+1:m.top], m.stack[slot:])
	m.stack[slot] = handler
	return handler
}

// enter pushes a frame whose arguments end at the top.
func (m *Machine) enter(f frame) {
	m.checkLimits(len(f.code) + m.top - f.slot)
	first, given := f.slot+1, min(m.top-f.slot-1, f.parameters)
	if f.base = first; f.variadic {
		f.base = m.top
	}
	m.reserve(f.base + f.registers)
	if f.variadic {
		copy(m.stack[f.base:], m.stack[first:first+given])
	}
	for i := given; i < f.parameters; i++ {
		m.stack[f.base+i] = Nil
	}
	m.pushFrame(f)
}

// leave ends the running call, whose results lie from the given place to the top.
func (m *Machine) leave(from int) {
	f := m.frame()
	m.frames = m.frames[:len(m.frames)-1]
	m.deliver(from, f.slot, f.wanted)
	m.Spend(len(f.code))
}

// replace is for a tail call of the Lua function in a slot.
func (m *Machine) replace(slot int) {
	f := *m.frame()
	m.frames = m.frames[:len(m.frames)-1]
	m.deliver(slot, f.slot, all)
	m.enter(frame{closure: m.stack[f.slot].closure(), slot: f.slot, wanted: f.wanted, tail: true})
}

// deliver moves the values from a place to the top down to a slot, and cuts or pads them to as many as are wanted.
func (m *Machine) deliver(from, slot, wanted int) {
	values := m.stack[from:m.top]
	if wanted == all {
		wanted = len(values)
		m.fuel -= wanted
	}
	results := m.stack[slot : slot+wanted]
	for i := range results {
		if i < len(values) {
			results[i] = values[i]
		} else {
			results[i] = Nil
		}
	}
	m.top = slot + wanted
}

func (m *Machine) callNative(n *native, slot, wanted int) (yielded bool) {
	end := m.top
	m.checkLimits(callFuel + end - slot)
	switch result := n.run(Call{m, m.stack[slot+1 : end]}); {
	case result.is(tagPushed):
		m.deliver(end, slot, wanted)
	case result.is(tagYield):
		m.running.slot, m.running.wanted = slot, wanted
		return true
	case wanted > 1:
		m.stack[slot], m.top = result, slot+1
		m.deliver(slot, slot, wanted)
	default:
		m.stack[slot], m.top = result, slot+1
	}
	return false
}

// complete is begin, but it returns only once the results are in the slot.
func (m *Machine) complete(slot, wanted int) {
	m.nest()
	depth := len(m.frames)
	m.begin(slot, wanted)
	m.execute(depth)
	m.nesting--
}

func (m *Machine) nest() {
	if m.nesting++; m.nesting > nestingMax {
		m.Raise(String("C stack overflow"))
	}
}

// apply returns the first result of a metamethod.
func (m *Machine) apply(fn Value, args ...Value) Value {
	slot := m.top
	m.Push(fn)
	m.PushAll(args...)
	m.complete(slot, 1)
	return m.Pop()
}

// Apply lets a native call a function, and returns the first result.
func (m *Machine) Apply(fn Value, args ...Value) Value {
	m.pushFrame(frame{})
	result := m.apply(fn, args...)
	m.frames = m.frames[:len(m.frames)-1]
	return result
}

// ApplyAndPush is Apply, but pushes all of the results.
func (m *Machine) ApplyAndPush(fn Value, args ...Value) {
	slot := m.top
	m.pushFrame(frame{})
	m.Push(fn)
	m.PushAll(args...)
	m.complete(slot, all)
	m.frames = m.frames[:len(m.frames)-1]
}
