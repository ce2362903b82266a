package script

import (
	"errors"
	"strings"

	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/script/lua"
	"github.com/harrowgate/tappet/internal/script/numeral"
	"github.com/harrowgate/tappet/internal/wire"
)

// These take a script's result out. They ignore metatables, so none of the script's code runs once it has returned.

// A table with one of these fields stands for one of RESP's types.
const (
	statusField, errorField, doubleField, bigNumberField = "ok", "err", "double", "big_number"
	mapField, setField, verbatimField                    = "map", "set", "verbatim_string"

	// These are the fields of a verbatim string.
	formatField, stringField = "format", "string"
	formatBytes              = 3
)

const (
	lineBytesMax = 8 << 10 // Clients read a status or an error into a buffer of fixed size.
	depthMax     = 12      // With the levels that a transaction adds, this is as deep as our own client reads.
)

var (
	errDepth    = errors.New("ERR reached lua stack limit")
	errLineSize = errors.New("ERR the script's status or error reply is too large, as the limit is 8 KiB, and it changed nothing")
)

func (m *vm) put(v lua.Value, depth int) {
	switch kind := v.Type(); {
	case kind == lua.TypeString:
		m.addText(reply.Bulk, v.Text())
	case kind == lua.TypeNumber:
		m.add(reply.Item{Kind: reply.Int, Int: numeral.Truncate(v.Number())})
	case kind == lua.TypeTable:
		m.putTable(v.Table(), depth)
	case kind == lua.TypeBoolean && m.eval.RESP3:
		m.add(reply.Item{Kind: reply.Bool, Int: int64(wire.Bit(v.IsTrue()))})
	case v == lua.True:
		m.add(reply.Item{Kind: reply.Int, Int: 1})
	default:
		m.add(reply.Item{Kind: reply.Null})
	}
}

func (m *vm) putTable(t *lua.Table, depth int) {
	if depth > depthMax {
		m.Stop(errDepth)
	}
	list, whole := t.List()
	if !whole && m.putSpecial(t, depth) {
		return
	}
	length := len(list)
	for !t.At(length + 1).IsNil() {
		length++
		m.Spend(argumentFuel)
	}
	m.add(reply.Item{Kind: reply.Array, Int: int64(length)})
	for i := range length {
		m.put(t.At(i+1), depth+1)
	}
}

// putSpecial writes a table that stands for some other type than an array, and reports whether this is one.
func (m *vm) putSpecial(t *lua.Table, depth int) bool {
	if v := t.Field(errorField); v.IsString() {
		m.addLine(reply.Error, v.Text())
	} else if v := t.Field(statusField); v.IsString() {
		m.addLine(reply.Status, v.Text())
	} else if v := t.Field(doubleField); v.IsNumber() {
		m.add(reply.Item{Kind: reply.Double, Bytes: reply.AppendFloat(m.text[:0], v.Number())})
	} else if v := t.Field(bigNumberField); v.IsString() {
		m.addLine(reply.BigNumber, v.Text())
	} else if parts := t.Field(verbatimField).Table(); parts.Field(formatField).IsString() && parts.Field(stringField).IsString() {
		format := (parts.Field(formatField).Text() + "   ")[:formatBytes]
		m.addText(reply.Verbatim, format+":"+parts.Field(stringField).Text())
	} else if pairs := t.Field(mapField).Table(); pairs != nil {
		m.putKeys(reply.Map, pairs, depth+1)
	} else if members := t.Field(setField).Table(); members != nil {
		m.putKeys(reply.Set, members, depth+1)
	} else {
		return false
	}
	return true
}

// putKeys writes a set or a map.
func (m *vm) putKeys(kind reply.Kind, t *lua.Table, depth int) {
	head := reply.Item{Kind: kind}
	for range m.Items(t) {
		head.Int++
	}
	m.add(head)
	for key, v := range m.Items(t) {
		if m.put(key, depth); kind == reply.Map {
			m.put(v, depth)
		}
	}
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

func (m *vm) addLine(kind reply.Kind, text string) {
	line, _, _ := strings.Cut(text, "\x00") // In Redis these are C strings.
	if len(line) > lineBytesMax {
		m.Stop(errLineSize)
	}
	m.Spend(lua.SlowFuel + len(line))
	m.addText(kind, oneLine.Replace(line))
}

func (m *vm) addText(kind reply.Kind, text string) {
	m.text = append(m.text[:0], text...)
	m.add(reply.Item{Kind: kind, Bytes: m.text})
}

func (m *vm) add(it reply.Item) {
	m.Spend(argumentFuel + len(it.Bytes)/4)
	if err := m.eval.Return(it); err != nil {
		m.Stop(err)
	}
}
