package explain

import "slices"

// cyclic is for operations of which each must come before the next, and the last before the first.
func (d *Diagnosis) cyclic(guilty *touch) string {
	nodes := slices.Clone(d.core)
	for _, t := range d.core {
		if p := t.origin(); p.sole != nil {
			nodes = append(nodes, p.sole)
		} else if len(p.list) > 0 {
			nodes = append(nodes, p.list[len(p.list)-1])
		}
	}
	// Breadth first, for the shortest. A path is the sentences that tell it.
	reached := map[ref][]func(){guilty.op: nil}
	for queue := []*touch{guilty}; len(queue) > 0 && len(nodes) <= 4*suspectsMax; queue = queue[1:] {
		for _, next := range nodes {
			tell := d.edge(queue[0], next)
			if tell == nil {
				continue
			}
			path := append(slices.Clone(reached[queue[0].op]), tell)
			if next.op == guilty.op {
				for _, tell := range path {
					tell()
				}
				d.say("So %s comes before itself.", guilty)
				return Cycle
			}
			if _, seen := reached[next.op]; !seen {
				reached[next.op], queue = path, append(queue, next)
			}
		}
	}
	return ""
}

// edge returns a way to tell why a's operation took effect before b's, or nil. Each reason also
// shows that a's did take effect.
func (d *Diagnosis) edge(a, b *touch) (tell func()) {
	with := func(format string, args ...any) func() {
		return func() {
			d.Arrows = append(d.Arrows, [2]int{int(a.op), int(b.op)})
			d.say("%s comes before %s: "+format, append([]any{a, b}, args...)...)
		}
	}
	if a.op == b.op {
		return nil
	}
	for _, x := range append([]*touch{a}, d.byOp[a.op]...) {
		y := d.beside(b, x.key)
		if y == nil {
			continue
		}
		if y.origin().sole == x || y.origin().place(x) >= 0 {
			return with("%s found in %q what only %s can have written.", b, x.key.name, a)
		}
		if x.lacks(y) {
			return with("it found %q as %s, without what %s writes.", x.key.name, x.found, b)
		}
		if reader := last(d.core, func(r *touch) bool { return r.origin().place(x) >= 0 && r.origin().place(x) < r.origin().place(y) }); reader != nil {
			return with("%s found their appends to %q in that order.", reader, x.key.name)
		}
	}
	if precedes(a, b) && slices.Contains(d.Core, int(a.op)) {
		return func() { d.say("%s comes before %s: it was answered %s that was called.", a, b, d.before(a, b)) }
	}
	return nil
}
