package lua

import (
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/script/syntax"
)

// The globals are read-only, so redis.call is a constant. So is a variable that is only ever given one, and so is a function that uses
// no other variables, if it is defined just once. A script's local functions and its short names for globals then take no code at all.

// constant returns the value of an expression, if that is the same in every run.
func (c *compiler) constant(e syntax.Expression) (Value, bool) {
	index, ok := bare(e).(*syntax.Index)
	if !ok {
		return c.plainConstant(e)
	}
	object, _ := c.plainConstant(index.Object)
	key, _ := c.plainConstant(index.Key)
	if t := object.Table(); t != nil && isName(key) {
		v := t.get(key)
		return v, !v.IsNil()
	}
	return Nil, false
}

// plainConstant does not look into fields, or a long chain of them would be searched again at each link.
func (c *compiler) plainConstant(e syntax.Expression) (Value, bool) {
	switch e := bare(e).(type) {
	case *syntax.Literal:
		return c.literal(e.Value), true
	case *syntax.Local:
		b := c.bindings[e.Variable]
		return b.constant, b.isConstant
	case *syntax.Global:
		if v := c.env.globals.Field(e.Name); v.tag() != tagInput {
			return v, !v.IsNil()
		}
	}
	return Nil, false
}

func (c *compiler) literal(value any) Value {
	switch value := value.(type) {
	case bool:
		return Bool(value)
	case float64:
		return Number(value)
	case string:
		return c.text(value)
	}
	return Nil
}

// text gives equal strings the same bytes, so that most comparisons need not read them.
func (c *compiler) text(s string) Value {
	if len(s) == 1 {
		return Byte(s[0])
	}
	v, known := c.strings[s]
	if !known {
		v = String(strings.Clone(s))
		c.strings[s] = v
		c.bytes += len(s) + valueBytes
	}
	return v
}

func isName(key Value) bool { return 0 < key.textBytes() && key.textBytes() <= nameBytesMax }

// bindConstant gives a variable its first value, and reports whether that has made it a constant. It emits no code.
func (c *compiler) bindConstant(v *syntax.Variable, e syntax.Expression) bool {
	if v.Assigned {
		return false
	}
	if value, ok := c.constant(e); ok {
		c.bindings[v] = binding{isConstant: true, constant: value}
		return true
	}
	f, isFunction := e.(*syntax.Function)
	varies := func(used *syntax.Variable) bool { return used != v && !c.bindings[used].isConstant }
	if !isFunction || !c.once || slices.ContainsFunc(f.Captures, varies) {
		return false
	}
	shared := &closure{shared: true}
	c.bindings[v] = binding{isConstant: true, constant: shared.value()} // It may call itself.
	shared.prototype = c.inner(f)
	return true
}
