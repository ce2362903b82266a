package script

import (
	"errors"
	"slices"
	"strings"

	lua "github.com/mmcdole/lunar"

	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/script/sandbox"
	"github.com/harrowgate/tappet/internal/wire"
)

// These natives take a script's result out, as redis.lua walks it.

const lineBytesMax = 8 << 10 // Clients read a status or an error into a buffer of fixed size.

var (
	errDepth    = errors.New("ERR reached lua stack limit")
	errLineSize = errors.New("ERR the script's status or error reply is too large, as the limit is 8 KiB, and it changed nothing")
)

// put writes any value but a table, for which it returns true.
func (m *vm) put(f lua.Frame) lua.Outcome {
	if f.Kind(0) == lua.TableKind {
		return f.ReturnBool(true)
	}
	return m.emit(f, m.itemAt(f, 0))
}

// putArray takes an array's length and its first values. It writes those that are not tables, as far as one call may, and returns how many it has.
func (m *vm) putArray(f lua.Frame) lua.Outcome {
	length, _ := f.Number(0)
	m.add(f, reply.Item{Kind: reply.Array, Int: int64(length)})
	done := 0
	for given, bytes := f.ArgumentCount()-1, 0; done < given && bytes < bytesAtOnce && f.Kind(1+done) != lua.TableKind; done++ {
		it := m.itemAt(f, 1+done)
		m.add(f, it)
		bytes += len(it.Bytes)
	}
	return f.ReturnNumber(float64(done))
}

// itemAt converts an argument that is not a table.
func (m *vm) itemAt(f lua.Frame, i int) reply.Item {
	switch f.Kind(i) {
	case lua.StringKind:
		s, _ := f.String(i)
		return m.textItem(reply.Bulk, s)
	case lua.NumberKind:
		n, _ := f.Number(i)
		return reply.Item{Kind: reply.Int, Int: sandbox.Truncate(n)}
	case lua.BoolKind:
		truth, _ := f.Bool(i)
		if m.eval.RESP3 {
			return reply.Item{Kind: reply.Bool, Int: int64(wire.Bit(truth))}
		} else if truth {
			return reply.Item{Kind: reply.Int, Int: 1}
		}
	}
	return reply.Item{Kind: reply.Null}
}

// putSpecial takes a mark, and then the item's text, its number or its length.
func (m *vm) putSpecial(f lua.Frame) lua.Outcome {
	mark, _ := f.String(0)
	text, _ := f.String(1)
	n, _ := f.Number(1)
	kind := reply.Kind(slices.Index(marks[:], mark))
	switch kind {
	case reply.Set, reply.Map:
		return m.emit(f, reply.Item{Kind: kind, Int: int64(n)})
	case reply.Double:
		return m.emit(f, reply.Item{Kind: kind, Bytes: reply.AppendFloat(m.text[:0], n)})
	case reply.Verbatim:
		format, _ := f.String(2)
		return m.emit(f, m.textItem(kind, (format + "   ")[:3]+":"+text))
	}
	line, _, _ := strings.Cut(text, "\x00") // In Redis these are C strings.
	if len(line) > lineBytesMax {
		sandbox.Stop(f, errLineSize)
	}
	return m.emit(f, m.textItem(kind, oneLine.Replace(line)))
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

func (m *vm) textItem(kind reply.Kind, text string) reply.Item {
	m.text = append(m.text[:0], text...)
	return reply.Item{Kind: kind, Bytes: m.text}
}

func (m *vm) emit(f lua.Frame, it reply.Item) lua.Outcome {
	m.add(f, it)
	return f.Return()
}

func (m *vm) add(f lua.Frame, it reply.Item) {
	if err := m.eval.Return(it); err != nil {
		sandbox.Stop(f, err)
	}
}

// raise takes the text of an error that the script did not catch, and words that say where it was. Only the first call counts.
func (m *vm) raise(f lua.Frame) lua.Outcome {
	if m.failure == nil {
		text, _ := f.String(0)
		place, _ := f.String(1)
		m.failure = errors.New(oneLine.Replace(shorten(text)) + " script: " + m.script.sha + place + ".")
	}
	return f.Return()
}

func tooDeep(f lua.Frame) lua.Outcome {
	sandbox.Stop(f, errDepth)
	return f.Return()
}
