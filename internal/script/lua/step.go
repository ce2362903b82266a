package lua

// stepFuel is what an instruction uses if sprint leaves it, besides the fuel for any long strings.
const stepFuel = 4

// step runs any case of an instruction that sprint has left.
func (m *Machine) step(in *instruction) (yielded bool) {
	f := m.frame()
	a := f.base + int(in.a)
	switch in.op {
	case opCallNative:
		m.setTop(a+1, in.b)
		return m.callNative(in.k.native(), a, count(in.c))
	case opCall:
		m.setTop(a+1, in.b)
		return m.begin(a, count(in.c))
	case opTailCall:
		if m.setTop(a+1, in.b); m.callable(a).IsNative() {
			return m.begin(a, all)
		}
		m.replace(a)
	case opReturn:
		m.setTop(a, in.b)
		m.leave(a)
	case opSetList:
		m.setTop(a+1, in.b)
		m.setList(m.stack[a].table(), int(in.x), m.stack[a+1:m.top])
	default:
		m.top = f.base + f.registers
		m.checkLimits(stepFuel)
		m.operate(f, in, a)
	}
	return false
}

// setTop puts the top after so many values from a place. If their number is open, it is there already.
func (m *Machine) setTop(from int, values uint8) {
	if values != open {
		m.top = from + int(values)
	}
}

// operate runs an instruction with a fixed number of operands. A metamethod may move the stack and the frames, so f and r last only until then.
func (m *Machine) operate(f *frame, in *instruction, a int) {
	r := m.window(f.base)
	var result Value
	switch in.op {
	case opGet:
		result = m.Index(r[in.b], r[in.c])
	case opGetAt:
		result = m.Index(r[in.b], in.k)
	case opGetField:
		result = m.field(r[in.b], in.k)
	case opMethod:
		object := r[in.b]
		result = m.field(object, in.k)
		m.stack[a+1] = object
	case opNewTable:
		result = m.NewTable(int(in.x), powerOfTwo(int(in.b))).Value()
	case opNewCell:
		result = m.newCell(r[in.a])
	case opArgTable:
		t := m.NewList(m.dots(f))
		m.RawSet(t, String("n"), Int(len(m.dots(f))))
		result = t.Value()
	case opAdd, opSubtract, opMultiply, opDivide, opModulo, opPower:
		result = m.arithmetic(in.op, r[in.b], r[in.c])
	case opAddK, opSubtractK, opMultiplyK, opDivideK, opModuloK, opPowerK:
		result = m.arithmetic(in.op-opAddK+opAdd, r[in.b], in.k)
	case opNegate:
		result = m.arithmetic(opNegate, r[in.b], r[in.b])
	case opLength:
		result = m.length(r[in.b])
	case opConcat:
		result = m.concat(f.base+int(in.b), f.base+int(in.c))
	default:
		m.act(f, in, a)
		return
	}
	m.stack[a] = result
}

// act is operate for the instructions that do not simply compute one value.
func (m *Machine) act(f *frame, in *instruction, a int) {
	r := m.window(f.base)
	switch in.op {
	case opSet:
		m.setIndex(r[in.a], r[in.b], r[in.c])
	case opSetField:
		m.setIndex(r[in.a], in.k, r[in.c])
	case opNewClosure:
		m.newClosure(f, in.k.closure().prototype, a)
	case opDots:
		m.top = a
		m.PushAll(m.dots(f)...)
		m.Spend(m.top - a)
		m.deliver(a, a, count(in.c))
	case opBeginCount:
		m.beginCount(r[in.a:][:3])
		f.pc--
	case opBeginEach:
		beginEach(r[in.a:][:3])
		f.pc = int(in.x)
	case opEach:
		if m.nextOfLoop(a, int(in.c)) {
			m.Spend(m.frame().pc - int(in.x))
			m.frame().pc = int(in.x)
		}
	case opRefuel:
	default:
		if m.test(in, r[in.b], r[in.c]) == (in.a != 0) {
			m.frame().pc = int(in.x)
		}
	}
}

func (m *Machine) test(in *instruction, b, c Value) bool {
	switch in.op {
	case opEqual:
		return m.equal(b, c)
	case opEqualK:
		return m.equal(b, in.k)
	case opLess:
		return m.Less(b, c)
	case opLessEqual:
		return m.lessOrEqual(b, c)
	case opLessK:
		return m.Less(b, in.k)
	case opLessEqualK:
		return m.lessOrEqual(b, in.k)
	case opGreaterK:
		return m.Less(in.k, b)
	}
	return m.lessOrEqual(in.k, b)
}

func (m *Machine) setList(t *Table, from int, values []Value) {
	if m.Spend(len(values)); from+len(values) > len(t.array) {
		m.resizeArray(t, from+len(values))
	}
	for i, v := range values {
		t.store(from+i, v)
	}
}

func (m *Machine) newCell(content Value) Value {
	m.allocate(cellBytes)
	c := m.pool.cells.one()
	if c == nil {
		c = new(cell)
	}
	c.content = content
	return c.value()
}

// newClosure puts the closure in its slot first, since a local function may capture itself from there.
func (m *Machine) newClosure(f *frame, p *prototype, slot int) {
	m.allocate(closureBytes + len(p.captures)*valueBytes)
	c := m.pool.closures.one()
	pooled := c != nil
	if !pooled {
		c = new(closure)
	}
	c.prototype, c.captured, m.stack[slot] = p, m.pool.values.take(len(p.captures), pooled), c.value()
	for i, from := range p.captures {
		if from.captured {
			c.captured[i] = f.captured[from.at]
		} else {
			c.captured[i] = m.stack[f.base+int(from.at)]
		}
	}
}
