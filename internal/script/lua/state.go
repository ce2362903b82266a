package lua

import (
	"fmt"
	"time"
)

// ProgramName is what Redis calls a script in errors.
const ProgramName = "user_script"

// An Environment is what all runs share.
type Environment struct{ globals, stringMethods, stringMeta *Table }

// NewEnvironment adds _G and coroutine to the given globals. The one called "string" also gives strings their methods.
func NewEnvironment(natives Natives, fields Fields) *Environment {
	globals := Library(natives, fields).Table()
	globals.fill(nil, Fields{"_G": globals.Value(), "coroutine": Library(coroutines, nil)})
	globals.meta = Library(Natives{"__index": func(s *State, args Args) []Value { return s.Return(s.global(args.At(1))) }}, nil).Table()
	return &Environment{globals, fields["string"].Table(), Library(nil, Fields{"__index": fields["string"]}).Table()}
}

// A State runs one program at a time.
type State struct {
	// Host is for the natives of whoever made the state.
	Host any

	*Environment
	run
	clock   func() time.Duration
	main    thread
	results []Value // What the latest native has returned.
	held    []Value // What natives that have yet to return have made.
	nursery nursery
}

// A run is the part of a State that begins afresh each time.
type run struct {
	timer
	room     int // So many bytes may be allocated before the next census.
	censuses mark

	thread     *thread
	native     *function // The latest to be called, of those that have not returned.
	reentries  int
	ownGlobals *Table
	locals     map[any]any // See Local.

	// One of these is set while a panic of ours is under way.
	raised  *Error
	stopped error
}

// An Error is one that a script raised, or could have caught.
type Error struct {
	Value Value
	Line  int // It is 0 if none of the script's functions was running.
}

// NewState returns a state for programs of an environment.
func NewState(e *Environment, host any) *State {
	return &State{Host: host, Environment: e, clock: monotonic}
}

// Run calls body, which may use the state's other methods, and must catch errors by Protect. It returns the error of any Stop.
// No value outlasts it.
func (s *State) Run(allowed time.Duration, body func()) (took time.Duration, err error) {
	now := s.clock()
	s.run = run{timer: timer{stretchFuel, stepFuelMin, allowed, now, now}, room: HeapBytesMax, thread: &s.main}
	defer func() {
		if err = s.stopped; err != nil {
			_ = recover() // It is Stop's.
		}
		took = allowed - s.chargeTime()
		s.run, s.results, s.held = run{}, emptied(s.results[:cap(s.results)], 16), emptied(s.held, 256)
		s.main = thread{stack: emptied(s.main.stack, 4096), frames: emptied(s.main.frames[:cap(s.main.frames)], 32)}
		s.nursery.empty()
	}()
	s.ownGlobals = s.NewTable(0, 2)
	body()
	return
}

// emptied keeps a buffer for the next run, unless it has grown large.
func emptied[T any](buffer []T, keptMax int) []T {
	if cap(buffer) > keptMax {
		return nil
	}
	clear(buffer)
	return buffer[:0]
}

// Load returns a program as a function.
func (s *State) Load(p *Program) Value {
	s.stepFuel = max(s.stepFuel, p.longestString)
	return p.main.value()
}

// SetGlobal adds a global for this run.
func (s *State) SetGlobal(name string, v Value) { s.Set(s.ownGlobals, Constant(name), v) }

// global returns one that the environment lacks.
func (s *State) global(name Value) Value {
	v := s.ownGlobals.Get(name)
	if v.IsNil() {
		s.Fail("Script attempted to access nonexistent global variable '%s'", s.Describe(name).Text())
	}
	return v
}

// Local returns the run's own T, which starts as what fresh returns. A library keeps its settings there.
func Local[T any](s *State, fresh func() T) *T {
	key := (*T)(nil)
	if s.locals == nil {
		s.locals = map[any]any{}
	}
	if s.locals[key] == nil {
		s.locals[key] = new(fresh())
	}
	return s.locals[key].(*T)
}

// Stop ends the run with an error that the script cannot catch. It does not return.
func (s *State) Stop(err error) {
	s.stopped = err
	panic(err)
}

// Raise raises an ordinary error. It does not return.
func (s *State) Raise(v Value) {
	e := &Error{Value: v}
	for level := 1; e.Line == 0 && level <= len(s.thread.frames); level++ {
		e.Line = s.thread.line(level)
	}
	s.Spend(len(v.Text()) + 16*stepFuelMin) // A panic is slow.
	s.raised = e
	panic(e)
}

// Fail raises a message, with the script's present line. It does not return.
func (s *State) Fail(format string, args ...any) {
	s.Raise(s.NewString(s.Where(1) + fmt.Sprintf(format, args...)))
}

// Where returns a position such as "user_script:3: ", or nothing for a native. Level 1 is the caller of the running native, and level 2 is its caller.
func (s *State) Where(level int) string {
	if line := s.thread.line(level); line > 0 {
		return fmt.Sprint(ProgramName, ":", line, ": ")
	}
	return ""
}

// Protect calls body, and returns any error that it raises. Stops pass through, and so do panics that are not ours.
func (s *State) Protect(body func()) (err *Error) {
	t, reentries, native, held := s.thread, s.reentries, s.native, len(s.held)
	frames, argsEnd := len(t.frames), t.argsEnd
	defer func() {
		if err = s.raised; err != nil {
			_ = recover() // It is Raise's.
			s.raised, s.thread, s.reentries, s.native = nil, t, reentries, native
			t.frames, t.argsEnd = t.frames[:frames], argsEnd
			s.letGo(held)
		}
	}()
	body()
	return nil
}

func (s *State) letGo(kept int) {
	if len(s.held) > kept {
		clear(s.held[kept:])
		s.held = s.held[:kept]
	}
}

// Describe is Lua's tostring, but asks no metatable.
func (s *State) Describe(v Value) Value {
	switch v.Kind() {
	case StringKind:
		return v
	case NumberKind:
		return s.NewBytes(v.AppendTo(make([]byte, 0, 32)))
	case NilKind:
		return Constant("nil")
	case BoolKind:
		return Constant(fmt.Sprint(v.IsTrue()))
	case UserDataKind:
		return Constant("userdata: (nil)")
	}
	return s.NewString(fmt.Sprintf("%s: 0x%012x", v.Kind(), v.hash()>>16))
}
