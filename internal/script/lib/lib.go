// Package lib has the harmless parts of Lua's standard library, and those that Redis adds: cjson, cmsgpack, bit and struct.
// Their results and the texts of their errors are those of Redis.
package lib

import (
	"maps"

	"github.com/harrowgate/tappet/internal/script/lua"
)

// Globals returns the libraries, for a lua.Environment. The Host of its machines must be a Host of this package.
func Globals() map[string]lua.Value {
	globals := baseFunctions.Values()
	maps.Copy(globals, Fields{
		"_VERSION":  lua.String("Lua 5.1"),
		"coroutine": coroutineFunctions.Table(nil),
		"math":      mathFunctions.Table(mathConstants),
		"os":        Functions{"clock": clock}.Table(nil),
		"string":    stringFunctions.Table(nil),
		"table":     tableFunctions.Table(nil),

		"bit":      bitFunctions.Table(nil),
		"cjson":    jsonFunctions(func(c lua.Call) *jsonSettings { return stateOf(c).jsonSettings() }).Table(jsonConstants),
		"cmsgpack": packFunctions.Table(packConstants),
		"struct":   structFunctions.Table(nil),
	})
	return globals
}

func clock(c lua.Call) lua.Value { return lua.Number(c.Elapsed().Seconds()) }

// Functions are those of a library, and Fields are its other values.
type (
	Functions map[string]lua.Native
	Fields    = map[string]lua.Value
)

// Values returns the functions as values for an environment.
func (fs Functions) Values() Fields {
	values := Fields{}
	for name, f := range fs {
		values[name] = lua.Function(f)
	}
	return values
}

// Table returns a read-only table of the functions and the constants.
func (fs Functions) Table(constants Fields) lua.Value {
	fields := fs.Values()
	maps.Copy(fields, constants)
	return lua.ReadOnlyTable(fields, nil).Value()
}

// A State is what a script can change in the libraries. In Redis that lasts until the server stops, but here each run begins with the zero value.
type State struct {
	random   generator
	json     jsonSettings
	usedJSON bool // Until then, json lacks its defaults.
}

// A Host keeps the State of its machine's run.
type Host interface {
	Libraries() *State
	// Seed is called at the first draw of a run that has set none.
	Seed() uint64
}

func stateOf(c lua.Call) *State { return c.Host.(Host).Libraries() }

// recursionMax bounds the depth to which a library follows nested data, whatever a script has set.
const recursionMax = 4000

// checkDepth keeps Go's stack small.
func checkDepth(c lua.Call, depth int) {
	if depth > recursionMax {
		c.Fail("stack overflow")
	}
}
