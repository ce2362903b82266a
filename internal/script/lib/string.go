package lib

import (
	"math"

	"github.com/harrowgate/tappet/internal/script/lua"
	"github.com/harrowgate/tappet/internal/script/numeral"
)

var stringFunctions = Functions{
	"byte": byteCodes, "char": fromCodes, "len": length, "rep": repeat, "reverse": reverse, "sub": substring,
	"lower": recase('A', 'Z'), "upper": recase('a', 'z'), "format": format,
	"find": find, "match": match, "gmatch": matchAll, "gfind": matchAll, "gsub": substitute,
}

// position reads an optional argument that counts from 1, or back from the end of a string if it is negative. The result is never negative.
func position(c lua.Call, i, fallback, length int) int {
	at := fallback
	if !c.Arg(i).IsNil() {
		at = int(numeral.Truncate(min(c.Number(i), math.MaxInt32)))
	}
	if at < 0 {
		return max(0, at+length+1)
	}
	return at
}

// between returns the part of a string from one position to another.
func between(s string, first, last int) string {
	if first, last = max(first, 1), min(last, len(s)); first > last {
		return ""
	}
	return s[first-1 : last]
}

func substring(c lua.Call) lua.Value {
	s := c.String(0)
	if c.Arg(1).IsNil() {
		c.FailType(1, lua.TypeNumber)
	}
	return c.NewString(between(s, position(c, 1, 1, len(s)), position(c, 2, -1, len(s))))
}

func byteCodes(c lua.Call) lua.Value {
	s := c.String(0)
	first := position(c, 1, 1, len(s))
	part := between(s, first, position(c, 2, first, len(s)))
	if len(part) == 1 {
		return lua.Int(int(part[0]))
	} else if len(part) > lua.PushedMax {
		c.Fail("stack overflow (string slice too long)")
	}
	for i := range len(part) {
		c.Push(lua.Int(int(part[i])))
	}
	c.Spend(len(part))
	return lua.Pushed
}

func fromCodes(c lua.Call) lua.Value {
	out := c.Buffer()
	for i := range c.Args {
		code := c.Int(i)
		if out = append(out, byte(code)); code != int(byte(code)) {
			c.FailArgument(i, "invalid value")
		}
	}
	return c.Finish(out)
}

func length(c lua.Call) lua.Value { return lua.Int(len(c.String(0))) }

func repeat(c lua.Call) lua.Value {
	s := c.String(0)
	times := min(max(c.Number(1), 0), lua.StringBytesMax+1)
	out := c.BlankString(len(s) * max(0, int(numeral.Truncate(times))))
	for done := copy(out, s); done < len(out); {
		done += copy(out[done:], out[:done])
	}
	return lua.Borrow(out)
}

func reverse(c lua.Call) lua.Value {
	s := c.String(0)
	out := c.BlankString(len(s))
	for i := range out {
		out[i] = s[len(s)-1-i]
	}
	return lua.Borrow(out)
}

// recase changes the case of a range of letters.
func recase(first, last byte) lua.Native {
	return func(c lua.Call) lua.Value {
		s := c.String(0)
		out := c.BlankString(len(s))
		for i := range out {
			if out[i] = s[i]; first <= s[i] && s[i] <= last {
				out[i] ^= 'a' - 'A'
			}
		}
		return lua.Borrow(out)
	}
}
