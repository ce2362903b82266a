package lua

// pick returns an operand's value.
func pick(registers, constants []Value, o operand) Value {
	if o < 0 {
		return constants[^o]
	}
	return registers[o]
}

// execute runs the thread until it has only so many frames, or yields. It returns where in the stack the last results end.
// The argument end is the same for the instruction before, if that made all its values.
func (s *State) execute(floor, end int) int {
	t := s.thread
	for len(t.frames) > floor {
		in := s.runSimple(t.top(), t.stack)
		f := t.top()
		at := f.base + int(in.a)
		if in.op == opIterate {
			*(*[3]Value)(t.stack[at:]) = [3]Value(t.stack[at-3:])
		}
		switch in.op {
		case opCall, opTailCall, opIterate:
			if in.b != all {
				end = at + 1 + int(in.b)
			}
			var callee *function
			switch callee, end = s.callee(at, end); {
			case callee.native != nil:
				results := s.callNative(callee, at, end)
				if t.status == suspended {
					return 0
				}
				end = s.deliver(results, at, int(in.c))
			case in.op == opTailCall:
				end = s.deliver(t.stack[at:end], f.at, all)
				t.frames = t.frames[:len(t.frames)-1]
				s.enter(callee, f.at, end, f.want)
			default:
				s.enter(callee, at, end, int(in.c))
			}
		case opReturn:
			if in.b != all {
				end = at + int(in.b)
			}
			end = s.deliver(t.stack[at:end], f.at, f.want)
			t.frames = t.frames[:len(t.frames)-1]
		case opDots:
			end = s.deliver(t.dots(), at, int(in.c))
		case opSetItems:
			table := f.base + int(in.b)
			if in.c != all {
				end = table + 1 + int(in.c)
			}
			s.setItems(t.stack[table].Table(), int(in.a), t.stack[table+1:end]...)
		default:
			s.runGeneral(in)
		}
	}
	return end
}

// runSimple runs a frame's instructions for as long as they can neither fail nor move the stack. It returns the first that might.
func (s *State) runSimple(f *frame, stack []Value) *instruction {
	r, k, instructions, next := stack[f.base:f.end], f.function.constants, f.function.instructions, f.next
	for {
		s.Step()
		in := &instructions[next]
		next++
		jumps := false
		switch in.op {
		case opMove:
			r[in.a] = pick(r, k, in.b)
		case opLoad:
			r[in.a] = r[in.b].cell().Value
		case opStore:
			r[in.a].cell().Value = pick(r, k, in.b)
		case opLoadOwn:
			r[in.a] = f.function.cells[in.b].Value
		case opStoreOwn:
			f.function.cells[in.a].Value = pick(r, k, in.b)
		case opGet, opMethod:
			object := pick(r, k, in.b)
			table := object.Table()
			if object.Kind() == StringKind {
				table = s.stringMethods
			} else if table == nil {
				goto general
			}
			v := table.Get(pick(r, k, in.c))
			if v.IsNil() && table.meta != nil {
				goto general
			}
			if r[in.a] = v; in.op == opMethod {
				r[in.a+1] = object
			}
		case opSet:
			table, i := r[in.a].Table(), place(pick(r, k, in.b))
			if table == nil || table.meta != nil || i >= uint(len(table.list)) { // A library has no list.
				goto general
			}
			table.list[i] = pick(r, k, in.c)
		case opAdd, opSubtract, opMultiply, opDivide, opModulo, opNegate:
			x, y := pick(r, k, in.b), pick(r, k, in.c)
			if !x.isNumber() || !y.isNumber() {
				goto general
			}
			r[in.a] = Number(calculate(in.op, x.Float(), y.Float()))
		case opJump:
			jumps = true
		case opTest:
			jumps = pick(r, k, in.b).IsTrue() == in.when
		case opEqual:
			x := pick(r, k, in.b)
			if x.Table() != nil {
				goto general
			}
			jumps = x.Equals(pick(r, k, in.c)) == in.when
		case opLess, opLessOrEqual:
			x, y := pick(r, k, in.b), pick(r, k, in.c)
			if !x.isNumber() || !y.isNumber() {
				goto general
			}
			jumps = ordered(in.op, x.Float(), y.Float()) == in.when
		case opCount:
			loop := (*[4]Value)(r[in.b:])
			limit, step := loop[1].Float(), loop[2].Float()
			n := loop[0].Float() + step
			loop[0], loop[3], jumps = Number(n), Number(n), step > 0 && n <= limit || !(step > 0) && limit <= n
		case opContinue:
			r[in.b-1], jumps = r[in.b], !r[in.b].IsNil()
		default:
			goto general
		}
		if jumps {
			next = int(in.a)
		}
		continue
	general:
		f.next = next
		return in
	}
}

// runGeneral runs an instruction that may allocate, raise an error or call a metamethod.
func (s *State) runGeneral(in *instruction) {
	t := s.thread
	f := t.top()
	r, k, base := t.stack[f.base:f.end], f.function.constants, f.base // A call leaves f and r out of date, though r can still be read.
	var v Value
	switch in.op {
	case opSet:
		s.setIndex(r[in.a], pick(r, k, in.b), pick(r, k, in.c))
		return
	case opEqual, opLess, opLessOrEqual:
		if s.compare(in.op, pick(r, k, in.b), pick(r, k, in.c)) == in.when {
			t.top().next = int(in.a)
		}
		return
	case opBeginCount:
		s.beginCount(r[in.b:])
		f.next = int(in.a)
		return
	case opGlobal:
		v = s.global(k[^in.b])
	case opNewCell:
		s.allocate(cellBytes)
		v = (&cell{Value: r[in.a]}).value()
	case opGet, opMethod:
		object := pick(r, k, in.b)
		if v = s.Index(object, pick(r, k, in.c)); in.op == opMethod {
			t.stack[base+int(in.a)+1] = object
		}
	case opNewTable:
		v = s.newTable(int(in.b), int(in.c)).Value()
	case opClosure:
		v = s.newClosure(f.function.inner[in.b], f.function, r)
	case opPackDots:
		v = s.newTable(len(t.dots()), 1).Value()
		s.setItems(v.Table(), 0, t.dots()...)
		s.Set(v.Table(), Constant("n"), Int(len(t.dots())))
	case opLength:
		v = s.length(pick(r, k, in.b))
	case opConcat:
		v = s.concat(r[in.b : in.c+1])
	default:
		v = s.arithmetic(in.op, pick(r, k, in.b), pick(r, k, in.c))
	}
	t.stack[base+int(in.a)] = v
}

func (s *State) beginCount(loop []Value) {
	for i, what := range [...]string{"initial value", "limit", "step"} {
		n, ok := loop[i].ToNumber()
		if !ok {
			s.Fail("'for' %s must be a number", what)
		}
		loop[i] = Number(n)
	}
	loop[0] = Number(loop[0].Float() - loop[2].Float())
}

func (s *State) newClosure(c *code, outer *function, registers []Value) Value {
	f := &function{code: c, cells: make([]*cell, len(c.captures))}
	for i, from := range c.captures {
		if from.inRegister {
			f.cells[i] = registers[from.index].cell()
		} else {
			f.cells[i] = outer.cells[from.index]
		}
	}
	s.allocate(f.bytes())
	return f.value()
}
