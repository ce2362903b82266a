package lib

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/script/lua"
)

var jsonConstants = Fields{"_NAME": lua.String("cjson"), "_VERSION": lua.String("2.1.0"), "null": lua.Null}

// jsonSettings are those of one copy of cjson. Each is a boolean or a whole number, as a script reads it back.
type jsonSettings struct {
	sparseAsObject, sparseRatio, sparseSafe lua.Value
	encodeDepthMax, decodeDepthMax          lua.Value
	precision, keepBuffer                   lua.Value
	encodeInvalid                           lua.Value // It may also be "null".
	decodeInvalid                           lua.Value
}

var jsonDefaults = jsonSettings{
	sparseAsObject: lua.False, sparseRatio: lua.Int(2), sparseSafe: lua.Int(10), encodeDepthMax: lua.Int(1000), decodeDepthMax: lua.Int(1000),
	precision: lua.Int(14), keepBuffer: lua.True, encodeInvalid: lua.False, decodeInvalid: lua.True,
}

func (s *State) jsonSettings() *jsonSettings {
	if !s.usedJSON {
		s.json, s.usedJSON = jsonDefaults, true
	}
	return &s.json
}

// jsonFunctions returns a copy of cjson, which finds its settings in the given way.
func jsonFunctions(settingsOf func(lua.Call) *jsonSettings) Functions {
	with := func(f func(lua.Call, *jsonSettings) lua.Value) lua.Native {
		return func(c lua.Call) lua.Value { return f(c, settingsOf(c)) }
	}
	return Functions{
		"new": newJSON, "encode": with(encodeJSON), "decode": with(decodeJSON),

		"encode_sparse_array": with(func(c lua.Call, s *jsonSettings) lua.Value {
			return configure(c, switchOption(&s.sparseAsObject), rangeOption(&s.sparseRatio, 0, math.MaxInt32), rangeOption(&s.sparseSafe, 0, math.MaxInt32))
		}),
		"encode_max_depth": with(func(c lua.Call, s *jsonSettings) lua.Value {
			return configure(c, rangeOption(&s.encodeDepthMax, 1, math.MaxInt32))
		}),
		"decode_max_depth": with(func(c lua.Call, s *jsonSettings) lua.Value {
			return configure(c, rangeOption(&s.decodeDepthMax, 1, math.MaxInt32))
		}),
		"encode_number_precision": with(func(c lua.Call, s *jsonSettings) lua.Value { return configure(c, rangeOption(&s.precision, 1, 14)) }),
		"encode_keep_buffer":      with(func(c lua.Call, s *jsonSettings) lua.Value { return configure(c, switchOption(&s.keepBuffer)) }),
		"encode_invalid_numbers": with(func(c lua.Call, s *jsonSettings) lua.Value {
			return configure(c, switchOption(&s.encodeInvalid, "null"))
		}),
		"decode_invalid_numbers": with(func(c lua.Call, s *jsonSettings) lua.Value { return configure(c, switchOption(&s.decodeInvalid)) }),
	}
}

func newJSON(c lua.Call) lua.Value {
	c.Spend(lua.SlowFuel)
	settings, fields := jsonDefaults, maps.Clone(jsonConstants)
	functions := jsonFunctions(func(lua.Call) *jsonSettings { return &settings })
	for name, f := range functions {
		fields[name] = c.NewFunction(f)
	}
	t := c.NewTable(0, len(fields))
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		c.RawSet(t, lua.String(name), fields[name])
	}
	return t.Value()
}

// An option is a setting, and a function that checks an argument and returns its new value.
type option struct {
	setting *lua.Value
	read    func(c lua.Call, i int) lua.Value
}

// configure changes the options whose arguments are not nil, and returns all of them.
func configure(c lua.Call, options ...option) lua.Value {
	if len(c.Args) > len(options) {
		c.FailArgument(len(options), "found too many arguments")
	}
	for i, o := range options {
		if !c.Arg(i).IsNil() {
			*o.setting = o.read(c, i)
		}
		c.Push(*o.setting)
	}
	return lua.Pushed
}

func rangeOption(setting *lua.Value, low, high float64) option {
	return option{setting, func(c lua.Call, i int) lua.Value {
		n := math.Trunc(c.Number(i))
		if !(low <= n && n <= high) {
			c.FailArgument(i, fmt.Sprintf("expected integer between %.0f and %.0f", low, high))
		}
		return lua.Number(n)
	}}
}

// switchOption takes a boolean, "on", "off", or any of the other words.
func switchOption(setting *lua.Value, others ...string) option {
	return option{setting, func(c lua.Call, i int) lua.Value {
		if c.Args[i].Type() == lua.TypeBoolean {
			return c.Args[i]
		}
		word := c.String(i)
		if at := slices.Index(others, word); at >= 0 {
			return lua.String(others[at])
		} else if word != "on" && word != "off" {
			c.FailArgument(i, "invalid option '"+word+"'")
		}
		return lua.Bool(word == "on")
	}}
}

func checkOneArgument(c lua.Call) {
	if len(c.Args) != 1 {
		c.FailArgument(0, "expected 1 argument")
	}
}
