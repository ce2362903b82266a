package script

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/script/lib"
	"github.com/harrowgate/tappet/internal/script/lua"
)

// FCALL attaches a Script that has only a name. Each run finds that name in the catalog of its own group.

var functionEnvironment = sync.OnceValue(func() *lua.Environment {
	functions := maps.Clone(redisFunctions)
	functions["register_function"] = registerFunction
	globals, redis := lib.Globals(), functions.Table(redisConstants)
	globals["redis"], globals["server"] = redis, redis
	return lua.NewEnvironment(libraryChunk, globals)
})

var errMayWrite = errors.New("ERR Can not execute a script with write flag using *_ro command.") //lint:ignore ST1005 These are Redis's words.

// A function is one of a catalog's. Goroutines may share it.
type function struct {
	command.Function
	program func() (*lua.Program, error) // This is its library's, which is compiled for the first call.
	// detached is its callback, once a call has found that this uses no variable of the library. Then no later one need run the top level.
	detached atomic.Pointer[lua.Value]
}

// An index has a catalog's functions, by their names in lower case.
type index struct {
	id        command.CatalogID
	functions map[string]*function
	programs  map[string]func() (*lua.Program, error) // They are by source.
}

// indexesMax is enough for the catalogs that a node's groups have while some changes spread.
const indexesMax = 4

// indexes has those of the catalogs that were met last, with the latest first. A list is never changed.
var indexes struct {
	adding sync.Mutex
	list   atomic.Pointer[[]*index]
}

func knownIndexes() []*index {
	if list := indexes.list.Load(); list != nil {
		return *list
	}
	return nil
}

func findIndex(id command.CatalogID) *index {
	for _, x := range knownIndexes() {
		if x.id == id {
			return x
		}
	}
	return nil
}

func indexOf(encoded string) *index {
	id := command.IDOf(encoded)
	if x := findIndex(id); x != nil {
		return x
	}
	indexes.adding.Lock()
	defer indexes.adding.Unlock()
	x := findIndex(id)
	if x == nil {
		others := knownIndexes()
		x = newIndex(encoded, others)
		indexes.list.Store(new(slices.Concat([]*index{x}, others[:min(len(others), indexesMax-1)])))
	}
	return x
}

// newIndex shares the programs of the libraries that other catalogs have too.
func newIndex(encoded string, others []*index) *index {
	catalog, _ := command.DecodeCatalog(encoded) // It was checked before it was logged.
	x := &index{command.CatalogID(strings.Clone(string(command.IDOf(encoded)))), map[string]*function{}, map[string]func() (*lua.Program, error){}}
	for _, l := range catalog.Libraries {
		program := sync.OnceValues(func() (*lua.Program, error) { return lua.Compile(bodyOf(l.Source), functionEnvironment()) })
		for _, other := range others {
			if known := other.programs[l.Source]; known != nil {
				program = known
			}
		}
		x.programs[l.Source] = program
		for _, f := range l.Functions {
			x.functions[strings.ToLower(f.Name)] = &function{Function: f, program: program}
		}
	}
	return x
}

// runFunction is Run for a Script that stands for one.
func (s *Script) runFunction(e *command.Eval, allowed time.Duration) (took time.Duration, err error) {
	f := indexOf(e.Catalog()).functions[s.function]
	if f == nil {
		return 0, command.ErrNoFunction
	}
	readOnly := f.Flags&command.NoWrites != 0
	if e.ReadOnly && !readOnly && e.UserMayWrite() {
		return 0, errMayWrite
	}
	program, err := f.program()
	if err != nil {
		return 0, errors.New("ERR Error compiling function: " + shorten(err.Error()))
	}
	e.ReadOnly = e.ReadOnly || readOnly
	m := machines.Get().(*vm)
	return m.run(s, e, functionEnvironment(), allowed, func() {
		m.evaluate(f.Name, func() lua.Value {
			callback := m.callbackOf(f, program)
			keys, args := m.setInputs()
			return m.Apply(callback, keys, args)
		})
	})
}

// callbackOf runs the library's top level anew if it must, so no call sees what another has done to the library's variables.
func (m *vm) callbackOf(f *function, library *lua.Program) lua.Value {
	if detached := f.detached.Load(); detached != nil {
		return *detached
	}
	var callback lua.Value
	m.register = func(registered command.Function, v lua.Value) {
		if registered.Name == f.Name {
			callback = v
			m.SetInput(callbackInput, v)
		}
	}
	m.Apply(library.Main())
	m.register = nil
	if detached, ok := callback.Detached(); ok {
		f.detached.Store(&detached)
	}
	return callback
}
