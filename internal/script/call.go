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
	first := m.next(&items)
	return m.build(first, &items), first.Kind == reply.Error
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

// next moves a cursor past an item, and returns that as the script's version of RESP has it.
func (m *vm) next(items *reply.Cursor) reply.Item {
	if m.eval.RESP3 {
		return items.Next()
	}
	return items.Next().InRESP2()
}

// take returns the next value of a reply, which is number i of its collection.
func (m *vm) take(items *reply.Cursor, i int) lua.Value {
	if m.Spend(argumentFuel); i%itemsAtOnce == itemsAtOnce-1 {
		m.mayPause()
	}
	return m.build(m.next(items), items)
}

// build returns the value that begins with an item. Its parts follow.
func (m *vm) build(it reply.Item, rest *reply.Cursor) lua.Value {
	switch it.Kind {
	case reply.Bulk:
		return m.NewBytes(it.Bytes)
	case reply.Int:
		return lua.Number(float64(it.Int))
	case reply.Bool:
		return lua.Bool(it.Int != 0)
	case reply.Status:
		return wrap(m.Machine, statusField, m.NewBytes(it.Bytes))
	case reply.Error:
		return wrap(m.Machine, errorField, m.NewBytes(it.Bytes))
	case reply.BigNumber:
		return wrap(m.Machine, bigNumberField, m.NewBytes(it.Bytes))
	case reply.Double:
		n, _ := numeral.Parse(string(it.Bytes))
		return wrap(m.Machine, doubleField, lua.Number(n))
	case reply.Verbatim:
		parts := wrap(m.Machine, formatField, m.NewBytes(it.Bytes[:formatBytes]))
		m.RawSet(parts.Table(), lua.String(stringField), m.NewBytes(it.InRESP2().Bytes))
		return wrap(m.Machine, verbatimField, parts)
	case reply.Array, reply.Set, reply.Map:
		return m.buildCollection(it.Kind, int(it.Int), rest)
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
