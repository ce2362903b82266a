package script

import (
	"errors"
	"fmt"
	"strings"

	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/script/lua"
	"github.com/harrowgate/tappet/internal/wire"
)

const (
	lineBytesMax = 8 << 10 // Clients read a status or an error into a buffer of fixed size.
	depthMax     = 12      // With the levels that a transaction adds, this is as deep as our own client reads.
)

var (
	errDepth    = errors.New("ERR reached lua stack limit")
	errLineSize = errors.New("ERR the script's status or error reply is too large, as the limit is 8 KiB, and it changed nothing")
)

// put writes a script's result. It asks no metatable, so none of the script's code runs once that has returned.
func (m *vm) put(v lua.Value, depth int) {
	switch kind := v.Kind(); {
	case kind == lua.StringKind:
		m.putText(reply.Bulk, v.Text())
	case kind == lua.NumberKind:
		m.emit(reply.Item{Kind: reply.Int, Int: lua.Truncate(v.Float())})
	case kind == lua.BoolKind && m.eval.RESP3:
		m.emit(reply.Item{Kind: reply.Bool, Int: int64(wire.Bit(v.IsTrue()))})
	case kind == lua.BoolKind && v.IsTrue():
		m.emit(reply.Item{Kind: reply.Int, Int: 1})
	case kind != lua.TableKind:
		m.emit(reply.Item{Kind: reply.Null})
	case depth > depthMax:
		m.Stop(errDepth)
	case !m.putSpecial(v.Table(), depth):
		length := 0
		for !v.Table().Get(lua.Int(length + 1)).IsNil() {
			length++
		}
		m.emit(reply.Item{Kind: reply.Array, Int: int64(length)})
		for i := range length {
			m.put(v.Table().Get(lua.Int(i+1)), depth+1)
		}
	}
}

// specials are the items that a table may stand for, in the order in which Redis looks, each with the type that its field must have.
var specials = []struct {
	item  reply.Kind
	field lua.Kind
}{
	{reply.Error, lua.StringKind}, {reply.Status, lua.StringKind}, {reply.Double, lua.NumberKind}, {reply.BigNumber, lua.StringKind},
	{reply.Verbatim, lua.TableKind}, {reply.Map, lua.TableKind}, {reply.Set, lua.TableKind},
}

// putSpecial reports false for a table that is a plain array.
func (m *vm) putSpecial(t *lua.Table, depth int) bool {
	for _, special := range specials {
		v := t.Field(fieldNames[special.item])
		if v.Kind() != special.field {
			continue
		}
		switch special.item {
		case reply.Double:
			m.emit(reply.Item{Kind: reply.Double, Bytes: reply.AppendFloat(m.text[:0], v.Float())})
		case reply.Verbatim:
			format, text := v.Table().Field("format"), v.Table().Field("string")
			if format.Kind() != lua.StringKind || text.Kind() != lua.StringKind {
				continue
			}
			m.putText(reply.Verbatim, (format.Text() + "   ")[:3]+":"+text.Text())
		case reply.Map, reply.Set:
			m.putPairs(special.item, v.Table(), depth)
		default:
			m.putLine(special.item, v.Text())
		}
		return true
	}
	return false
}

func (m *vm) putPairs(kind reply.Kind, t *lua.Table, depth int) {
	head := reply.Item{Kind: kind}
	for range m.Pairs(t) {
		head.Int++
	}
	m.emit(head)
	for key, v := range m.Pairs(t) {
		if m.put(key, depth+1); kind == reply.Map {
			m.put(v, depth+1)
		}
	}
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

func (m *vm) putLine(kind reply.Kind, text string) {
	line, _, _ := strings.Cut(text, "\x00") // In Redis these are C strings.
	if len(line) > lineBytesMax {
		m.Stop(errLineSize)
	}
	m.putText(kind, oneLine.Replace(line))
}

func (m *vm) putText(kind reply.Kind, text string) {
	m.text = append(m.text[:0], text...)
	m.emit(reply.Item{Kind: kind, Bytes: m.text})
}

func (m *vm) emit(it reply.Item) {
	m.Spend(itemFuel + len(it.Bytes))
	if err := m.eval.Return(it); err != nil {
		m.Stop(err)
	}
}

// describe words an error that the script did not catch.
func (m *vm) describe(e *lua.Error) error {
	text, place := "ERR unknown error", ""
	if e.Value.Kind() != lua.TableKind {
		text = "ERR " + m.Describe(e.Value).Text()
	} else if own := e.Value.Table().Field("err"); own.Kind() == lua.StringKind {
		text = own.Text()
	}
	if e.Line > 0 {
		place = fmt.Sprint(", on @", lua.ProgramName, ":", e.Line)
	}
	return errors.New(oneLine.Replace(shorten(text)) + " script: " + m.script.sha + place + ".")
}
