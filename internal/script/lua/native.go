package lua

import "slices"

// A Native is a function in Go that scripts can call. It may return some of its arguments, or what Return or Call gave it.
type Native func(s *State, args Args) []Value

// Natives are the functions of a library, by name.
type Natives map[string]Native

// Named returns a function that all runs may share.
func (n Native) Named(name string) Value {
	return (&function{native: n, name: name, shared: true}).value()
}

// Args are a native's arguments. It must not change them.
type Args []Value

// At counts from 0, and gives nil for an argument that is absent.
func (a Args) At(i int) Value {
	if i < len(a) {
		return a[i]
	}
	return Value{}
}

// Return gives the values in a buffer that the next native will use again.
func (s *State) Return(values ...Value) []Value {
	s.results = s.results[:0]
	for _, v := range values { //lint:ignore S1011 For one or two values, this is quicker than a call of memmove.
		s.results = append(s.results, v)
	}
	return s.results
}

// Succeed gives true, and then the results of a call, which may be in that same buffer.
func (s *State) Succeed(results []Value) []Value {
	s.results = slices.Insert(s.Return(results...), 0, Bool(true))
	return s.results
}

// FailArgument raises an error about argument i of the running native.
func (s *State) FailArgument(i int, why string) {
	s.Fail("bad argument #%d to '%s' (%s)", i+1, s.native.name, why)
}

func (s *State) failType(args Args, i int, want Kind) {
	got := "no value"
	if i < len(args) {
		got = args[i].Kind().String()
	}
	s.FailArgument(i, want.String()+" expected, got "+got)
}

// AnyArg returns an argument that may be nil, but not absent.
func (s *State) AnyArg(args Args, i int) Value {
	if i >= len(args) {
		s.FailArgument(i, "value expected")
	}
	return args[i]
}

// Arg returns an argument that must be of a kind.
func (s *State) Arg(args Args, i int, want Kind) Value {
	if args.At(i).Kind() != want {
		s.failType(args, i, want)
	}
	return args[i]
}

func (s *State) TableArg(args Args, i int) *Table { return s.Arg(args, i, TableKind).Table() }

// NumberArg also takes a string that spells a number.
func (s *State) NumberArg(args Args, i int) float64 {
	if v := args.At(i); v.isNumber() {
		return v.Float()
	}
	s.Step() // The caller may have thousands of long numerals to parse.
	n, ok := args.At(i).ToNumber()
	if !ok {
		s.failType(args, i, NumberKind)
	}
	return n
}

// IntArg drops the number's fraction.
func (s *State) IntArg(args Args, i int) int { return int(Truncate(s.NumberArg(args, i))) }

// IntArgOr gives the fallback for an argument that is nil or absent.
func (s *State) IntArgOr(args Args, i, fallback int) int {
	if args.At(i).IsNil() {
		return fallback
	}
	return s.IntArg(args, i)
}

// StringArg also takes a number.
func (s *State) StringArg(args Args, i int) string {
	v := args.At(i)
	if v.isNumber() {
		v = s.Describe(v)
	} else if v.Kind() != StringKind {
		s.failType(args, i, StringKind)
	}
	return v.Text()
}
