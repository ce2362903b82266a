package search

import (
	"strconv"

	"github.com/harrowgate/tappet/history"
)

// A Role is how often an operation takes effect.
type Role uint8

const (
	Required   Role = iota // once if it was answered, and otherwise at most once
	Optional               // at most once
	Repeatable             // any number of times
)

// Add adds an operation under the given id. The Problem keeps h's strings, but not its slices.
func (p *Problem) Add(id int, h *history.Op, role Role) {
	required := role == Required && h.Answered()
	reads := h.Kind == history.Get || h.Outcome == history.Refused
	if h.Outcome == history.Failed || reads && !required {
		return
	}
	o := op{
		id: int32(id), first: int32(len(p.cells)), required: required, repeats: role == Repeatable, by: h.Step(0).By,
		lo: shift(h.Call, -p.config.ClockError), hi: forever,
		either: h.Outcome == history.Refused && len(h.Saw) == 0 && len(h.Keys) > 1,
	}
	if h.Answered() {
		o.hi = shift(h.Return, p.config.ClockError)
	}
	switch {
	case reads || h.Kind == history.Incr || h.Kind == history.Set && h.KeepTTL:
	case h.TTL > 0:
		o.lease, o.ripe = grantLease, shift(o.lo, int64(h.TTL)-int64(float64(h.TTL)*p.config.ClockRateError))
	default:
		o.lease = dropLease
	}

	possible := !h.Answered() || p.agreesWithItself(h)
	for i, name := range h.Keys {
		if !p.takes(name) {
			if o.either {
				p.cells = p.cells[:o.first]
				return
			}
			continue
		}
		c := p.compile(h, i)
		possible = p.appendCell(o.first, c) && c.test != impossible && possible
	}
	o.end = int32(len(p.cells))
	if possible && o.first < o.end {
		p.ops = append(p.ops, o)
		return
	}
	if !possible && required && o.first < o.end {
		p.contradict(o.lo, o.hi, p.cellsOf(&o)...)
	}
	p.cells = p.cells[:o.first]
}

func (p *Problem) takes(key string) bool { return p.config.Only == nil || p.config.Only[key] }

// appendCell reports false if the operation names a key twice and found two things there.
func (p *Problem) appendCell(first int32, c cell) bool {
	for i := int(first); i < len(p.cells); i++ {
		if earlier := &p.cells[i]; earlier.key == c.key {
			same := earlier.test == c.test && earlier.want == c.want
			*earlier = c
			return same
		}
	}
	p.cells = append(p.cells, c)
	return true
}

// agreesWithItself reports whether what an operation found fits its condition and its outcome.
func (p *Problem) agreesWithItself(h *history.Op) bool {
	if len(h.Saw) == 0 || h.Kind == history.Incr && h.Outcome == history.OK {
		return true
	}
	holds := true
	for i, v := range h.Saw {
		if p.takes(h.Keys[i]) {
			holds = holds && meets(h, v)
		} else if h.Outcome == history.Refused {
			return true
		}
	}
	return holds == (h.Outcome == history.OK)
}

func meets(h *history.Op, v history.Value) bool {
	switch h.If {
	case history.IfAbsent, history.IfPresent:
		return v.Present == (h.If == history.IfPresent)
	case history.IfEquals, history.IfDiffers:
		return (v == history.Some(h.Expect)) == (h.If == history.IfEquals)
	}
	return true
}

func (p *Problem) compile(h *history.Op, i int) cell {
	k := p.keyID(h.Keys[i])
	c := cell{op: int32(len(p.ops)), key: k, want: none, put: none}
	saw, refused := h.Answered() && len(h.Saw) > 0, h.Outcome == history.Refused
	if h.Kind == history.Incr && saw && !refused {
		return p.compileCount(h, h.Saw[i], c)
	}
	switch {
	case saw:
		c.test, c.want = is, p.valueID(k, h.Saw[i])
	case h.If != history.Always:
		c.test, c.want = isNot, p.keys[k].absent
		if h.If == history.IfEquals || h.If == history.IfDiffers {
			c.want = p.valueID(k, history.Some(h.Expect))
		}
		if (h.If == history.IfAbsent || h.If == history.IfEquals) != refused {
			c.test = is
		}
	}
	switch {
	case refused:
	case h.Kind == history.Set:
		c.effect, c.put = put, p.valueID(k, history.Some(h.Values[i]))
	case h.Kind == history.Del:
		c.effect, c.put = put, p.keys[k].absent
	case h.Kind == history.Incr:
		c.effect = add
	}
	p.keys[k].mayFall = p.keys[k].mayFall || c.effect == put || c.effect == add && h.Step(i).By <= 0
	return c
}

// compileCount turns an increment that returned n into a swap of n-by for n.
func (p *Problem) compileCount(h *history.Op, saw history.Value, c cell) cell {
	after, numeric := parseNumber(saw.Text)
	by := h.Step(0).By
	before := after - by
	fromNumber := meets(h, history.Some(strconv.FormatInt(before, 10)))
	fromAbsent := before == 0 && meets(h, history.Value{})
	switch {
	case !numeric || (before < after) != (by > 0) || !fromNumber && !fromAbsent:
		c.test = impossible
	case fromNumber && fromAbsent:
		c.test, c.want = isZero, p.numberID(c.key, 0)
	case fromNumber:
		c.test, c.want = is, p.numberID(c.key, before)
	default:
		c.test, c.want = is, p.keys[c.key].absent
	}
	c.effect, c.put = put, p.numberID(c.key, after)
	p.keys[c.key].mayFall = p.keys[c.key].mayFall || by <= 0
	return c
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
