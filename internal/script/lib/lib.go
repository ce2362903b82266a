// Package lib has the libraries that Redis gives its scripts: the harmless parts of Lua's own, and cjson, cmsgpack, bit and struct.
// Their results and the texts of their errors are those of Redis.
package lib

import (
	"maps"

	"github.com/harrowgate/tappet/internal/script/lua"
)

// NewEnvironment returns those libraries, with some more globals.
func NewEnvironment(more lua.Fields) *lua.Environment {
	globals := lua.Fields{
		"_VERSION": lua.Constant("Lua 5.1"),
		"next":     nextPair,
		"string":   lua.Library(stringNatives, nil),
		"table":    lua.Library(tableNatives, nil),
		"math":     lua.Library(mathNatives, mathFields),
		"os":       lua.Library(lua.Natives{"clock": clock}, nil),
		"bit":      lua.Library(bitNatives, nil),
		"struct":   lua.Library(lua.Natives{"pack": structPack, "unpack": structUnpack, "size": structSize}, nil),
		"cjson":    lua.Library(jsonNatives(sharedJSONSettings), jsonFields),
		"cmsgpack": lua.Library(messagePackNatives, messagePackFields),
	}
	maps.Copy(globals, more)
	return lua.NewEnvironment(baseNatives, globals)
}

func clock(s *lua.State, _ lua.Args) []lua.Value { return s.Return(lua.Number(s.Elapsed().Seconds())) }

// intArg keeps to 32 bits, as C's int does.
func intArg(s *lua.State, args lua.Args, i, fallback int) int {
	return int(int32(s.IntArgOr(args, i, fallback)))
}

// appendResult is for a native whose results are as many as its input says.
func appendResult(s *lua.State, results []lua.Value, v lua.Value) []lua.Value {
	if s.Spend(16); len(results) >= lua.ValuesMax {
		s.Fail("stack overflow (too many results)")
	}
	return append(results, v)
}
