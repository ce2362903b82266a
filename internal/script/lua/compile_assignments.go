package lua

import "github.com/harrowgate/tappet/internal/script/syntax"

// Lua leaves the order within an assignment open, but scripts depend on what C does. That works out each target's table and key from the left,
// then the values, and then stores from the right. It reads a function's own variable only when it stores, unless the assignment changes that.

// A target is a variable, or else a key of a table.
type target struct {
	variable    *syntax.Variable
	object, key held
	origin      origin
}

// held is a table or a key that has been worked out. It is a name, a variable that has yet to be read, or else a register.
type held struct {
	name     Value
	unread   *syntax.Variable
	register uint8
}

func (c *compiler) hold(e syntax.Expression) held {
	if v := c.ownVariable(e); v != nil {
		return held{unread: v}
	}
	return held{register: c.push(e)}
}

func (c *compiler) holdKey(e syntax.Expression) held {
	if k, _ := c.constant(e); isName(k) {
		return held{name: k}
	}
	return c.hold(e)
}

func (c *compiler) read(h held) uint8 {
	if h.unread != nil {
		return c.operand(&syntax.Local{Variable: h.unread})
	}
	return h.register
}

func (c *compiler) target(e syntax.Expression) target {
	switch e := e.(type) {
	case *syntax.Local:
		return target{variable: e.Variable}
	case *syntax.Global:
		return c.target(asField(e))
	}
	index := e.(*syntax.Index)
	return target{object: c.hold(index.Object), key: c.holdKey(index.Key), origin: c.originOf(index.Object)}
}

func (c *compiler) assignment(s *syntax.Assignment) {
	if v := c.ownVariable(s.Targets[0]); len(s.Targets) == 1 && len(s.Values) == 1 && v != nil && !inCell(v) {
		c.into(c.bindings[v].register, s.Values[0])
		return
	}
	var targets []target
	for _, e := range s.Targets {
		t := c.target(e)
		c.readEarly(targets, t.variable)
		if targets = append(targets, t); len(targets) > registersMax {
			c.reserve(len(targets)) // This fails.
		}
	}
	values := s.Values
	if last := len(targets) - 1; len(values) == len(targets) { // The last value needs no register of its own.
		first := c.pushExactly(values[:last], last)
		c.store(targets[last], c.operand(values[last]), s.Line)
		c.storeAll(targets[:last], first, s.Line)
	} else {
		c.storeAll(targets, c.pushExactly(values, len(targets)), s.Line)
	}
}

// readEarly copies a variable that is about to be assigned, for the earlier targets that use it.
func (c *compiler) readEarly(earlier []target, v *syntax.Variable) {
	for i := range earlier {
		for _, h := range []*held{&earlier[i].object, &earlier[i].key} {
			if v != nil && h.unread == v {
				*h = held{register: c.push(&syntax.Local{Variable: v})}
			}
		}
	}
}

func (c *compiler) storeAll(targets []target, first uint8, line int) {
	for i := len(targets) - 1; i >= 0; i-- {
		c.store(targets[i], first+uint8(i), line)
	}
}

func (c *compiler) store(t target, from uint8, line int) {
	first := c.next()
	switch v := t.variable; {
	case v != nil && inCell(v):
		c.emit(instruction{op: opStoreCell, a: c.holder(v, first), b: from})
	case v != nil:
		c.move(c.bindings[v].register, from)
	case !t.key.name.IsNil():
		c.emitAt(line, instruction{op: opSetField, a: c.read(t.object), k: t.key.name, c: from}, t.origin)
	default:
		c.emitAt(line, instruction{op: opSet, a: c.read(t.object), b: c.read(t.key), c: from}, t.origin)
	}
	c.release(first)
}
