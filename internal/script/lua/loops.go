package lua

// The machine knows the iterators of pairs and ipairs, so that a loop over a table calls no function.
var nextFunction, ipairsStep Value

func init() { nextFunction, ipairsStep = Function(next), Function(nextPosition) }

func next(c Call) Value {
	t := c.Table(0)
	key, value, _ := c.traverse(t, c.placeAfter(t, c.Arg(1)))
	if key.IsNil() {
		return Nil
	}
	return c.Return(key, value)
}

func nextPosition(c Call) Value {
	i := c.Int(1) + 1
	if v := c.Table(0).At(i); !v.IsNil() {
		return c.Return(Int(i), v)
	}
	return c.Return()
}

func pairs(c Call) Value  { return c.Return(nextFunction, c.Table(0).Value(), Nil) }
func ipairs(c Call) Value { return c.Return(ipairsStep, c.Table(0).Value(), Int(0)) }

// beginEach takes a loop's function, its state and its first key. If it knows the function, the key becomes a place in the table.
func beginEach(loop []Value) {
	switch {
	case !loop[1].is(tagTable):
	case loop[0] == nextFunction && loop[2].IsNil():
		loop[0], loop[2] = tagged(tagPairs), counter(0)
	case loop[0] == ipairsStep && loop[2] == Int(0):
		loop[0], loop[2] = tagged(tagIPairs), counter(0)
	}
}

// nextOfLoop sets the variables of the loop whose state begins at a slot, of which there are at least two. It reports whether the loop goes on.
func (m *Machine) nextOfLoop(slot, variables int) bool {
	loop := m.stack[slot:][:3+variables]
	switch {
	case loop[0].is(tagPairs):
		key, value, place := m.traverse(loop[1].table(), loop[2].count())
		loop[2], loop[3], loop[4] = counter(place), key, value
		return !key.IsNil()
	case loop[0].is(tagIPairs):
		i := loop[2].count() + 1
		loop[2], loop[3], loop[4] = counter(i), Int(i), loop[1].table().At(i)
		return !loop[4].IsNil()
	}
	m.top = slot + 3
	m.PushAll(loop[:3]...)
	m.complete(slot+3, variables)
	m.stack[slot+2] = m.stack[slot+3]
	return !m.stack[slot+3].IsNil()
}

// beginCount turns a loop's start, limit and step into numbers.
func (m *Machine) beginCount(loop []Value) {
	for i, what := range [...]string{"initial value", "limit", "step"} {
		n, ok := m.ToNumber(loop[i])
		if !ok {
			m.Fail("'for' %s must be a number", what)
		}
		loop[i] = Number(n)
	}
}
