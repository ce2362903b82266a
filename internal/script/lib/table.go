package lib

import "github.com/harrowgate/tappet/internal/script/lua"

var tableFunctions = Functions{
	"concat": concat, "insert": insert, "remove": remove, "sort": sortList,
	"foreach": forEach, "foreachi": forEachPosition, "getn": getLength, "setn": setLength, "maxn": highestNumber,
}

func concat(c lua.Call) lua.Value {
	separator, t := optionalString(c, 1, ""), c.Table(0)
	first, last, out := c.OptionalInt(2, 1), c.OptionalInt(3, t.Len()), c.Buffer()
	for i := first; i <= last; i++ {
		v := t.At(i)
		if !v.IsText() {
			c.Fail("invalid value (%s) at index %d in table for 'concat'", v.Type(), i)
		}
		if out = lua.AppendText(out, v); i < last {
			out = append(out, separator...)
		}
		c.CheckLength(len(out))
		c.Spend(8)
	}
	return c.Finish(out)
}

func insert(c lua.Call) lua.Value {
	t := c.Table(0)
	at := t.Len() + 1
	switch len(c.Args) {
	case 2:
	case 3:
		end := at
		at = c.Int(1)
		shiftUp(c, t, at, end)
	default:
		c.Fail("wrong number of arguments to 'insert'")
	}
	c.SetAt(t, at, c.Args[len(c.Args)-1])
	return lua.Pushed
}

// shiftUp moves the values from one position until another up by one.
func shiftUp(c lua.Call, t *lua.Table, from, end int) {
	for i := end; i > from; i-- {
		c.SetAt(t, i, t.At(i-1))
		if list, _ := t.List(); from >= 1 && i <= len(list) {
			c.Spend(copy(list[from:i-1], list[from-1:]) / 4)
			return
		}
		c.Spend(4)
	}
}

func remove(c lua.Call) lua.Value {
	t := c.Table(0)
	last := t.Len()
	at := c.OptionalInt(1, last)
	if at < 1 || at > last {
		return c.Return()
	}
	removed := t.At(at)
	if list, _ := t.List(); last == len(list) {
		c.Spend(copy(list[at-1:], list[at:]) / 4)
		at = last
	}
	for ; at < last; at++ {
		c.SetAt(t, at, t.At(at+1))
		c.Spend(4)
	}
	c.SetAt(t, last, lua.Nil)
	return removed
}

func forEach(c lua.Call) lua.Value {
	t, visit := c.Table(0), c.Function(1)
	for key, value := range c.Items(t) {
		if result := c.Apply(visit, key, value); !result.IsNil() {
			return result
		}
	}
	return c.Return()
}

func forEachPosition(c lua.Call) lua.Value {
	t, visit := c.Table(0), c.Function(1)
	for i := range t.Len() {
		if result := c.Apply(visit, lua.Int(i+1), t.At(i+1)); !result.IsNil() {
			return result
		}
	}
	return c.Return()
}

func getLength(c lua.Call) lua.Value { return lua.Int(c.Table(0).Len()) }

func setLength(c lua.Call) lua.Value {
	c.Table(0)
	c.Fail("'setn' is obsolete")
	return lua.Nil
}

func highestNumber(c lua.Call) lua.Value {
	highest := 0.0
	for key := range c.Items(c.Table(0)) {
		if key.IsNumber() {
			highest = max(highest, key.Number())
		}
	}
	return lua.Number(highest)
}
