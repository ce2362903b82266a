package lua

import (
	"strings"

	"github.com/harrowgate/tappet/internal/script/numeral"
)

// everyByte has the strings of one byte, which so take no memory, and are equal only if they are identical.
var everyByte = func() (all [256]byte) {
	for i := range all {
		all[i] = byte(i)
	}
	return all
}()

// Byte returns the string of one byte.
func Byte(c byte) Value { return Borrow(everyByte[c:][:1]) }

// IsText reports whether the value is a string or a number, either of which may be joined.
func (v Value) IsText() bool { return v.IsNumber() || v.IsString() }

// AppendText is for a value that IsText.
func AppendText(b []byte, v Value) []byte {
	if v.IsNumber() {
		return numeral.Append(b, v.Number())
	}
	return append(b, v.Text()...)
}

// CheckLength ends the run if a string of so many bytes is too large.
func (m *Machine) CheckLength(bytes int) {
	if bytes > StringBytesMax {
		m.Stop(ErrString)
	}
}

// BlankString returns the bytes of a new string. The caller is to write all of them, and then to Borrow them.
func (m *Machine) BlankString(bytes int) []byte {
	m.CheckLength(bytes)
	m.allocate(bytes)
	return m.pool.text.take(bytes, true)
}

// NewString returns a copy of s. A part of a string must be copied, since it would keep the whole alive and count only for itself.
func (m *Machine) NewString(s string) Value {
	if len(s) == 1 {
		return Byte(s[0])
	}
	b := m.BlankString(len(s))
	copy(b, s)
	return Borrow(b)
}

// NewBytes returns a copy of b as a string.
func (m *Machine) NewBytes(b []byte) Value { return m.NewString(Borrow(b).Text()) }

// Buffer lends an empty buffer for building a string, which Finish gives back. The borrower must CheckLength as it grows.
func (m *Machine) Buffer() []byte {
	b := m.scratch
	m.scratch = nil
	return b[:0]
}

// Finish returns the string that has been built in a Buffer.
func (m *Machine) Finish(b []byte) Value {
	m.scratch = b
	return m.NewBytes(b)
}

// Hold pushes a Buffer, so that it counts against the run's memory while its borrower calls Lua. It has grown by so many bytes since the last time.
func (m *Machine) Hold(buffer []byte, grown int) {
	m.allocate(grown)
	m.Push(Borrow(buffer[:cap(buffer)]))
}

// join takes values that are text. It turns the numbers among them into strings.
func (m *Machine) join(parts []Value) Value {
	bytes := 0
	for i, part := range parts {
		if part.IsNumber() {
			parts[i] = m.numberText(part.Number())
		}
		bytes += parts[i].length()
	}
	joined := m.BlankString(bytes)
	rest := joined
	for _, part := range parts {
		rest = rest[copy(rest, part.Text()):]
	}
	return Borrow(joined)
}

func (m *Machine) numberText(n float64) Value {
	m.fuel -= 4 * stepFuel
	return m.Finish(numeral.Append(m.Buffer(), n))
}

// ToString converts a number, and reports whether the result is a string.
func (m *Machine) ToString(v Value) (Value, bool) {
	if v.IsNumber() {
		return m.numberText(v.Number()), true
	}
	return v, v.IsString()
}

// ToNumber converts a string that spells a number, and reports whether the result is one.
func (m *Machine) ToNumber(v Value) (float64, bool) {
	if v.IsNumber() {
		return v.Number(), true
	}
	return m.parse(v.Text())
}

func (m *Machine) parse(s string) (float64, bool) {
	if n, ok := numeral.ParseShort(s); ok || s == "" {
		return n, ok
	}
	m.Spend(SlowFuel + len(s))
	s, _, _ = strings.Cut(s, "\x00")
	return numeral.Parse(strings.Trim(s, numeral.Spaces))
}
