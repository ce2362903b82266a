package lua

// A coroutine is the part of a thread that says how it stands. All its calls are in its frames, so it needs no goroutine.
// That is also why it cannot yield from within a call that passes through Go, just as in Lua 5.1.
type coroutine struct {
	status    status
	reentries int     // The run had so many when this was resumed.
	yielded   []Value // These are on their way to whoever resumed it.
}

type status uint8

const (
	active status = iota // It is running, or has resumed another.
	suspended
	dead
)

var coroutines = Natives{
	"create": func(s *State, args Args) []Value { return s.Return(s.newThread(args).value()) },
	"resume": func(s *State, args Args) []Value {
		results, err := s.resume(s.threadArg(args), args[1:])
		if err != nil {
			return s.Return(Bool(false), err.Value)
		}
		return s.Succeed(results)
	},
	"wrap": func(s *State, args Args) []Value {
		t := s.newThread(args)
		return s.Return(s.NewFunction("?", t.resumeOrRaise, t.value()))
	},
	"yield": func(s *State, args Args) []Value {
		t := s.thread
		if t == &s.main || t.reentries != s.reentries {
			s.Raise(Constant("attempt to yield across metamethod/C-call boundary"))
		}
		t.status, t.yielded = suspended, args
		return nil
	},
	"running": func(s *State, _ Args) []Value {
		if s.thread == &s.main {
			return s.Return(Value{})
		}
		return s.Return(s.thread.value())
	},
	"status": func(s *State, args Args) []Value { return s.Return(Constant(s.statusOf(s.threadArg(args)))) },
}

func (s *State) threadArg(args Args) *thread {
	if args.At(0).thread() == nil {
		s.FailArgument(0, "coroutine expected")
	}
	return args[0].thread()
}

func (s *State) statusOf(t *thread) string {
	if t == s.thread {
		return "running"
	}
	return [...]string{active: "normal", suspended: "suspended", dead: "dead"}[t.status]
}

func (s *State) newThread(args Args) *thread {
	if f := args.At(0).function(); f == nil || f.native != nil {
		s.FailArgument(0, "Lua function expected")
	}
	t := &thread{stack: []Value{args[0]}, argsEnd: 1, coroutine: coroutine{status: suspended}}
	s.allocate(t.bytes())
	return t
}

func (t *thread) resumeOrRaise(s *State, args Args) []Value {
	results, err := s.resume(t, args)
	if err != nil && err.Value.IsText() {
		s.Fail("%s", s.Describe(err.Value).Text())
	} else if err != nil {
		s.Raise(err.Value)
	}
	return results
}

// resume runs a coroutine until it yields or ends.
func (s *State) resume(t *thread, args []Value) (results []Value, err *Error) {
	if t.status != suspended {
		return nil, &Error{Value: s.NewString("cannot resume " + s.statusOf(t) + " coroutine")}
	}
	s.countReentry()
	resumer := s.thread
	err = s.Protect(func() {
		s.thread, t.status, t.reentries = t, active, s.reentries
		var end int
		if len(t.frames) == 0 {
			s.enter(t.stack[0].function(), 0, s.deliver(args, 1, all), all)
		} else { // The arguments are the results of the call that yielded.
			f := t.top()
			call := f.function.instructions[f.next-1]
			end = s.deliver(args, f.base+int(call.a), int(call.c))
		}
		end = s.execute(0, end)
		results = t.stack[:end]
	})
	s.thread, s.reentries = resumer, s.reentries-1
	if t.status == suspended {
		results, t.yielded = t.yielded, nil
	} else {
		*t = thread{coroutine: coroutine{status: dead}}
	}
	return results, err
}
