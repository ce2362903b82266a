package lua

import "math"

// execute runs until only so many frames are left, or until the thread yields.
func (m *Machine) execute(floor int) (yielded bool) {
	for len(m.frames) > floor && !yielded {
		yielded = m.step(m.sprint(floor))
	}
	return yielded
}

var refuelling = instruction{op: opRefuel}

// sprint runs the common cases of instructions, and returns the first instruction that it leaves to step, with the frame's pc just past that.
//
// It is one long function that calls no other, so that Go keeps its variables in the processor's registers.
// Fuel is used wherever code can repeat: a loop pays for its length in each pass, and a function for its own as it begins and as it ends.
func (m *Machine) sprint(floor int) *instruction {
	f := m.frame()
	code, pc, r := f.code, f.pc, m.window(f.base)
	for {
		in := &code[pc]
		pc++
		var holds bool
		switch in.op {
		case opMove:
			r[in.a] = r[in.b]
			continue
		case opConstant:
			r[in.a] = in.k
			continue
		case opInput:
			r[in.a] = m.inputs[in.x]
			continue
		case opCaptured:
			r[in.a] = f.captured[in.b]
			continue
		case opLoadCell:
			r[in.a] = r[in.b].cell().content
			continue
		case opStoreCell:
			r[in.a].cell().content = r[in.b]
			continue

		case opGet:
			if t := r[in.b]; t.is(tagTable) {
				if i, ok := t.table().position(r[in.c]); ok && (t.table().meta == nil || !t.table().array[i].IsNil()) {
					r[in.a] = t.table().array[i]
					continue
				}
			}
		case opGetAt:
			if t := r[in.b]; t.is(tagTable) && int(in.x) < len(t.table().array) {
				if v := t.table().array[in.x]; !v.IsNil() {
					r[in.a] = v
					continue
				}
			}
		case opGetField:
			if t := r[in.b]; t.is(tagTable) && t.table().index != nil {
				if e := t.table().probe(in.k, uint32(in.x)); e != nil && !e.value.IsNil() {
					r[in.a] = e.value
					continue
				}
			} else if t.is(tagTable) {
				if e, sure := t.table().glance(in.k); e != nil && !e.value.IsNil() {
					r[in.a] = e.value
					continue
				} else if sure && t.table().meta == nil {
					r[in.a] = Nil
					continue
				}
			}
		case opMethod:
			if s := r[in.b]; s.IsString() && in.x >= 0 {
				r[in.a], r[in.a+1] = m.env.strings.entries[in.x].value, s
				continue
			}
		case opSet:
			if t := r[in.a]; t.is(tagTable) && t.table().meta == nil {
				if i, ok := t.table().position(r[in.b]); ok {
					t.table().store(i, r[in.c])
					continue
				}
			}
		case opSetField:
			if t := r[in.a].Table(); t != nil && !t.readOnly && t.index == nil {
				if e, sure := t.glance(in.k); e != nil && !e.value.IsNil() {
					e.value = r[in.c]
					continue
				} else if n := len(t.entries); e == nil && sure && t.meta == nil && n < cap(t.entries) && !r[in.c].IsNil() {
					t.entries = t.entries[:n+1]
					t.entries[n] = entry{in.k, r[in.c]}
					continue
				}
			}

		case opAdd:
			if x, y := r[in.b], r[in.c]; x.IsNumber() && y.IsNumber() {
				r[in.a] = Number(x.Number() + y.Number())
				continue
			}
		case opSubtract:
			if x, y := r[in.b], r[in.c]; x.IsNumber() && y.IsNumber() {
				r[in.a] = Number(x.Number() - y.Number())
				continue
			}
		case opMultiply:
			if x, y := r[in.b], r[in.c]; x.IsNumber() && y.IsNumber() {
				r[in.a] = Number(x.Number() * y.Number())
				continue
			}
		case opDivide:
			if x, y := r[in.b], r[in.c]; x.IsNumber() && y.IsNumber() {
				r[in.a] = Number(x.Number() / y.Number())
				continue
			}
		case opModulo:
			if x, y := r[in.b], r[in.c]; x.IsNumber() && y.IsNumber() {
				if rest, ok := quickModulo(x.Number(), y.Number()); ok {
					r[in.a] = Number(rest)
					continue
				}
			}
		case opAddK:
			if x := r[in.b]; x.IsNumber() {
				r[in.a] = Number(x.Number() + in.k.Number())
				continue
			}
		case opSubtractK:
			if x := r[in.b]; x.IsNumber() {
				r[in.a] = Number(x.Number() - in.k.Number())
				continue
			}
		case opMultiplyK:
			if x := r[in.b]; x.IsNumber() {
				r[in.a] = Number(x.Number() * in.k.Number())
				continue
			}
		case opDivideK:
			if x := r[in.b]; x.IsNumber() {
				r[in.a] = Number(x.Number() / in.k.Number())
				continue
			}
		case opModuloK:
			if x := r[in.b]; x.IsNumber() {
				if rest, ok := quickModulo(x.Number(), in.k.Number()); ok {
					r[in.a] = Number(rest)
					continue
				}
			}
		case opNegate:
			if x := r[in.b]; x.IsNumber() {
				r[in.a] = Number(-x.Number())
				continue
			}
		case opNot:
			r[in.a] = Bool(!r[in.b].IsTrue())
			continue
		case opLength:
			if v := r[in.b]; v.IsString() {
				r[in.a] = Int(v.length())
				continue
			} else if v.is(tagTable) && v.table().knowsLength() {
				r[in.a] = Int(int(v.table().filled))
				continue
			}

		case opTest:
			holds = r[in.b].IsTrue()
			goto branch
		case opEqual, opEqualK:
			x, y := r[in.b], in.k
			if in.op == opEqual {
				y = r[in.c]
			}
			if x.IsNumber() {
				holds = y.IsNumber() && x.Number() == y.Number()
				goto branch
			} else if holds = x == y; holds || x.bits != y.bits || x.textBytes() > 0 && y.differsPlainly(x) {
				goto branch
			}
		case opLess:
			if x, y := r[in.b], r[in.c]; x.IsNumber() && y.IsNumber() {
				holds = x.Number() < y.Number()
				goto branch
			}
		case opLessEqual:
			if x, y := r[in.b], r[in.c]; x.IsNumber() && y.IsNumber() {
				holds = x.Number() <= y.Number()
				goto branch
			}
		case opLessK:
			if x := r[in.b]; x.IsNumber() {
				holds = x.Number() < in.k.Number()
				goto branch
			}
		case opLessEqualK:
			if x := r[in.b]; x.IsNumber() {
				holds = x.Number() <= in.k.Number()
				goto branch
			}
		case opGreaterK:
			if x := r[in.b]; x.IsNumber() {
				holds = x.Number() > in.k.Number()
				goto branch
			}
		case opGreaterEqualK:
			if x := r[in.b]; x.IsNumber() {
				holds = x.Number() >= in.k.Number()
				goto branch
			}

		case opJump:
			pc = int(in.x)
			continue
		case opLoop:
			goto loop
		case opBeginCount:
			if start, step := r[in.a], r[in.a+2]; start.IsNumber() && r[in.a+1].IsNumber() && step.IsNumber() {
				r[in.a], pc = Number(start.Number()-step.Number()), int(in.x)
				continue
			}
		case opCount:
			limit, step := r[in.a+1].Number(), r[in.a+2].Number()
			if n := r[in.a].Number() + step; step > 0 && n <= limit || !(step > 0) && limit <= n {
				r[in.a].bits, r[in.a+3] = math.Float64bits(n), Number(n)
				goto loop
			}
			continue
		case opEach:
			if kind := r[in.a]; kind.is(tagIPairs) || kind.is(tagPairs) {
				if t, place := r[in.a+1].table(), r[in.a+2].count(); place < len(t.array) && !t.array[place].IsNil() {
					r[in.a+2], r[in.a+3], r[in.a+4] = counter(place+1), Int(place+1), t.array[place]
					goto loop
				} else if len(t.entries) == 0 && !t.ragged {
					continue
				} else if i := place - len(t.array); kind.is(tagPairs) && uint(i) < uint(len(t.entries)) && !t.entries[i].value.IsNil() {
					r[in.a+2], r[in.a+3], r[in.a+4] = counter(place+1), t.entries[i].key, t.entries[i].value
					goto loop
				}
			}

		case opCall:
			if depth := len(m.frames); r[in.a].is(tagClosure) && depth < cap(m.frames) && m.fuel >= 0 {
				if fn, base := r[in.a].closure(), f.base+int(in.a)+1; int(in.b) == fn.parameters && !fn.variadic && base+fn.registers <= m.reach {
					f.pc, m.frames, m.fuel = pc, m.frames[:depth+1], m.fuel-len(fn.code)
					f = &m.frames[depth]
					f.closure, f.base, f.slot, f.wanted, f.tail = fn, base, base-1, count(in.c), false
					code, pc, r = fn.code, 0, m.window(base)
					continue
				}
			}
		case opReturn:
			if depth := len(m.frames) - 1; depth > floor && m.fuel >= 0 && (f.wanted == 0 || in.b == 1 && f.wanted <= 1) {
				m.stack[f.slot], m.top = r[in.a], f.slot+1
				m.frames, m.fuel = m.frames[:depth], m.fuel-len(code)
				f = &m.frames[depth-1]
				code, pc, r = f.code, f.pc, m.window(f.base)
				continue
			}
		}
		f.pc = pc
		return in

	branch:
		if holds == (in.a != 0) {
			pc = int(in.x)
		}
		continue

	loop:
		m.fuel -= pc - int(in.x)
		if pc = int(in.x); m.fuel < 0 {
			f.pc = pc
			return &refuelling
		}
	}
}

// count decodes a number of results.
func count(n uint8) int {
	if n == open {
		return all
	}
	return int(n)
}

// quickModulo is for the quotients that an integer can round down. math.Floor may be a call.
func quickModulo(x, y float64) (rest float64, ok bool) {
	quotient := x / y
	return x - float64(float64(int64(quotient))*y), 0 < quotient && quotient < 1<<62
}

// The compiler gives equal names the same bytes, and a table takes those for its key once the name has been looked up in it.
// So these two mostly find a name's entry without comparing any strings.

// glance is for a table with no index. If it finds no entry, it says whether there surely is none.
func (t *Table) glance(name Value) (_ *entry, sure bool) {
	sure = true
	for i := range t.entries {
		e := &t.entries[i]
		if e.key == name {
			return e, true
		}
		sure = sure && e.key.differsPlainly(name)
	}
	return nil, sure
}

// probe is for a table with an index. It may miss the entry.
func (t *Table) probe(name Value, hash uint32) *entry {
	for mask := uint32(len(t.index) - 1); t.index[hash&mask] != 0; hash++ {
		if e := &t.entries[t.index[hash&mask]-1]; e.key == name {
			return e
		}
	}
	return nil
}
