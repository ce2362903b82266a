package script

import (
	"errors"

	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/script/lua"
	"github.com/harrowgate/tappet/internal/script/syntax"
)

const commandBytesMax = 8 << 20

var errCommandSize = errors.New("ERR the script sent a command that is too large, as the limit is 8 MiB, and changed nothing")

// A script sees each of these kinds of item as a table with one field.
var fieldNames = [...]string{
	reply.Set: "set", reply.Map: "map", reply.Status: "ok", reply.Error: "err",
	reply.Double: "double", reply.BigNumber: "big_number", reply.Verbatim: "verbatim_string",
}

// call runs a command, and reports whether its reply is an error.
func (m *vm) call(args lua.Args) (v lua.Value, failed bool) {
	if why := m.readArguments(args); why != "" {
		return errorTable(m.State, why), true
	}
	m.inCommand = true
	items, err := m.eval.Call(m.args)
	if m.inCommand = false; err != nil {
		m.Stop(err)
	}
	m.CheckTime() // One command can take as long as the whole script may.
	first := items.Next()
	return m.valueOf(first, &items), first.Kind == reply.Error
}

// readArguments fills m.args, or says why it cannot.
func (m *vm) readArguments(args lua.Args) (why string) {
	if len(args) == 0 {
		return "ERR Please specify at least one argument for this call"
	}
	m.args, m.text = m.args[:0], m.text[:0]
	for _, arg := range args {
		start := len(m.text)
		switch arg.Kind() {
		case lua.StringKind:
			m.text = append(m.text, arg.Text()...)
		case lua.NumberKind:
			m.text = reply.AppendFloat(m.text, arg.Float()) // Lua's own spelling would keep only 14 digits.
		default:
			return "ERR Command arguments must be strings or integers"
		}
		end := len(m.text)
		if end > commandBytesMax {
			m.Stop(errCommandSize)
		}
		m.args = append(m.args, m.text[start:end:end])
	}
	return ""
}

// valueOf converts an item, with the parts of it that follow.
func (m *vm) valueOf(it reply.Item, rest *reply.Cursor) (v lua.Value) {
	if m.Spend(itemFuel); !m.eval.RESP3 {
		it = it.InRESP2()
	}
	switch it.Kind {
	case reply.Bulk:
		return m.NewBytes(it.Bytes)
	case reply.Int:
		return lua.Number(float64(it.Int))
	case reply.Bool:
		return lua.Bool(it.Int != 0)
	case reply.Null, reply.NullArray:
		if m.eval.RESP3 {
			return lua.Nil
		}
		return lua.Bool(false)
	case reply.Array:
		t := m.NewTable(int(it.Int), 0)
		for range it.Int {
			m.Append(t, m.valueOf(rest.Next(), rest))
		}
		return t.Value()
	case reply.Set, reply.Map:
		v = m.NewTable(0, int(it.Int)).Value()
		for range it.Int {
			key, value := m.valueOf(rest.Next(), rest), lua.Bool(true)
			if it.Kind == reply.Map {
				value = m.valueOf(rest.Next(), rest)
			}
			m.Set(v.Table(), key, value)
		}
	case reply.Double:
		n, _ := syntax.ParseNumber(string(it.Bytes))
		v = lua.Number(n)
	case reply.Verbatim:
		v = m.NewRecord("format", m.NewBytes(it.Bytes[:3]))
		m.Set(v.Table(), lua.Constant("string"), m.NewBytes(it.InRESP2().Bytes))
	default:
		v = m.NewBytes(it.Bytes)
	}
	return m.NewRecord(fieldNames[it.Kind], v)
}

// itemFuel is the cost of passing one item into or out of a script.
const itemFuel = 64

func (m *vm) listOf(words [][]byte) lua.Value {
	t := m.NewTable(len(words), 0)
	for _, word := range words {
		m.Append(t, m.NewBytes(word))
	}
	return t.Value()
}
