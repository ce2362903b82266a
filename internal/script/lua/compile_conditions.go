package lua

import "github.com/harrowgate/tappet/internal/script/syntax"

// branch jumps if an expression's truth is the given one, and otherwise goes on.
func (c *compiler) branch(e syntax.Expression, truth bool, taken *jumps) {
	if k, ok := c.constant(e); ok {
		if k.IsTrue() == truth {
			taken.add(c.emit(instruction{op: opJump}))
		}
		return
	}
	switch e := bare(e).(type) {
	case *syntax.Unary:
		if e.Operator == "not" {
			c.branch(e.Operand, !truth, taken)
			return
		}
	case *syntax.Binary:
		if e.Operator == "and" || e.Operator == "or" {
			c.branchOnBoth(e, truth, taken)
			return
		} else if _, ok := comparisons[e.Operator]; ok {
			taken.add(c.compare(e, truth))
			return
		}
	}
	first := c.next()
	taken.add(c.emit(instruction{op: opTest, a: bit(truth), b: c.operand(e)}))
	c.release(first)
}

func (c *compiler) branchOnBoth(e *syntax.Binary, truth bool, taken *jumps) {
	var past jumps
	if decisive := e.Operator == "or"; decisive == truth {
		c.branch(e.Left, truth, taken)
	} else {
		c.branch(e.Left, decisive, &past)
	}
	c.branch(e.Right, truth, taken)
	c.land(past...)
}

// A comparison has an instruction for two registers, one for a constant on the right, and one for a constant on the left.
type comparison struct {
	plain, rightConstant, leftConstant opcode
	swapped                            bool // The plain one takes the right operand first.
}

var comparisons = map[string]comparison{
	"==": {opEqual, opEqualK, opEqualK, false},
	"~=": {opEqual, opEqualK, opEqualK, false},
	"<":  {opLess, opLessK, opGreaterK, false},
	"<=": {opLessEqual, opLessEqualK, opGreaterEqualK, false},
	">":  {opLess, opGreaterK, opLessK, true},
	">=": {opLessEqual, opGreaterEqualK, opLessEqualK, true},
}

// compare returns the place of an instruction that jumps if a comparison's result is the given one.
func (c *compiler) compare(e *syntax.Binary, truth bool) int {
	how, first := comparisons[e.Operator], c.next()
	in := instruction{op: how.plain, a: bit(truth != (e.Operator == "~="))}
	usable := func(e syntax.Expression) (ok bool) {
		in.k, ok = c.constant(e)
		return ok && (in.k.IsNumber() || how.plain == opEqual)
	}
	switch {
	case usable(e.Right):
		in.op, in.b = how.rightConstant, c.operand(e.Left)
	case usable(e.Left):
		in.op, in.b = how.leftConstant, c.operand(e.Right)
	case how.swapped:
		in.c, in.b = c.operands(e.Left, e.Right)
	default:
		in.b, in.c = c.operands(e.Left, e.Right)
	}
	c.release(first)
	return c.emitAt(e.Line, in)
}

func bit(b bool) uint8 {
	if b {
		return 1
	}
	return 0
}
