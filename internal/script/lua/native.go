package lua

import (
	"cmp"

	"github.com/harrowgate/tappet/internal/script/numeral"
)

// A Native is a function in Go that scripts can call. It returns its one result, or else pushes its results and returns Pushed.
// The package's comment has the rules that it must follow.
type Native func(Call) Value

// Pushed says that a native's results are the values that it has pushed, of which there may be none.
var Pushed = tagged(tagPushed)

type native struct {
	run    Native
	held   []Value
	shared bool // It belongs to an Environment.
	marking
}

// Function returns a native for an Environment.
func Function(run Native) Value { return (&native{run: run, shared: true}).value() }

// NewFunction returns a native that lasts for this run. It must be given all the values that it keeps.
func (m *Machine) NewFunction(run Native, held ...Value) Value {
	m.allocate(nativeBytes)
	return (&native{run: run, held: held}).value()
}

// A Call is one of a native. Its methods count arguments from 0, and raise Lua's error for one of the wrong type.
type Call struct {
	*Machine
	Args []Value
}

// Return pushes the values, and returns Pushed.
func (c Call) Return(values ...Value) Value {
	c.PushAll(values...)
	return Pushed
}

// Arg returns nil for an argument that is absent.
func (c Call) Arg(i int) Value {
	if i < len(c.Args) {
		return c.Args[i]
	}
	return Nil
}

// Any returns an argument that may be nil, but must be present.
func (c Call) Any(i int) Value {
	if i >= len(c.Args) {
		c.FailArgument(i, "value expected")
	}
	return c.Args[i]
}

// Number takes a number, or a string that spells one.
func (c Call) Number(i int) float64 {
	if i < len(c.Args) && c.Args[i].IsNumber() {
		return c.Args[i].Number()
	}
	return c.convertedNumber(i)
}

func (c Call) convertedNumber(i int) float64 {
	n, ok := c.ToNumber(c.Arg(i))
	if !ok {
		c.FailType(i, TypeNumber)
	}
	return n
}

// Int is Number, but drops the fraction and keeps to 32 bits, as C's int does.
func (c Call) Int(i int) int { return int(int32(numeral.Truncate(c.Number(i)))) }

// OptionalInt returns the fallback for an argument that is nil or absent.
func (c Call) OptionalInt(i, fallback int) int {
	if c.Arg(i).IsNil() {
		return fallback
	}
	return c.Int(i)
}

// String takes a string or a number.
func (c Call) String(i int) string {
	s, ok := c.ToString(c.Arg(i))
	if !ok {
		c.FailType(i, TypeString)
	}
	return s.Text()
}

// Table takes only a table.
func (c Call) Table(i int) *Table {
	t := c.Arg(i).Table()
	if t == nil {
		c.FailType(i, TypeTable)
	}
	return t
}

// Function takes only a function.
func (c Call) Function(i int) Value {
	if c.Arg(i).Type() != TypeFunction {
		c.FailType(i, TypeFunction)
	}
	return c.Args[i]
}

// FailType raises the error for an argument that is not of the wanted type.
func (c Call) FailType(i int, wanted Type) {
	got := "no value"
	if i < len(c.Args) {
		got = c.Args[i].Type().String()
	}
	c.FailArgument(i, wanted.String()+" expected, got "+got)
}

// FailArgument raises the error for a bad argument. It names the function as its caller did.
func (c Call) FailArgument(i int, why string) {
	callee := c.originOf(0)
	if callee.kind != methodOrigin {
		i++
	} else if i == 0 {
		c.Fail("calling '%s' on bad self (%s)", callee.name, why)
	}
	c.Fail("bad argument #%d to '%s' (%s)", i, cmp.Or(callee.name, "?"), why)
}
