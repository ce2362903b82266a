// Package sandbox runs Lua 5.1 on an unpatched Lunar, within bounds on time and memory, and with
// nothing left over from one run for the next.
//
// The limits are enforced whenever Lua calls Go. Package rewrite makes scripts do that often, guards.lua checks
// the standard functions that could do too much in one call, and seal.lua makes everything that scripts share read-only.
//
// Every function that a library adds must follow two rules:
//
//   - It bounds the work of one call, because nothing can interrupt Go.
//   - It never takes or returns a table. Go's handle on a table keeps it in Lua's heap until Go's own collector next
//     runs, which on a large node is so rare that one script's garbage would fill the heap of those that follow.
//     So Lua walks and builds the tables, and passes Go one plain value at a time.
package sandbox

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	lua "github.com/mmcdole/lunar"
)

const (
	// HeapBytesMax bounds the live data as Lunar counts it. The process may use a few times as much.
	HeapBytesMax = 16 << 20
	// StringBytesMax bounds one string. It also sets how far a script can get between two polls.
	StringBytesMax = 1 << 20

	// Lunar collects whenever its heap has doubled, and measures all our libraries each time. With this much more in the heap, short scripts
	// seldom wait for that. A longer pause would do the same, but would let a large heap get several times past its limit.
	ballastBytes = 1 << 20

	callDepthMax = 6000
	// The stack must have room for all the arguments that a command may have.
	stackValuesMax = 160 << 10
	// Programs count against the heap once they have run, so a sandbox is replaced once they take this much.
	loadedBytesMax = 2 << 20
	// The run that wears a sandbox out is charged this for making the next, or a transaction of thousands could stall the loop.
	replacementTime = 500 * time.Microsecond
)

// A script cannot catch these errors.
var (
	ErrTime   = errors.New("ERR the script ran out of time, and changed nothing")
	ErrMemory = errors.New("ERR the script ran out of memory, of which it has 16 MiB, and changed nothing")
	ErrString = errors.New("ERR the script made a string that is too large, as the limit is 1 MiB, and changed nothing")
)

var (
	//go:embed guards.lua
	guardsSource string
	//go:embed numbers.lua
	numbersSource string
	//go:embed seal.lua
	sealSource string

	guards, numbers, seal = NewLibrary(guardsSource), NewLibrary(numbersSource), NewLibrary(sealSource)
)

// All sandboxes share the ballast's memory.
var ballast = sync.OnceValue(func() lua.Value { return lua.String(strings.Repeat(" ", ballastBytes)) })

// A Sandbox runs one program at a time.
type Sandbox struct {
	state *lua.State
	box   *lua.Table // What libraries share with each other, and hide from scripts.
	ctx   context.Context
	watch *watchdog

	keys, args list
	soiled     bool // One of those cannot be used again.

	loaded      map[*Program]lua.Value
	loadedBytes int
	random      generator
}

// Natives are the Go functions of a library.
type Natives = map[string]lua.NativeFunc

// New returns a sandbox with the harmless parts of Lua's standard library.
func New() *Sandbox {
	state := must(lua.New(lua.Options{
		Libraries:    lua.LibrarySet{lua.BaseLibrary, lua.StringLibrary, lua.TableLibrary, lua.MathLibrary},
		MaxHeapBytes: HeapBytesMax + ballastBytes,
		MaxFrames:    callDepthMax,
		MaxValues:    stackValuesMax,
	}))
	ctx, stop := context.WithCancelCause(context.Background())
	s := &Sandbox{state: state, ctx: ctx, watch: newWatchdog(stop), loaded: map[*Program]lua.Value{}}
	s.box = must(state.NewTableFrom(map[string]any{"null": must(state.NewUserData(nil)).Value(), "estimateMax": estimateBytesMax, "helpers": map[string]any{}}))
	check(state.SetContext(context.WithValue(ctx, watchdogKey{}, s.watch)))
	check(s.box.RawSetString("ballast", ballast()))
	s.keys, s.args = s.newList("KEYS"), s.newList("ARGV")
	s.Install(numbers, numberNatives)
	s.Install(guards, s.guardNatives())
	s.Install(seal, s.standardNatives())
	return s
}

// Install runs a library, with a table of its natives and the box as arguments, and returns its result. Each call of a native is a poll.
func (s *Sandbox) Install(library Library, natives Natives) lua.Value {
	table := must(s.state.NewTable())
	for name, native := range natives {
		polling := must(s.state.NewNativeFunction(func(f lua.Frame) lua.Outcome {
			s.watch.poll()
			return native(f)
		}))
		check(table.RawSetString(name, polling.Value()))
	}
	return must(s.state.CallOne(must(s.state.LoadPrototype(library())).Value(), table.Value(), s.box.Value()))
}

// Run passes a program to a driver, which a library has returned. Meanwhile KEYS and ARGV hold the given words.
// The driver should catch the errors that Lua can, because any other wears the sandbox out.
func (s *Sandbox) Run(driver lua.Value, p *Program, keys, args [][]byte, allowed time.Duration) (took time.Duration, err error) {
	s.random = generator(rand.Uint64())
	s.watch.start(allowed)
	main, err := s.load(p)
	if err = cmp.Or(err, s.fill(&s.keys, keys), s.fill(&s.args, args)); err == nil && p.changesLists {
		err = s.state.CallDiscard(s.box.RawGetString("withCopiedLists"), driver, main)
	} else if err == nil {
		err = s.state.CallDiscard(driver, main)
	}
	took = allowed - s.watch.settle()
	s.soiled = err != nil || !s.keys.empty() || !s.args.empty()

	if failure, ok := errors.AsType[*lua.Error](err); ok && failure.Category() == lua.LimitError {
		s.watch.stop(ErrMemory)
	} else if err != nil {
		s.watch.stop(errors.New("ERR " + err.Error()))
	}
	if s.Worn() {
		took += replacementTime
	}
	return took, context.Cause(s.ctx)
}

// Lap returns how long the run has taken since it began or since the last Lap, and gives it that time back. It is for a native.
func (s *Sandbox) Lap() time.Duration { return s.watch.lap() }

// Worn reports whether the sandbox must be replaced before the next run.
func (s *Sandbox) Worn() bool {
	return s.soiled || s.ctx.Err() != nil || s.loadedBytes > loadedBytesMax
}

func (s *Sandbox) load(p *Program) (lua.Value, error) {
	if main, ok := s.loaded[p]; ok {
		return main, nil
	}
	chunk := must(s.state.LoadPrototype(p.prototype))
	main, err := s.state.CallOne(s.box.RawGetString("load"), chunk.Value())
	s.loaded[p], s.loadedBytes = main, s.loadedBytes+p.bytes
	return main, err
}

// must and check are for calls that fail only if this package misuses Lunar.
func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}
