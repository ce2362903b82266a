package lib

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
)

// A conversion is what follows a % in C's printf.
type conversion struct {
	flags            string
	width, precision int // The precision is negative if there is none.
	verb             byte
}

func format(s *lua.State, args lua.Args) []lua.Value {
	rest, text := s.StringArg(args, 0), make([]byte, 0, 64)
	for arg := 1; ; s.Spend(4 * itemFuel) {
		literal, after, found := strings.Cut(rest, "%")
		s.CheckLength(len(text) + len(literal))
		if text = append(text, literal...); !found {
			return s.Return(s.NewBytes(text))
		}
		if rest, found = strings.CutPrefix(after, "%"); found {
			text = append(text, '%')
			continue
		}
		if arg >= len(args) {
			s.FailArgument(arg, "no value")
		}
		var c conversion
		rest = c.parse(s, rest)
		text, arg = c.append(s, text, args, arg), arg+1
	}
}

func (c *conversion) parse(s *lua.State, text string) (rest string) {
	take := func(class string, most int, tooMany string) (taken string) {
		rest := strings.TrimLeft(text, class)
		if taken, text = text[:len(text)-len(rest)], rest; len(taken) > most {
			s.Fail("invalid format (%s)", tooMany)
		}
		return taken
	}
	number := func() (n int) {
		for _, digit := range take("0123456789", 2, "width or precision too long") {
			n = 10*n + int(digit-'0')
		}
		return n
	}
	c.flags = take("-+ #0", 5, "repeated flags")
	if c.width, c.precision = number(), -1; strings.HasPrefix(text, ".") {
		text = text[1:]
		c.precision = number()
	}
	if text == "" {
		s.Fail("invalid option '%%' to 'format'")
	}
	c.verb = text[0]
	return text[1:]
}

var quoting = strings.NewReplacer(`"`, `\"`, `\`, `\\`, "\n", "\\\n", "\r", `\r`, "\x00", `\000`)

func (c conversion) append(s *lua.State, text []byte, args lua.Args, arg int) []byte {
	switch c.verb {
	case 'd', 'i':
		if c.verb = 'd'; c == (conversion{precision: -1, verb: 'd'}) {
			return strconv.AppendInt(text, int64(s.IntArg(args, arg)), 10)
		}
		return c.byGo(text, s.IntArg(args, arg))
	case 'o', 'u', 'x', 'X':
		n := unsigned(s.NumberArg(args, arg))
		if c.dropFlags("+ "); n == 0 {
			c.dropFlags("#")
		}
		if c.verb == 'u' {
			c.verb = 'd'
		}
		return c.byGo(text, n)
	case 'e', 'E', 'f', 'g', 'G':
		return c.appendFloat(text, s.NumberArg(args, arg))
	case 'c':
		return append(text, untilZero(string(c.pad(nil, string([]byte{byte(s.IntArg(args, arg))}))))...)
	case 'q':
		return fmt.Append(text, `"`, quoting.Replace(s.StringArg(args, arg)), `"`)
	case 's':
		value := s.StringArg(args, arg)
		if c.precision >= 0 {
			value = value[:min(c.precision, len(value))]
		}
		if len(value) < 100 { // Lua passes only such short ones through C.
			value = untilZero(value)
		}
		return c.pad(text, value)
	}
	s.Fail("invalid option '%%%c' to 'format'", c.verb)
	return nil
}

func untilZero(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return text
}

// unsigned converts as C does on amd64.
func unsigned(n float64) uint64 {
	if n >= 1<<63 {
		return uint64(lua.Truncate(n-1<<63)) ^ 1<<63
	}
	return uint64(lua.Truncate(n))
}

func (c *conversion) dropFlags(flags string) {
	for i := range flags {
		c.flags = strings.ReplaceAll(c.flags, flags[i:i+1], "")
	}
}

func (c conversion) appendFloat(text []byte, n float64) []byte {
	if !math.IsInf(n, 0) && !math.IsNaN(n) {
		if c.precision < 0 {
			c.precision = 6
		}
		return c.byGo(text, n)
	}
	word := string(lua.AppendNumber(nil, n))
	if i := max(strings.IndexByte(c.flags, '+'), strings.IndexAny(c.flags, "+ ")); i >= 0 && word[0] != '-' {
		word = c.flags[i:i+1] + word
	}
	if c.verb < 'a' {
		word = strings.ToUpper(word)
	}
	return c.pad(text, word)
}

// byGo is for the numbers that Go's printf spells as C's does.
func (c conversion) byGo(text []byte, n any) []byte {
	if c.precision < 0 {
		return fmt.Appendf(text, "%"+c.flags+"*"+string(c.verb), c.width, n)
	}
	return fmt.Appendf(text, "%"+c.flags+"*.*"+string(c.verb), c.width, c.precision, n)
}

// pad counts bytes, where Go's printf would count characters.
func (c conversion) pad(text []byte, value string) []byte {
	padding := strings.Repeat(" ", max(0, c.width-len(value)))
	if strings.Contains(c.flags, "-") {
		return append(append(text, value...), padding...)
	}
	return append(append(text, padding...), value...)
}
