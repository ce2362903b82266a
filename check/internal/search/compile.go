package search

import (
	"strconv"

	"github.com/harrowgate/tappet/history"
)

// Add adds an operation under the given id. It takes effect at most once, and if it is both required
// and answered, exactly once. The Problem keeps h's strings, but not its slices.
func (p *Problem) Add(id int, h *history.Op, required bool) {
	required, refused := required && h.Answered(), h.Outcome == history.Refused
	if h.Outcome == history.Failed || !h.Writes() && !required {
		return
	}
	o := op{
		id: int32(id), first: int32(len(p.cells)), required: required, apart: h.Apart,
		lo: shift(h.Call, -p.config.ClockError), hi: forever,
	}
	if h.Answered() {
		o.hi = shift(h.Return, p.config.ClockError)
	} else if p.config.UnknownWithin > 0 {
		o.hi = shift(shift(h.Call, p.config.UnknownWithin), p.config.ClockError)
	}
	o.ripe = shift(o.lo, int64(h.TTL)-int64(float64(h.TTL)*p.config.ClockRateError))

	blind := refused && len(h.Saw) == 0 // it shows only that some condition was false
	possible, excused := true, !refused || blind
	chains := chainSteps(h)
	for i, name := range h.Keys {
		a := action{Step: h.Step(i)}
		switch {
		case blind && a.If == history.Always:
			continue
		case blind && !p.takes(name):
			p.cells = p.cells[:o.first]
			return
		case !p.takes(name):
			excused = true
			continue
		case h.Kind == history.Txn && chains[i].follows:
			continue
		case h.Kind == history.Txn && !refused:
			a = fold(h, chains, i)
		}
		excused = excused || !meets(a.Step, a.Saw)
		c := p.compile(p.keyID(name), a, refused)
		c.lease = leaseEffectOf(h, a.Kind)
		if since := p.keys[c.key].initial.Since; since != nil {
			o.lo = max(o.lo, *since)
		}
		possible = p.appendCell(o.first, c) && c.test != impossible && possible
	}
	o.end = int32(len(p.cells))
	o.either, possible = blind && o.end-o.first > 1, possible && excused && o.lo <= o.hi
	if possible && o.first < o.end {
		p.ops = append(p.ops, o)
		return
	}
	if !possible && required && o.first < o.end {
		p.contradict(o.lo, o.hi, p.cellsOf(&o)...)
	}
	p.cells = p.cells[:o.first]
}

func leaseEffectOf(h *history.Op, kind history.Kind) leaseEffect {
	replaces := kind == history.Del || kind == history.Expire || kind == history.Set && !h.KeepTTL
	switch {
	case !replaces || h.Outcome == history.Refused:
		return keepLease
	case h.TTL > 0:
		return grantLease
	}
	return dropLease
}

func (p *Problem) takes(key string) bool { return p.config.Only == nil || p.config.Only[key] }

// appendCell reports false if the operation names a key twice and found two things there.
func (p *Problem) appendCell(first int32, c cell) bool {
	k := &p.keys[c.key]
	if i := k.lastCell; i >= first && int(i) < len(p.cells) && p.cells[i].key == c.key {
		same := p.cells[i].test == c.test && p.cells[i].want == c.want
		p.cells[i] = c
		return same
	}
	k.lastCell = int32(len(p.cells))
	p.cells = append(p.cells, c)
	return true
}

func meets(s history.Step, v history.Value) bool {
	switch s.If {
	case history.IfAbsent, history.IfPresent:
		return v.Present == (s.If == history.IfPresent)
	case history.IfEquals, history.IfDiffers:
		return (v == history.Some(s.Expect)) == (s.If == history.IfEquals)
	}
	return true
}

func (p *Problem) compile(k int32, a action, refused bool) cell {
	c := cell{op: int32(len(p.ops)), key: k, want: none, put: none}
	if a.Kind == history.Incr && !refused {
		if p.keys[k].counted = true; a.Shown {
			return p.compileCount(a.Step, c)
		}
	}
	switch {
	case a.impossible || a.Shown && !refused && !meets(a.Step, a.Saw):
		c.test = impossible
	case a.Shown:
		c.test, c.want = is, p.valueID(k, a.Saw)
	case a.foundBlank:
		p.wantOrAbsent(&c, a.Step, "")
	case a.If != history.Always:
		c.test, c.want = isNot, p.keys[k].absent
		if a.If.Compares() {
			c.want = p.valueID(k, history.Some(a.Expect))
		}
		if (a.If == history.IfAbsent || a.If == history.IfEquals) != refused {
			c.test = is
		}
	}
	switch {
	case refused:
	case a.Kind == history.Set:
		c.effect, c.put = put, p.valueID(k, history.Some(a.Value))
	case a.Kind == history.Del:
		c.effect, c.put = put, p.keys[k].absent
	case a.Kind == history.Incr:
		c.effect, c.put = add, p.operandID(operand{by: a.By})
	case a.Kind == history.Append:
		c.effect, c.put = extend, p.operandID(operand{suffix: a.Value})
		p.keys[k].extended = true
	}
	rises := c.effect == keep || c.effect == add && a.By > 0
	p.keys[k].mayFall = p.keys[k].mayFall || !rises
	return c
}

// compileCount turns an increment that returned n into a swap of n-by for n.
func (p *Problem) compileCount(s history.Step, c cell) cell {
	after, numeric := parseNumber(s.Saw.Text)
	before := after - s.By
	switch {
	case !numeric || (before < after) != (s.By > 0):
		c.test = impossible
	case before == 0:
		p.wantOrAbsent(&c, s, "0")
	case meets(s, history.Some(strconv.FormatInt(before, 10))):
		c.test, c.want = is, p.numberID(c.key, before)
	default:
		c.test = impossible
	}
	c.effect, c.put = put, p.numberID(c.key, after)
	p.keys[c.key].mayFall = p.keys[c.key].mayFall || s.By <= 0
	return c
}

// wantOrAbsent has c find text or nothing, as far as the step's condition lets it.
func (p *Problem) wantOrAbsent(c *cell, s history.Step, text string) {
	switch fromText, fromAbsent := meets(s, history.Some(text)), meets(s, history.Value{}); {
	case fromText && fromAbsent:
		c.test, c.want = isOrAbsent, p.valueID(c.key, history.Some(text))
	case fromText:
		c.test, c.want = is, p.valueID(c.key, history.Some(text))
	case fromAbsent:
		c.test, c.want = is, p.keys[c.key].absent
	default:
		c.test = impossible
	}
}

func (p *Problem) operandID(o operand) int32 {
	id, known := p.operandIDs[o]
	if !known {
		if p.operandIDs == nil {
			p.operandIDs = map[operand]int32{}
		}
		id, p.operands = int32(len(p.operands)), append(p.operands, o)
		p.operandIDs[o] = id
	}
	return id
}

func (p *Problem) keyID(name string) int32 {
	if len(p.keys) > 0 && p.keys[0].name == name {
		return 0
	}
	k, known := p.keyIDs[name]
	if !known {
		k = int32(len(p.keys))
		p.keyIDs[name] = k
		var initial Start
		if p.config.Start != nil {
			initial = p.config.Start(name)
		}
		p.keys = append(p.keys, key{name: name, initial: initial, absent: int32(len(p.values)), start: none, exit: forever, leased: initial.Expiring})
		for range 3 {
			p.newValue(k)
		}
	}
	return k
}

func (p *Problem) newValue(k int32) int32 {
	id := int32(len(p.values))
	p.values = append(p.values, value{key: k, tested: dawn, exit: forever, until: dawn, consumer: none, tenure: id})
	return id
}

func (p *Problem) valueID(k int32, v history.Value) int32 {
	if !v.Present {
		return p.keys[k].absent
	}
	if n, numeric := parseNumber(v.Text); numeric {
		return p.numberID(k, n)
	}
	id, known := p.texts[keyedText{k, v.Text}]
	if !known {
		id = p.newValue(k)
		p.texts[keyedText{k, v.Text}] = id
	}
	return id
}

func (p *Problem) numberID(k int32, n int64) int32 {
	id, known := p.numbers[keyedNumber{int64(k), n}]
	if !known {
		id = p.newValue(k)
		p.values[id].number, p.values[id].numeric = n, true
		p.numbers[keyedNumber{int64(k), n}] = id
	}
	return id
}

// parseNumber accepts only the one spelling of each integer that an increment produces.
func parseNumber(text string) (int64, bool) {
	if text == "" || len(text) > 20 {
		return 0, false
	}
	for i := range len(text) {
		if text[i]-'0' > 9 && text[i] != '-' {
			return 0, false
		}
	}
	n, err := strconv.ParseInt(text, 10, 64)
	var spelled [20]byte
	return n, err == nil && string(strconv.AppendInt(spelled[:0], n, 10)) == text
}

// shift adds without overflow, and keeps clear of dawn and forever.
func shift(t, by int64) int64 {
	sum := t + by
	switch {
	case by > 0 && sum < t:
		sum = forever
	case by < 0 && sum > t:
		sum = dawn
	}
	return min(max(sum, dawn+1), forever-1)
}
