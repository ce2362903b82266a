package lib

import (
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
)

var stringNatives = lua.Natives{
	"byte": codesOf, "char": fromCodes, "rep": repeat, "format": format,
	"find": find, "match": match, "gmatch": eachMatch, "gfind": eachMatch, "gsub": substitute,
	"len": func(s *lua.State, args lua.Args) []lua.Value { return s.Return(lua.Int(len(s.StringArg(args, 0)))) },
	"sub": func(s *lua.State, args lua.Args) []lua.Value {
		return s.Return(s.NewString(part(s.StringArg(args, 0), s.IntArg(args, 1), s.IntArgOr(args, 2, -1))))
	},
	"lower":   remade(func(text string, i int) byte { return changeCase(text[i], 'A') }),
	"upper":   remade(func(text string, i int) byte { return changeCase(text[i], 'a') }),
	"reverse": remade(func(text string, i int) byte { return text[len(text)-1-i] }),
}

// fromStart turns a position that may count from the end into one that counts from 1.
func fromStart(text string, position int) int {
	if position < 0 {
		return max(0, len(text)+1+position)
	}
	return position
}

func part(text string, first, last int) string {
	end := min(fromStart(text, last), len(text))
	return text[min(max(fromStart(text, first), 1)-1, end):end]
}

func changeCase(c, firstLetter byte) byte {
	if c-firstLetter < 26 {
		return c ^ 0x20
	}
	return c
}

// remade returns a native that makes a string of the same length, byte by byte.
func remade(byteAt func(text string, i int) byte) lua.Native {
	return func(s *lua.State, args lua.Args) []lua.Value {
		text, made := s.StringArg(args, 0), make([]byte, 0, 64)
		for i := range len(text) {
			made = append(made, byteAt(text, i))
		}
		return s.Return(s.NewBytes(made))
	}
}

func codesOf(s *lua.State, args lua.Args) []lua.Value {
	text, first, results := s.StringArg(args, 0), s.IntArgOr(args, 1, 1), s.Return()
	for _, c := range []byte(part(text, first, s.IntArgOr(args, 2, first))) {
		results = appendResult(s, results, lua.Int(int(c)))
	}
	return results
}

func fromCodes(s *lua.State, args lua.Args) []lua.Value {
	text := make([]byte, len(args))
	for i := range args {
		code := s.IntArg(args, i)
		if text[i] = byte(code); code != int(text[i]) {
			s.FailArgument(i, "invalid value")
		}
	}
	return s.Return(s.NewBytes(text))
}

func repeat(s *lua.State, args lua.Args) []lua.Value {
	text, times := s.StringArg(args, 0), min(max(s.IntArg(args, 1), 0), lua.StringBytesMax+1)
	s.CheckLength(len(text) * times)
	return s.Return(s.NewString(strings.Repeat(text, times)))
}
