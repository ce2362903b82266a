package script

import (
	"errors"

	lua "github.com/mmcdole/lunar"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/script/sandbox"
)

// These natives run a script's commands, and bring their replies in.

const commandBytesMax = 8 << 20

// A call between Lua and Go costs far more than a value does, so one call carries many of an array's. These bound its work.
const valuesAtOnce, bytesAtOnce = 256, 16 << 10

var errCommandSize = errors.New("ERR the script sent a command that is too large, as the limit is 8 MiB, and changed nothing")

// marks are how redis.lua names the kinds of items that a script sees as tables. They are RESP's.
var marks = [...]string{
	reply.Array: "*", reply.Set: "~", reply.Map: "%", reply.Status: "+", reply.Error: "-",
	reply.Double: ",", reply.BigNumber: "(", reply.Verbatim: "=",
}

func newString(f lua.Frame, s []byte) lua.Value {
	sandbox.CheckLength(f, len(s))
	return lua.String(string(s))
}

// call runs a command, and returns its reply if that is a string or an integer. Otherwise it returns nothing, and leaves the reply to take.
func (m *vm) call(f lua.Frame) lua.Outcome {
	m.runCommand(f)
	switch it := m.peek(); it.Kind {
	case reply.Bulk:
		return f.ReturnValue(newString(f, it.Bytes))
	case reply.Int:
		return f.ReturnNumber(float64(it.Int))
	}
	return f.Return()
}

// fails runs a command whose reply the script does not use, and returns whether that is an error.
func (m *vm) fails(f lua.Frame) lua.Outcome {
	m.runCommand(f)
	return f.ReturnBool(m.peek().Kind == reply.Error)
}

func (m *vm) runCommand(f lua.Frame) {
	if why := m.readArguments(f); why != "" {
		var refusal reply.Values
		refusal.Add(reply.Item{Kind: reply.Error, Bytes: []byte(why)})
		m.unread = refusal.Cursor()
		return
	}
	m.inCommand = true
	items, err := m.eval.Call(m.args)
	m.inCommand, m.unread = false, items
	if err != nil {
		sandbox.Stop(f, err)
	}
	m.mayPause()
}

func (m *vm) mayPause() {
	if m.eval.InSlices() && m.eval.Worked(m.sandbox.Lap()) {
		m.sandbox.Lap()
	}
}

// next moves a cursor past an item, and returns that as the script's version of RESP has it.
func (m *vm) next(items *reply.Cursor) reply.Item {
	if m.eval.RESP3 {
		return items.Next()
	}
	return items.Next().InRESP2()
}

func (m *vm) peek() reply.Item {
	items := m.unread
	return m.next(&items)
}

// readArguments fills m.args, or says why it cannot.
func (m *vm) readArguments(f lua.Frame) (why string) {
	if f.ArgumentCount() == 0 {
		return "ERR Please specify at least one argument for this call"
	}
	m.args, m.text = m.args[:0], m.text[:0]
	for i := range f.ArgumentCount() {
		start := len(m.text)
		switch f.Kind(i) {
		case lua.StringKind:
			s, _ := f.String(i)
			m.text = append(m.text, s...)
		case lua.NumberKind:
			n, _ := f.Number(i)
			m.text = reply.AppendFloat(m.text, n) // Lua's own spelling would keep only 14 digits.
		default:
			return "ERR Command arguments must be strings or integers"
		}
		end := len(m.text)
		if end > commandBytesMax {
			sandbox.Stop(f, errCommandSize)
		}
		m.args = append(m.args, m.text[start:end:end])
	}
	return ""
}

// take returns the next item of a command's reply. If redis.lua has to build a table for it, the second
// result is its mark, and the first is its text, its number or its length. For an array, a third says whether gathered has the items.
func (m *vm) take(f lua.Frame) lua.Outcome {
	m.mayPause()
	it := m.next(&m.unread)
	var value lua.Value
	switch it.Kind {
	case reply.Bulk:
		return f.ReturnValue(newString(f, it.Bytes))
	case reply.Int:
		return f.ReturnNumber(float64(it.Int))
	case reply.Bool:
		return f.ReturnBool(it.Int != 0)
	case reply.Null, reply.NullArray:
		if m.eval.RESP3 {
			return f.ReturnNil()
		}
		return f.ReturnBool(false)
	case reply.Double:
		x, _ := sandbox.ParseNumber(string(it.Bytes))
		value = lua.Number(x)
	case reply.Array:
		return f.ReturnValues(lua.Number(float64(it.Int)), lua.String(marks[it.Kind]), lua.Bool(m.gather(it.Int)))
	case reply.Set, reply.Map:
		value = lua.Number(float64(it.Int))
	default:
		value = newString(f, it.Bytes)
	}
	return f.ReturnValues(value, lua.String(marks[it.Kind]))
}

// gather reads a whole array into m.values, if it is short and has only strings, integers and RESP2's nulls.
func (m *vm) gather(length int64) bool {
	if length > valuesAtOnce {
		return false
	}
	items, bytes := m.unread, 0
	m.dropValues()
	for range length {
		it := m.next(&items)
		switch bytes += len(it.Bytes); {
		case it.Kind == reply.Bulk && bytes <= bytesAtOnce:
			m.values = append(m.values, lua.String(string(it.Bytes)))
		case it.Kind == reply.Int:
			m.values = append(m.values, lua.Number(float64(it.Int)))
		case it.Kind == reply.Null && !m.eval.RESP3:
			m.values = append(m.values, lua.Bool(false))
		default:
			m.dropValues()
			return false
		}
	}
	m.unread = items
	return true
}

func (m *vm) gathered(f lua.Frame) lua.Outcome {
	defer m.dropValues()
	return f.ReturnValues(m.values...)
}

func (m *vm) dropValues() {
	clear(m.values)
	m.values = m.values[:0]
}

func (m *vm) setVersion(f lua.Frame) lua.Outcome {
	version, _ := f.Number(0)
	m.eval.RESP3 = version == 3
	return f.Return()
}

// permits returns nil for a command that does not exist.
func (m *vm) permits(f lua.Frame) lua.Outcome {
	if m.readArguments(f) != "" {
		return f.ReturnNil()
	}
	row := command.Lookup(m.args[0])
	if row == nil {
		return f.ReturnNil()
	}
	return f.ReturnBool(m.eval.Permits(row, m.args))
}
