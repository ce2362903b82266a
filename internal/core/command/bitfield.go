package command

import "bytes"

// A field is an integer within a string of bits.
type field struct {
	offset, width int
	signed        bool
}

const errFieldType Failure = "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is."

func (c *Call) parseField(kind, offset []byte) (f field) {
	letter := string(kind[:min(len(kind), 1)])
	f.signed, f.width = letter == "i", c.atLeast(1, kind[len(letter):], errFieldType)
	c.require(f.signed && f.width <= 64 || letter == "u" && f.width <= 63, errFieldType)
	if index, inFields := bytes.CutPrefix(offset, []byte("#")); inFields {
		f.offset = c.bitOffset(index, f.width)
	} else {
		f.offset = c.bitOffset(offset, 1)
	}
	return f
}

// wrap returns the number that the field holds when it is given the low bits of n.
func (f field) wrap(n int64) int64 {
	unused := 64 - f.width
	if f.signed {
		return n << unused >> unused
	}
	return int64(uint64(n) << unused >> unused)
}

func (f field) limits() (least, most int64) {
	if f.signed {
		least = -1 << (f.width - 1)
	}
	return least, f.wrap(least - 1)
}

func (f field) read(text []byte) (n int64) {
	for i := range f.width {
		n = n<<1 | int64(bitAt(text, f.offset+i))
	}
	return f.wrap(n)
}

func (f field) write(text []byte, n int64) {
	for i := range f.width {
		setBitAt(text, f.offset+i, int(n>>(f.width-1-i)&1))
	}
}

// A fieldStep is one GET, SET or INCRBY of a BITFIELD command.
type fieldStep struct {
	field
	verb     fieldVerb
	operand  int64
	overflow overflowRule
}

type fieldVerb uint8

const (
	getField fieldVerb = iota
	setField
	incrField
)

type overflowRule uint8

const (
	wrapAround overflowRule = iota
	saturate
	refuse
)

var overflowRules = map[string]overflowRule{"wrap": wrapAround, "sat": saturate, "fail": refuse}

// parseFieldSteps also returns the bytes in which the steps' writes lie. If there are none, the span ends at 0.
func (c *Call) parseFieldSteps(o options) (steps []fieldStep, written span) {
	written.from = ValueBytesMax
	var step fieldStep
	for len(o) > 0 && c.spend(lookupSteps, 0) {
		switch {
		case o.take("overflow", 1):
			rule, known := overflowRules[lower(o.next())]
			c.require(known, "ERR Invalid OVERFLOW type specified")
			step.overflow = rule
			continue
		case o.take("get", 2):
			step.verb = getField
		case o.take("set", 3):
			step.verb = setField
		case o.take("incrby", 3):
			step.verb = incrField
		default:
			c.fail(ErrSyntax)
			continue
		}
		step.field = c.parseField(o.next(), o.next())
		if step.verb != getField {
			step.operand = int64(c.integer(o.next()))
			written = span{min(written.from, step.offset/8), max(written.to, (step.offset+step.width+7)/8)}
		}
		steps = append(steps, step)
	}
	return steps, written
}

func bitfield(may Flags) function {
	return func(c *Call, args [][]byte) error {
		steps, written := c.parseFieldSteps(args[2:])
		c.require(written.to == 0 || may == Write, "ERR BITFIELD_RO only supports the GET subcommand")
		run := func(text []byte) {
			c.Reply.Array(len(steps))
			for _, step := range steps {
				step.run(text, c.Reply)
			}
		}
		if written.to > 0 {
			c.edit(args[1], written, run)
		} else if !c.failed() {
			run(c.text(args[1]))
		}
		return nil
	}
}

func (s fieldStep) run(text []byte, r *Reply) {
	old := s.read(text)
	if s.verb == getField {
		r.Int(old)
		return
	}
	n, fits := s.result(old)
	if !fits && s.overflow == refuse {
		r.Null()
		return
	}
	s.write(text, n)
	if s.verb == setField {
		r.Int(old)
	} else {
		r.Int(n)
	}
}

// result returns what a write leaves in the field, and whether that is the true number.
func (s fieldStep) result(old int64) (n int64, fits bool) {
	if s.verb == setField {
		old = 0
	}
	n = s.wrap(old + s.operand)
	fits = n == old+s.operand && !overflows(old, s.operand)
	least, most := s.limits()
	switch {
	case fits || s.overflow != saturate:
		return n, fits
	case s.operand > 0 || s.verb == setField && !s.signed: // To Redis, a negative number is then a very large one.
		return most, false
	}
	return least, false
}
