package script

import (
	"errors"

	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/script/lua"
	"github.com/harrowgate/tappet/internal/script/numeral"
)

// These run a script's commands, and bring their replies in.

const (
	commandBytesMax = 8 << 20
	// A command can be long, but the limit on work bounds all of a script's together.
	commandFuel, argumentFuel = 1000, 16
	// In slices, a script may pause after so many items of a reply.
	itemsAtOnce = 256
)

var errCommandSize = errors.New("ERR the script sent a command that is too large, as the limit is 8 MiB, and changed nothing")

func call(c lua.Call) lua.Value {
	v, failed := vmOf(c).command(c.Args)
	if failed {
		c.Raise(v)
	}
	return v
}

func protectedCall(c lua.Call) lua.Value {
	v, _ := vmOf(c).command(c.Args)
	return v
}

// command returns a command's reply, and whether that is an error.
func (m *vm) command(args []lua.Value) (_ lua.Value, failed bool) {
	if why := m.readArguments(args); why != "" {
		return wrap(m.Machine, errorField, lua.String(why)), true
	}
	m.inCommand = true
	items, err := m.eval.Call(m.args)
	if m.inCommand = false; err != nil {
		m.Stop(err)
	}
	m.mayPause()
	return m.build(items)
}

func (m *vm) mayPause() {
	if m.eval.InSlices() && m.eval.Worked(m.Lap()) {
		m.Lap()
	}
}

// readArguments fills m.args with copies, since a command may change them. Or else it says why it cannot.
func (m *vm) readArguments(values []lua.Value) (why string) {
	if len(values) == 0 {
		return "ERR Please specify at least one argument for this call"
	}
	args, text := m.args[:0], m.text[:0]
	for _, v := range values {
		start := len(text)
		switch {
		case v.IsString():
			text = append(text, v.Text()...)
		case v.IsNumber():
			text = reply.AppendFloat(text, v.Number()) // Lua's own spelling would keep only 14 digits.
			m.Spend(argumentFuel)
		default:
			return "ERR Command arguments must be strings or integers"
		}
		if len(text) > commandBytesMax {
			m.Stop(errCommandSize)
		}
		args = append(args, text[start:len(text):len(text)])
	}
	m.args, m.text = args, text
	m.Spend(commandFuel + len(args)*argumentFuel + len(text)/4)
	return ""
}

// take returns the next value of a reply, which is number i of its collection.
func (m *vm) take(items *reply.Cursor, i int) lua.Value {
	if m.Spend(argumentFuel); i%itemsAtOnce == itemsAtOnce-1 {
		m.mayPause()
	}
	v, _ := m.build(items)
	return v
}

// build returns the next value of a reply, as the script's version of RESP has it.
func (m *vm) build(items *reply.Cursor) (_ lua.Value, isError bool) {
	kind, n, text := items.NextParts()
	if !m.eval.RESP3 {
		kind, n, text = reply.InRESP2(kind, n, text)
	}
	return m.valueOf(kind, n, text, items), kind == reply.Error
}

// valueOf returns the value that begins with an item. Its parts follow.
func (m *vm) valueOf(kind reply.Kind, n int64, text []byte, rest *reply.Cursor) lua.Value {
	switch kind {
	case reply.Bulk:
		return m.NewBytes(text)
	case reply.Int:
		return lua.Number(float64(n))
	case reply.Bool:
		return lua.Bool(n != 0)
	case reply.Status:
		return wrap(m.Machine, statusField, m.NewBytes(text))
	case reply.Error:
		return wrap(m.Machine, errorField, m.NewBytes(text))
	case reply.BigNumber:
		return wrap(m.Machine, bigNumberField, m.NewBytes(text))
	case reply.Double:
		number, _ := numeral.Parse(string(text))
		return wrap(m.Machine, doubleField, lua.Number(number))
	case reply.Verbatim:
		parts := wrap(m.Machine, formatField, m.NewBytes(text[:formatBytes]))
		m.RawSet(parts.Table(), lua.String(stringField), m.NewBytes(text[min(len("txt:"), len(text)):]))
		return wrap(m.Machine, verbatimField, parts)
	case reply.Array, reply.Set, reply.Map:
		return m.buildCollection(kind, int(n), rest)
	}
	if m.eval.RESP3 {
		return lua.Nil
	}
	return lua.False
}

func (m *vm) buildCollection(kind reply.Kind, length int, items *reply.Cursor) lua.Value {
	if kind == reply.Array {
		t := m.NewTable(length, 0)
		for i := range length {
			m.SetAt(t, i+1, m.take(items, i))
		}
		return t.Value()
	}
	t := m.NewTable(0, length)
	if kind == reply.Set {
		for i := range length {
			m.RawSet(t, m.take(items, i), lua.True)
		}
		return wrap(m.Machine, setField, t.Value())
	}
	for i := range length {
		m.RawSet(t, m.take(items, i), m.take(items, i))
	}
	return wrap(m.Machine, mapField, t.Value())
}
