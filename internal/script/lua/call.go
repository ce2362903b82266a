package lua

import "slices"

// A function is a script's, with code, or else a native.
type function struct {
	*code
	cells  []*cell // These are the variables that it has captured.
	native Native
	name   string
	shared bool // It belongs to no one run, so a census must not mark it.
	mark   mark
}

// A cell holds a variable that outlives its register.
type cell struct {
	Value
	mark mark
}

// A thread is a coroutine, or a run's main one.
type thread struct {
	stack   []Value // Beyond its length, it holds only nils.
	frames  []frame
	argsEnd int // The arguments of the latest native end here.
	coroutine
	mark mark
}

// A frame is a call that has not returned. A native has one, with no function, only while it calls back.
//
//	| function | arguments, if it has dots | registers |
//	^ at                                   ^ base      ^ end
type frame struct {
	function      *function
	at, base, end int
	next          int // This is the place of its next instruction.
	want          int // Its caller wants so many results, or all.
}

// all stands for a number of values that is known only when they have been made.
const all = -1

// line returns the one that is being run, so many frames from the top. It is 0 for a native.
func (t *thread) line(level int) int {
	if level < 1 || level > len(t.frames) || t.frames[len(t.frames)-level].function == nil {
		return 0
	}
	return int(t.frames[len(t.frames)-level].site().line)
}

func (f *frame) site() site { return f.function.sites[max(0, f.next-1)] }

func (t *thread) top() *frame { return &t.frames[len(t.frames)-1] }

// dots returns the arguments beyond the running function's parameters.
func (t *thread) dots() []Value {
	f := t.top()
	return t.stack[min(f.at+1+f.function.parameters, f.base):f.base]
}

// free returns the first place in the stack that is not in use.
func (t *thread) free() int {
	if len(t.frames) == 0 {
		return t.argsEnd
	}
	return max(t.argsEnd, t.top().end)
}

// dropUnused lets go of what calls that have returned left behind.
func (t *thread) dropUnused() {
	clear(t.stack[min(t.free(), len(t.stack)):])
	clear(t.frames[len(t.frames):cap(t.frames)])
}

// reach makes the stack at least so long. It takes no census, since values may be on their way beyond the frame's end.
func (s *State) reach(length int) {
	if length > len(s.thread.stack) {
		s.lengthen(length)
	}
}

func (s *State) lengthen(length int) {
	if length > ValuesMax {
		s.Fail("stack overflow")
	}
	t := s.thread
	before := t.bytes()
	t.stack = slices.Grow(t.stack, length-len(t.stack))[:length]
	s.room -= t.bytes() - before
}

// deliver puts as many values as are wanted at a place in the stack, and returns where they end.
func (s *State) deliver(values []Value, at, want int) (end int) {
	if want == 1 && len(values) > 0 {
		s.thread.stack[at] = values[0]
		return at + 1
	}
	if want == all {
		want = len(values)
		s.Spend(want * valueBytes)
		s.reach(at + want)
	}
	to := s.thread.stack[at : at+want]
	for i := range to {
		to[i] = Args(values).At(i)
	}
	return at + want
}

// callee returns the function at a place in the stack, and where its arguments end. Any other value is put before them, as the first argument of its __call.
func (s *State) callee(at, end int) (*function, int) {
	t := s.thread
	if f := t.stack[at].function(); f != nil {
		return f, end
	}
	handler := s.Metamethod(t.stack[at], "__call")
	if handler.function() == nil {
		s.failOperand("call", t.stack[at], 0)
	}
	s.Spend((end - at) * valueBytes)
	s.reach(end + 1)
	copy(t.stack[at+1:], t.stack[at:end])
	t.stack[at] = handler
	return handler.function(), end + 1
}

// enter gives a script's function its frame.
func (s *State) enter(f *function, at, end, want int) {
	t, base := s.thread, at+1
	if len(t.frames) == cap(t.frames) {
		s.room -= len(t.frames) * frameBytes
	}
	s.CheckDepth(len(t.frames))
	if f.hasDots {
		base = end
	}
	if s.reach(base + f.registers); f.hasDots || end-base < f.parameters {
		s.deliver(t.stack[at+1:end], base, f.parameters)
	}
	t.frames = append(t.frames, frame{function: f, at: at, base: base, end: base + f.registers, want: want})
}

func (s *State) callNative(f *function, at, end int) []Value {
	t, held := s.thread, len(s.held)
	argsEnd := t.argsEnd
	t.argsEnd, s.native = end, f
	results := f.native(s, t.stack[at+1:end:end])
	t.argsEnd = argsEnd
	s.letGo(held)
	return results
}

// Call is for a native to call any value. The results are valid until the state is next used.
func (s *State) Call(f Value, args ...Value) Args {
	t, native := s.thread, s.native
	t.frames = append(t.frames, frame{end: t.free()})
	results := s.reenter(f, args...)
	t.frames, s.native = t.frames[:len(t.frames)-1], native
	return results
}

func (s *State) countReentry() {
	if s.Step(); s.reentries >= reentriesMax {
		s.Fail("C stack overflow")
	}
	s.reentries++
}

// reenter makes a call from Go, and returns when that has.
func (s *State) reenter(callable Value, args ...Value) (results Args) {
	s.countReentry()
	t := s.thread
	at := t.free()
	end := s.deliver(args, at+1, all)
	t.stack[at] = callable
	if f, end := s.callee(at, end); f.native != nil {
		results = s.callNative(f, at, end)
	} else {
		s.enter(f, at, end, all)
		end = s.execute(len(t.frames)-1, 0)
		results = t.stack[at:end]
	}
	s.reentries--
	return results
}
