package confirm

import "github.com/harrowgate/tappet/history"

// A cell is what a key holds, and the lease under which it does.
type cell struct {
	value
	lease int32
}

// apply calls yield with all that the keys could hold after m, and with nothing if it cannot take
// effect. It changes cells meanwhile, and puts them back.
func (p *problem) apply(m *move, cells []cell, yield func()) {
	// fork goes on with each of some values in s's key.
	fork := func(s *step, values []value, lease int32, then func()) {
		was := cells[s.key]
		for _, v := range values {
			cells[s.key] = cell{v, lease}
			if v.kind == absent {
				cells[s.key].lease = noLease
			}
			then()
		}
		cells[s.key] = was
	}
	var test, run func(i int)
	// All conditions are tested first, and then the steps run in order.
	run = func(i int) {
		if i == len(m.steps) {
			yield()
			return
		}
		s := &m.steps[i]
		values, lease := p.outcomes(m, s, cells[s.key])
		fork(s, values, lease, func() { run(i + 1) })
	}
	test = func(i int) {
		if i == len(m.steps) {
			run(0)
			return
		}
		s := &m.steps[i]
		fork(s, p.meeting(s, cells[s.key].value, true), cells[s.key].lease, func() { test(i + 1) })
	}
	if !m.refused {
		test(0)
		return
	}
	for i := range m.steps {
		s := &m.steps[i]
		fork(s, p.meeting(s, cells[s.key].value, false), cells[s.key].lease, func() { run(0) })
	}
}

// meeting returns the parts of v for which s's condition could be true, or else false.
func (p *problem) meeting(s *step, v value, truth bool) []value {
	switch wantsEqual := s.condition == history.IfAbsent || s.condition == history.IfEquals; {
	case s.condition == history.Always && truth:
		return []value{v}
	case s.condition == history.Always:
		return nil
	case wantsEqual == truth:
		return equal(nil, v, s.expect)
	}
	return p.keys[s.key].differ(nil, v, s.expect)
}

// outcomes returns what s could leave in a cell, given what it saw.
func (p *problem) outcomes(m *move, s *step, c cell) (values []value, lease int32) {
	if s.kind == history.Incr {
		values = add(nil, c.value, s.by)
		if len(values) > 0 && s.shown {
			values = equal(nil, values[0], s.saw)
		} else if len(values) > 0 && m.loose {
			values[0] = widen(values[0], s.by)
		}
		return values, c.lease
	}
	values = []value{c.value}
	if s.shown {
		values = equal(nil, c.value, s.saw)
	}
	if len(values) > 0 && values[0].kind == absent {
		c.lease = noLease
	}
	switch {
	case len(values) == 0 || s.kind == history.Get:
		return values, c.lease
	case s.kind == history.Append:
		return p.keys[s.key].extend(nil, values[0], s.suffix), c.lease
	case s.kind == history.Expire:
		return p.keys[s.key].split(nil, values[0]), m.lease
	case s.keepsExpiry:
		return []value{s.put}, c.lease
	}
	return []value{s.put}, m.lease // a Del puts the absent value
}
