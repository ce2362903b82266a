package lib

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
	"github.com/harrowgate/tappet/internal/script/numeral"
)

// A directive is one of C's printf.
type directive struct {
	flags     string
	width     int
	precision int // It is negative if there is none.
	verb      byte
}

func format(c lua.Call) lua.Value {
	rest, out := c.String(0), c.Buffer()
	for arg := 1; ; {
		plain, after, found := strings.Cut(rest, "%")
		if out = append(out, plain...); !found {
			return c.Finish(out)
		}
		if rest, found = strings.CutPrefix(after, "%"); found {
			out = append(out, '%')
			continue
		}
		if arg >= len(c.Args) {
			c.FailArgument(arg, "no value")
		}
		var d directive
		rest = d.read(c, rest)
		out = d.append(c, out, arg)
		c.CheckLength(len(out))
		c.Spend(16)
		arg++
	}
}

// read takes what follows a percent sign, and returns the rest.
func (d *directive) read(c lua.Call, text string) string {
	const flags = "-+ #0"
	at := 0
	peek := func() byte {
		if at < len(text) {
			return text[at]
		}
		return 0
	}
	twoDigits := func() (n int) {
		for end := at + 2; at < end && isDigit(peek()); at++ {
			n = 10*n + int(peek()-'0')
		}
		return n
	}
	for ; peek() <= '0' && strings.IndexByte(flags, peek()) >= 0; at++ {
		if at == len(flags) {
			c.Fail("invalid format (repeated flags)")
		}
	}
	d.flags = text[:at]
	if d.width, d.precision = twoDigits(), -1; peek() == '.' {
		at++
		d.precision = twoDigits()
	}
	if d.verb = peek(); isDigit(d.verb) {
		c.Fail("invalid format (width or precision too long)")
	}
	return text[min(at+1, len(text)):]
}

func (d *directive) has(flag byte) bool {
	return d.flags != "" && strings.IndexByte(d.flags, flag) >= 0
}

func (d *directive) append(c lua.Call, out []byte, arg int) []byte {
	start := len(out)
	switch d.verb {
	case 'q':
		return appendQuoted(c, out, c.String(arg))
	case 's':
		return d.pad(append(out, d.cut(c.String(arg))...), start)
	case 'c':
		out = d.pad(append(out, byte(c.Int(arg))), start)
		kept, _, _ := bytes.Cut(out[start:], []byte{0}) // In C, that ends the item.
		return out[:start+len(kept)]
	case 'd', 'i':
		n := numeral.Truncate(c.Number(arg))
		return d.appendInteger(d.appendSign(out, n < 0), start, uint64(max(n, -n)), 10)
	case 'u':
		return d.appendInteger(out, start, unsigned(c.Number(arg)), 10)
	case 'o':
		return d.appendInteger(out, start, unsigned(c.Number(arg)), 8)
	case 'x', 'X':
		n := unsigned(c.Number(arg))
		if n != 0 && d.has('#') {
			out = append(out, "0x"...)
		}
		return d.capitalize(d.appendInteger(out, start, n, 16), start)
	case 'e', 'E', 'f', 'g', 'G':
		c.Spend(lua.SlowFuel)
		return d.capitalize(d.appendFloat(out, c.Number(arg)), start)
	}
	c.Fail("invalid option '%%%s' to 'format'", strings.Trim(string([]byte{d.verb}), "\x00"))
	return nil
}

// unsigned converts a number as C does on amd64.
func unsigned(n float64) uint64 {
	if n >= 1<<63 {
		return uint64(numeral.Truncate(n-1<<63)) ^ 1<<63
	}
	return uint64(numeral.Truncate(n))
}

// cut returns what %s shows of a string. Lua passes only a long one on without C's library, which stops at a zero.
func (d *directive) cut(s string) string {
	const longBytes = 100
	if d.precision >= 0 {
		s = s[:min(len(s), d.precision)]
	} else if len(s) >= longBytes {
		return s
	}
	s, _, _ = strings.Cut(s, "\x00")
	return s
}

func (d *directive) appendSign(out []byte, negative bool) []byte {
	switch {
	case negative:
		return append(out, '-')
	case d.has('+'):
		return append(out, '+')
	case d.has(' '):
		return append(out, ' ')
	}
	return out
}

// appendInteger goes on with an item that begins at start, and has its sign or its prefix.
func (d *directive) appendInteger(out []byte, start int, n uint64, base int) []byte {
	digits := len(out)
	if n != 0 || d.precision != 0 {
		out = strconv.AppendUint(out, n, base)
	}
	out = fill(out, digits, '0', d.precision-(len(out)-digits))
	if base == 8 && d.has('#') && !bytes.HasPrefix(out[digits:], []byte("0")) {
		out = fill(out, digits, '0', 1)
	}
	if d.precision >= 0 {
		return d.pad(out, start)
	}
	return d.padNumber(out, start, digits)
}

func (d *directive) appendFloat(out []byte, n float64) []byte {
	const usualPrecision = 6
	start, verb, precision := len(out), d.verb|0x20, d.precision
	out = d.appendSign(out, math.Signbit(n))
	digits := len(out)
	if precision < 0 {
		precision = usualPrecision
	} else if verb == 'g' {
		precision = max(precision, 1)
	}
	switch n = math.Abs(n); {
	case !numeral.IsFinite(n):
		return d.pad(numeral.Append(out, n), start)
	case d.has('#'):
		out = fmt.Appendf(out, "%#.*"+string(verb), precision, n)
	default:
		out = strconv.AppendFloat(out, n, verb, precision, 64)
	}
	return d.padNumber(out, start, digits)
}

// capitalize changes the item that begins at start, if the verb is a capital.
func (d *directive) capitalize(out []byte, start int) []byte {
	if d.verb < 'a' {
		copy(out[start:], bytes.ToUpper(out[start:]))
	}
	return out
}

// pad brings the item that begins at start up to the width.
func (d *directive) pad(out []byte, start int) []byte {
	lacking := d.width - (len(out) - start)
	if d.has('-') {
		start = len(out)
	}
	return fill(out, start, ' ', lacking)
}

// padNumber is pad, but may put zeros before the digits.
func (d *directive) padNumber(out []byte, start, digits int) []byte {
	if d.has('0') && !d.has('-') {
		return fill(out, digits, '0', d.width-(len(out)-start))
	}
	return d.pad(out, start)
}

// fill inserts so many copies of a byte, if that is more than none.
func fill(out []byte, at int, with byte, count int) []byte {
	if count <= 0 {
		return out
	}
	out = append(out, make([]byte, count)...)
	copy(out[at+count:], out[at:])
	for i := range count {
		out[at+i] = with
	}
	return out
}

func appendQuoted(c lua.Call, out []byte, s string) []byte {
	c.Spend(len(s))
	out = append(out, '"')
	for i := range len(s) {
		switch s[i] {
		case '"', '\\', '\n':
			out = append(out, '\\', s[i])
		case '\r':
			out = append(out, `\r`...)
		case 0:
			out = append(out, `\000`...)
		default:
			out = append(out, s[i])
		}
	}
	return append(out, '"')
}
