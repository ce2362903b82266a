package lua

import "math"

// Metatable returns nil if the value has none.
func (s *State) Metatable(v Value) *Table {
	if t := v.Table(); t != nil {
		return t.meta
	} else if v.Kind() == StringKind {
		return s.stringMeta
	}
	return nil
}

func (s *State) SetMetatable(t, meta *Table) {
	s.CheckWritable(t)
	t.meta = meta
}

func (s *State) Metamethod(v Value, event string) Value { return s.Metatable(v).Field(event) }

func (s *State) eitherMetamethod(x, y Value, event string) Value {
	if handler := s.Metamethod(x, event); !handler.IsNil() {
		return handler
	}
	return s.Metamethod(y, event)
}

// unnamed is for a value that is not an operand of the present instruction.
const unnamed = -1

// failOperand raises the error for a value of the wrong type. It names the variable, if the value is the instruction's first or second operand.
func (s *State) failOperand(action string, v Value, operand int) {
	if t := s.thread; operand != unnamed && t.line(1) > 0 {
		if name := t.top().function.names[t.top().site().operands[operand]]; name != "" {
			s.Fail("attempt to %s %s (a %s value)", action, name, v.Kind())
		}
	}
	s.Fail("attempt to %s a %s value", action, v.Kind())
}

// delegationsMax bounds a chain of tables that are each other's __index or __newindex.
const delegationsMax = 100

// Index returns object[key].
func (s *State) Index(object, key Value) Value {
	holder, handler := s.follow(object, key, "__index")
	if handler.IsNil() {
		return holder.Table().Get(key)
	}
	return s.reenter(handler, holder, key).At(0)
}

func (s *State) setIndex(object, key, v Value) {
	if holder, handler := s.follow(object, key, "__newindex"); handler.IsNil() {
		s.Set(holder.Table(), key, v)
	} else {
		s.reenter(handler, holder, key, v)
	}
}

// follow returns the table in which a key is to be read or written, or else a value and the function that does that for it.
func (s *State) follow(object, key Value, event string) (holder, handler Value) {
	operand := 0
	for range delegationsMax {
		t := object.Table()
		switch handler = s.Metamethod(object, event); {
		case t != nil && (handler.IsNil() || !t.Get(key).IsNil()):
			return object, Value{}
		case handler.IsNil():
			s.failOperand("index", object, operand)
		case handler.Kind() == FunctionKind:
			return object, handler
		}
		s.Step()
		object, operand = handler, unnamed
	}
	s.Fail("loop in %s", event)
	return
}

// calculate leaves powers out, so that it is small enough to be inlined.
func calculate(op opcode, x, y float64) float64 {
	switch op {
	case opAdd:
		return x + y
	case opSubtract:
		return x - y
	case opMultiply:
		return x * y
	case opDivide:
		return x / y
	case opModulo:
		return x - float64(math.Floor(x/y)*y) // The conversion keeps the compiler from fusing the two steps.
	}
	return -x
}

var arithmeticEvents = [...]string{
	opAdd: "__add", opSubtract: "__sub", opMultiply: "__mul", opDivide: "__div", opModulo: "__mod", opPower: "__pow", opNegate: "__unm",
}

func (s *State) arithmetic(op opcode, x, y Value) Value {
	m, firstIsNumber := x.ToNumber()
	n, secondIsNumber := y.ToNumber()
	if firstIsNumber && secondIsNumber {
		if op == opPower {
			return Number(math.Pow(m, n))
		}
		return Number(calculate(op, m, n))
	}
	handler := s.eitherMetamethod(x, y, arithmeticEvents[op])
	if handler.IsNil() && firstIsNumber {
		s.failOperand("perform arithmetic on", y, 1)
	} else if handler.IsNil() {
		s.failOperand("perform arithmetic on", x, 0)
	}
	return s.reenter(handler, x, y).At(0)
}

func (s *State) length(v Value) Value {
	if t := v.Table(); t != nil {
		return Int(t.Len())
	} else if v.Kind() != StringKind {
		s.failOperand("get length of", v, 0)
	}
	return Int(len(v.Text()))
}

// concat works from the right, and joins each run of strings and numbers at once.
func (s *State) concat(values []Value) Value {
	left, joined := values[:len(values)-1], values[len(values)-1]
	for len(left) > 0 {
		first := len(left)
		for joined.IsText() && first > 0 && left[first-1].IsText() {
			first--
		}
		if first < len(left) {
			left, joined = left[:first], s.join(left[first:], joined)
			continue
		}
		x := left[first-1]
		handler := s.eitherMetamethod(x, joined, "__concat")
		if handler.IsNil() && x.IsText() {
			s.failOperand("concatenate", joined, max(unnamed, len(left)+2-len(values)))
		} else if handler.IsNil() { // A site has the names of only the last two.
			s.failOperand("concatenate", x, max(unnamed, len(left)+1-len(values)))
		}
		left, joined = left[:first-1], s.reenter(handler, x, joined).At(0)
	}
	return joined
}

func (s *State) join(values []Value, last Value) Value {
	text := make([]byte, 0, 256)
	for _, v := range values {
		text = v.AppendTo(text)
		s.CheckLength(len(text))
	}
	return s.NewBytes(last.AppendTo(text))
}

// ordered is for opLess and opLessOrEqual.
func ordered[T float64 | string](op opcode, x, y T) bool {
	if op == opLess {
		return x < y
	}
	return x <= y
}

// Less returns x < y.
func (s *State) Less(x, y Value) bool { return s.compare(opLess, x, y) }

func (s *State) compare(op opcode, x, y Value) bool {
	switch kind := x.Kind(); {
	case op == opEqual:
		if x.Equals(y) || kind != y.Kind() {
			return x.Equals(y)
		}
		equal, _ := s.askBoth(x, y, "__eq")
		return equal
	case kind != y.Kind():
		s.Fail("attempt to compare %s with %s", kind, y.Kind())
	case kind == NumberKind:
		return ordered(op, x.Float(), y.Float())
	case kind == StringKind:
		return ordered(op, x.Text(), y.Text())
	case op == opLess:
		if less, answered := s.askBoth(x, y, "__lt"); answered {
			return less
		}
	default:
		if atMost, answered := s.askBoth(x, y, "__le"); answered {
			return atMost
		} else if greater, answered := s.askBoth(y, x, "__lt"); answered {
			return !greater
		}
	}
	s.Fail("attempt to compare two %s values", x.Kind())
	return false
}

// askBoth calls a metamethod only if the two values have the same.
func (s *State) askBoth(x, y Value, event string) (answer, answered bool) {
	handler := s.Metamethod(x, event)
	if handler.IsNil() || !handler.Equals(s.Metamethod(y, event)) {
		return false, false
	}
	return s.reenter(handler, x, y).At(0).IsTrue(), true
}
