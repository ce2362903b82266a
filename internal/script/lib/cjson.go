package lib

import (
	"fmt"
	"math"
	"slices"

	"github.com/harrowgate/tappet/internal/script/lua"
)

// jsonSettings last until the script ends. In Redis they last until the server stops.
type jsonSettings struct {
	convertSparse, sparseRatio, sparseSafe int
	encodeDepthMax, decodeDepthMax         int
	precision, keepBuffer                  int
	encodeInvalid, decodeInvalid           int // These are for infinities, NaN, and numerals that JSON does not have.
}

// A setting that is a switch holds the place of one of these words.
const off, on, asNull = 0, 1, 2

var switchWords = []string{off: "off", on: "on", asNull: "null"}

func defaultJSONSettings() jsonSettings {
	return jsonSettings{sparseRatio: 2, sparseSafe: 10, encodeDepthMax: 1000, decodeDepthMax: 1000, precision: 14, keepBuffer: on, decodeInvalid: on}
}

func sharedJSONSettings(s *lua.State) *jsonSettings { return lua.Local(s, defaultJSONSettings) }

// An option is one argument of a function that changes settings.
type option struct {
	value     *int
	low, high int
	isSwitch  bool
}

var jsonOptions = map[string]func(*jsonSettings) []option{
	"encode_sparse_array": func(j *jsonSettings) []option {
		return []option{{&j.convertSparse, off, on, true}, {&j.sparseRatio, 0, math.MaxInt32, false}, {&j.sparseSafe, 0, math.MaxInt32, false}}
	},
	"encode_max_depth":        func(j *jsonSettings) []option { return []option{{&j.encodeDepthMax, 1, math.MaxInt32, false}} },
	"decode_max_depth":        func(j *jsonSettings) []option { return []option{{&j.decodeDepthMax, 1, math.MaxInt32, false}} },
	"encode_number_precision": func(j *jsonSettings) []option { return []option{{&j.precision, 1, 14, false}} },
	"encode_keep_buffer":      func(j *jsonSettings) []option { return []option{{&j.keepBuffer, off, on, true}} },
	"encode_invalid_numbers":  func(j *jsonSettings) []option { return []option{{&j.encodeInvalid, off, asNull, true}} },
	"decode_invalid_numbers":  func(j *jsonSettings) []option { return []option{{&j.decodeInvalid, off, on, true}} },
}

// apply sets the option to an argument, unless that is nil, and returns its value.
func (o option) apply(s *lua.State, args lua.Args, i int) lua.Value {
	value := *o.value
	switch given := args.At(i); {
	case given.IsNil():
	case !o.isSwitch:
		if value = s.IntArg(args, i); value < o.low || value > o.high {
			s.FailArgument(i, fmt.Sprintf("expected integer between %d and %d", o.low, o.high))
		}
	case given.Kind() == lua.BoolKind:
		if value = off; given.IsTrue() {
			value = on
		}
	default:
		if value = slices.Index(switchWords[:o.high+1], s.StringArg(args, i)); value < 0 {
			s.FailArgument(i, "invalid option '"+s.StringArg(args, i)+"'")
		}
	}
	switch *o.value = value; {
	case !o.isSwitch:
		return lua.Int(value)
	case value == asNull:
		return lua.Constant(switchWords[asNull])
	}
	return lua.Bool(value == on)
}

var jsonFields = lua.Fields{"_NAME": lua.Constant("cjson"), "_VERSION": lua.Constant("2.1.0"), "null": lua.Null}

func jsonNatives(settings func(*lua.State) *jsonSettings) lua.Natives {
	withOneArgument := func(convert func(*lua.State, *jsonSettings, lua.Args) lua.Value) lua.Native {
		return func(s *lua.State, args lua.Args) []lua.Value {
			if len(args) != 1 {
				s.FailArgument(0, "expected 1 argument")
			}
			return s.Return(convert(s, settings(s), args))
		}
	}
	natives := lua.Natives{"new": newJSON, "encode": withOneArgument(encodeJSON), "decode": withOneArgument(decodeJSON)}
	for name, optionsOf := range jsonOptions {
		natives[name] = func(s *lua.State, args lua.Args) (results []lua.Value) {
			options := optionsOf(settings(s))
			if len(args) > len(options) {
				s.FailArgument(len(options), "found too many arguments")
			}
			for i, o := range options {
				results = append(results, o.apply(s, args, i))
			}
			return results
		}
	}
	return natives
}

// newJSON returns a copy of the library, with settings of its own.
func newJSON(s *lua.State, _ lua.Args) []lua.Value {
	settings, t := defaultJSONSettings(), s.NewTable(0, 0)
	for name, native := range jsonNatives(func(*lua.State) *jsonSettings { return &settings }) {
		s.Set(t, lua.Constant(name), s.NewFunction(name, native))
	}
	for name, v := range jsonFields {
		s.Set(t, lua.Constant(name), v)
	}
	return s.Return(t.Value())
}
