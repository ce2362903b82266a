package lua

import (
	"math"

	"github.com/harrowgate/tappet/internal/script/libm"
)

// chainMax is how many metatables a search for a key may pass through.
const chainMax = 100

// Metatable returns that of any value, or nil.
func (m *Machine) Metatable(v Value) *Table {
	if v.is(tagTable) {
		return v.table().meta
	} else if v.IsString() {
		return m.env.stringMeta
	}
	return nil
}

// Index returns object[key].
func (m *Machine) Index(object, key Value) Value {
	for passed := range chainMax {
		t := object.Table()
		if t != nil {
			if v := m.RawGet(t, key); !v.IsNil() || t.meta == nil {
				return v
			}
		}
		switch handler := m.Metatable(object).Field("__index"); {
		case handler.Type() == TypeFunction:
			return m.apply(handler, object, key)
		case !handler.IsNil():
			object = handler
			m.Spend(stepFuel)
		case t == nil:
			m.failIndex(object, passed)
		default:
			return Nil
		}
	}
	m.fault("loop in gettable")
	return Nil
}

// field is Index for a name of the program. An entry that it finds takes the name's own bytes, so that sprint finds it next time.
func (m *Machine) field(object, name Value) Value {
	if t := object.Table(); t != nil && !t.readOnly {
		if i := t.find(name); i >= 0 && !t.entries[i].value.IsNil() {
			t.entries[i].key = name
			return t.entries[i].value
		} else if t.meta == nil {
			return Nil
		}
	}
	return m.Index(object, name)
}

// setIndex does object[key] = v.
func (m *Machine) setIndex(object, key, v Value) {
	for passed := range chainMax {
		t, handler := object.Table(), m.Metatable(object).Field("__newindex")
		switch {
		case t != nil && (handler.IsNil() || !m.RawGet(t, key).IsNil()):
			m.RawSet(t, key, v)
			return
		case handler.IsNil():
			m.failIndex(object, passed)
		case t != nil:
			m.checkKey(key)
		}
		if handler.Type() == TypeFunction {
			m.apply(handler, object, key, v)
			return
		}
		object = handler
		m.Spend(stepFuel)
	}
	m.fault("loop in settable")
}

// failIndex names the object only if it is the instruction's own operand, and was not found through metatables.
func (m *Machine) failIndex(object Value, passed int) {
	if passed > 0 {
		m.failOperand("index", object, unnamed)
	}
	m.failOperand("index", object, 0)
}

// eitherHandler returns the metamethod of the first operand that has one.
func (m *Machine) eitherHandler(event string, x, y Value) Value {
	if handler := m.Metatable(x).Field(event); !handler.IsNil() {
		return handler
	}
	return m.Metatable(y).Field(event)
}

var arithmeticEvents = [...]string{
	opAdd: "__add", opSubtract: "__sub", opMultiply: "__mul", opDivide: "__div", opModulo: "__mod", opPower: "__pow", opNegate: "__unm",
}

func (m *Machine) arithmetic(op opcode, x, y Value) Value {
	a, leftIsNumber := m.ToNumber(x)
	if b, rightIsNumber := m.ToNumber(y); leftIsNumber && rightIsNumber {
		return Number(m.compute(op, a, b))
	}
	handler := m.eitherHandler(arithmeticEvents[op], x, y)
	if handler.IsNil() && leftIsNumber {
		m.failOperand("perform arithmetic on", y, 1)
	} else if handler.IsNil() {
		m.failOperand("perform arithmetic on", x, 0)
	}
	return m.apply(handler, x, y)
}

func (m *Machine) compute(op opcode, a, b float64) float64 {
	switch op {
	case opAdd:
		return a + b
	case opSubtract:
		return a - b
	case opMultiply:
		return a * b
	case opDivide:
		return a / b
	case opModulo:
		return a - float64(math.Floor(a/b)*b) // The conversion keeps Go from fusing the two, which would round differently.
	case opPower:
		m.Spend(8 * stepFuel)
		return libm.Pow(a, b)
	}
	return -a
}

func (m *Machine) length(v Value) Value {
	if !v.is(tagTable) {
		m.failOperand("get length of", v, 0)
	}
	m.Spend(8 * stepFuel)
	return Int(v.table().Len())
}

// commonHandler returns a comparison's metamethod if both operands have the same one.
func (m *Machine) commonHandler(event string, x, y Value) Value {
	if handler := m.Metatable(x).Field(event); m.RawEqual(handler, m.Metatable(y).Field(event)) {
		return handler
	}
	return Nil
}

// RawEqual is ==, ignoring metatables.
func (m *Machine) RawEqual(x, y Value) bool {
	m.SpendOnBytes(x.textBytes())
	return x.equals(y)
}

func (m *Machine) equal(x, y Value) bool {
	if same := m.RawEqual(x, y); same || !x.is(tagTable) || !y.is(tagTable) {
		return same
	}
	handler := m.commonHandler("__eq", x, y)
	return !handler.IsNil() && m.apply(handler, x, y).IsTrue()
}

// Less is x < y.
func (m *Machine) Less(x, y Value) bool {
	switch {
	case x.IsNumber() && y.IsNumber():
		return x.Number() < y.Number()
	case x.IsString() && y.IsString():
		m.SpendOnBytes(x.length())
		return x.Text() < y.Text()
	}
	handler := m.commonHandler("__lt", x, y)
	if handler.IsNil() {
		m.failComparison(x, y)
	}
	return m.apply(handler, x, y).IsTrue()
}

// lessOrEqual is never given two numbers.
func (m *Machine) lessOrEqual(x, y Value) bool {
	if x.IsString() && y.IsString() {
		return !m.Less(y, x)
	} else if handler := m.commonHandler("__le", x, y); !handler.IsNil() {
		return m.apply(handler, x, y).IsTrue()
	} else if m.commonHandler("__lt", x, y).IsNil() {
		m.failComparison(x, y)
	}
	return !m.Less(y, x)
}

func (m *Machine) failComparison(x, y Value) {
	if x.Type() == y.Type() {
		m.fault("attempt to compare two %s values", x.Type())
	}
	m.fault("attempt to compare %s with %s", x.Type(), y.Type())
}

// concat joins the values of a range of slots, from the right.
func (m *Machine) concat(first, last int) Value {
	for last > first {
		from := last + 1
		for from > first && m.stack[from-1].IsText() {
			from--
		}
		if from < last {
			m.stack[from], last = m.join(m.stack[from:last+1]), from
			continue
		}
		x, y := m.stack[last-1], m.stack[last]
		handler := m.eitherHandler("__concat", x, y)
		if handler.IsNil() && x.IsText() {
			m.failOperand("concatenate", y, last-first)
		} else if handler.IsNil() {
			m.failOperand("concatenate", x, last-1-first)
		}
		joined := m.apply(handler, x, y)
		last--
		m.stack[last] = joined
	}
	return m.stack[first]
}
