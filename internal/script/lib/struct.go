package lib

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/script/lua"
)

var structFunctions = Functions{"pack": structPack, "unpack": structUnpack, "size": structSize}

const (
	integerBytesMax = 32
	resultsMax      = 8000 // C Lua's stack holds no more.
)

// These are the sizes on the 64-bit, little-endian machines that Redis runs on.
var fieldBytes = [256]int8{'b': 1, 'B': 1, 'h': 2, 'H': 2, 'l': 8, 'L': 8, 'T': 8, 'f': 4, 'd': 8, 'x': 1}

// A field is one item of a format, with the byte order and the alignment that are in force for it.
type field struct {
	kind      byte
	size      int
	bigEndian bool
	alignment int
}

// A layout reads the format, which is the function's first argument, a field at a time.
type layout struct {
	field
	rest string
}

func layoutOf(c lua.Call) layout { return layout{field{alignment: 1}, c.String(0)} }

// next reports whether there is another field.
func (l *layout) next(c lua.Call) bool {
	for l.rest != "" {
		c.Spend(8)
		switch l.kind, l.rest = l.rest[0], l.rest[1:]; l.kind {
		case ' ':
			continue
		case '<', '>':
			l.bigEndian = l.kind == '>'
			continue
		case '!':
			if l.alignment = l.count(c, 8); l.alignment == 0 || l.alignment&(l.alignment-1) != 0 {
				c.Fail("alignment %d is not a power of 2", l.alignment)
			}
			continue
		case 'c':
			l.size = l.count(c, 1)
		case 'i', 'I':
			if l.size = l.count(c, 4); l.size > integerBytesMax {
				c.Fail("integral size %d is larger than limit of %d", l.size, integerBytesMax)
			}
		default:
			if l.size = int(fieldBytes[l.kind]); l.size == 0 && l.kind != 's' {
				c.FailArgument(0, fmt.Sprintf("invalid format option '%c'", l.kind))
			}
		}
		return true
	}
	return false
}

// count reads the number after a letter, if there is one.
func (l *layout) count(c lua.Call, fallback int) (n int) {
	if l.rest == "" || !isDigit(l.rest[0]) {
		return fallback
	}
	for ; l.rest != "" && isDigit(l.rest[0]); l.rest = l.rest[1:] {
		if n = 10*n + int(l.rest[0]-'0'); n > math.MaxInt32 {
			c.Fail("integral size overflow")
		}
		c.Spend(1)
	}
	return n
}

// padding is how many bytes come before the field, if it would otherwise begin at the offset.
func (d field) padding(offset int) int {
	if d.size == 0 || d.kind == 'c' {
		return 0
	}
	unit := min(d.size, d.alignment)
	return (unit - offset&(unit-1)) & (unit - 1)
}

func (d field) appendNumber(out []byte, n float64) []byte {
	x := unsigned(n)
	switch d.kind {
	case 'f':
		x = uint64(math.Float32bits(float32(n)))
	case 'd':
		x = math.Float64bits(n)
	}
	for i := range d.size {
		out = append(out, byte(x>>(8*i)))
	}
	if d.bigEndian {
		slices.Reverse(out[len(out)-d.size:])
	}
	return out
}

func (d field) number(data string) float64 {
	var x uint64
	for i := range d.size {
		if !d.bigEndian {
			i = d.size - 1 - i
		}
		x = x<<8 | uint64(data[i])
	}
	switch d.kind {
	case 'f':
		return float64(math.Float32frombits(uint32(x)))
	case 'd':
		return math.Float64frombits(x)
	case 'b', 'h', 'i', 'l':
		unused := max(0, 64-8*d.size)
		return float64(int64(x) << unused >> unused)
	}
	return float64(x)
}

func structPack(c lua.Call) lua.Value {
	out, arg := c.Buffer(), 0
	for d := layoutOf(c); d.next(c); {
		out = append(out, make([]byte, d.padding(len(out)))...)
		switch d.kind {
		case 'x':
			out = append(out, 0)
		case 's':
			arg++
			out = append(append(out, c.String(arg)...), 0)
		case 'c':
			arg++
			s := c.String(arg)
			if len(s) < d.size {
				c.FailArgument(arg+1, "string too short") // Redis names the next argument too.
			} else if d.size > 0 {
				s = s[:d.size]
			}
			out = append(out, s...)
		default:
			arg++
			out = d.appendNumber(out, c.Number(arg))
		}
		c.CheckLength(len(out))
	}
	return c.Finish(out)
}

func structUnpack(c lua.Call) lua.Value {
	d, data, at := layoutOf(c), c.String(1), c.OptionalInt(2, 1)-1
	if at < 0 {
		c.FailArgument(2, "offset must be 1 or greater")
	}
	need := func(bytes float64) {
		if !(0 <= bytes && bytes <= float64(len(data)-at)) {
			c.FailArgument(1, "data string too short")
		}
	}
	results := make([]lua.Value, 0, 8)
	for d.next(c) {
		at += d.padding(at)
		if need(float64(d.size)); len(results) >= resultsMax {
			c.Fail("stack overflow (too many results)")
		}
		switch d.kind {
		case 'x':
		case 's':
			s, _, ended := strings.Cut(data[at:], "\x00")
			if !ended {
				c.Fail("unfinished string in data")
			}
			results, d.size = append(results, c.NewString(s)), len(s)+1
		case 'c':
			if d.size == 0 { // The previous result is the length, and is not returned.
				last := len(results) - 1
				if last < 0 || !results[last].IsNumber() {
					c.Fail("format 'c0' needs a previous size")
				}
				length := results[last].Number()
				need(math.Trunc(length))
				results, d.size = results[:last], int(length)
			}
			results = append(results, c.NewString(data[at:at+d.size]))
		default:
			results = append(results, lua.Number(d.number(data[at:])))
		}
		at += d.size
	}
	return c.Return(append(results, lua.Number(float64(at+1)))...)
}

func structSize(c lua.Call) lua.Value {
	size := 0
	for d := layoutOf(c); d.next(c); {
		if d.kind == 's' {
			c.FailArgument(0, "option 's' has no fixed size")
		} else if d.kind == 'c' && d.size == 0 {
			c.FailArgument(0, "option 'c0' has no fixed size")
		}
		size += d.padding(size) + d.size
	}
	return lua.Number(float64(size))
}
