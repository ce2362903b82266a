package search

import (
	"context"
	"slices"

	"github.com/harrowgate/tappet/history"
)

// An extension is a value and an operand that is appended to it.
type extension struct{ from, operand int32 }

// A maker is an append that could produce some value, and what it must find to do so.
type maker struct{ cell, from int32 }

// resolveAppends works backwards from each value that is tested for, through the appends that could
// have made it. No other result of an append matters.
//
// A read of a list thus shows the order of all that is in it. Wherever one append alone can have
// made a value, it becomes a swap of one value for the next, which the rest of the search is good at.
// It reports false if it ran out of time or memory.
func (p *Problem) resolveAppends(ctx context.Context, memoryBytes int64) bool {
	if len(p.operands) == 0 {
		return true
	}
	makers, done := p.listMakers(ctx, memoryBytes)
	if makers == nil {
		return done
	}
	written := make([]bool, len(p.values))
	for _, c := range p.cells {
		if c.effect == put {
			written[c.put] = true
		}
	}
	findsWritten := p.findsWritten()
	for i := range p.cells {
		for c := &p.cells[i]; p.ops[c.op].required && findsWritten(c) && len(makers[c.want]) == 1; {
			m := makers[c.want][0]
			w := &p.cells[m.cell]
			if written[c.want] || !p.swap(w, m.from, c.want, written, makers) {
				break
			}
			written[c.want], c = true, w
		}
	}

	matters := make([]bool, len(p.cells))
	for v, list := range makers {
		endless := false
		for _, m := range list {
			matters[m.cell] = true
			endless = endless || p.cells[m.cell].effect == extend
		}
		if endless {
			p.values[v].writers += countless
		}
	}
	for i := range p.cells {
		if c := &p.cells[i]; c.effect == extend && !matters[i] {
			c.effect, c.put = put, p.keys[c.key].junk()
		}
	}
	return true
}

// swap turns an append into a required swap, if it tests for nothing else.
func (p *Problem) swap(w *cell, from, to int32, written []bool, makers map[int32][]maker) bool {
	k := &p.keys[w.key]
	if w.effect != extend || w.test != anything && (w.test != is || p.extensions[extension{w.want, w.put}] != to) {
		return false
	}
	blank := p.extensions[extension{k.absent, w.put}] == to
	switch {
	case w.test == is:
	case !blank:
		w.test, w.want = is, from
	case k.initial.Any || written[from] || len(makers[from]) > 0:
		w.test, w.want = isOrAbsent, from
	default:
		w.test, w.want = is, k.absent
	}
	w.effect, w.put, p.ops[w.op].required = put, to, true
	return true
}

// What a maker takes, with the slack of its slice, and what a value that it finds takes in all tables.
const makerBytes, prefixBytes = 16, 300

// listMakers fills in p.extensions, and returns the makers of each value; nil if nothing is appended,
// or if it is not done. Where appends repeat, each may have made any prefix of what was read.
func (p *Problem) listMakers(ctx context.Context, memoryBytes int64) (_ map[int32][]maker, done bool) {
	appends := map[keyedText][]int32{}
	lengths := map[int32][]int{} // of each key's suffixes
	var work []int32
	for i, c := range p.cells {
		if c.want != none && p.keys[c.key].extended {
			work = append(work, c.want)
		}
		if c.effect != extend {
			continue
		}
		suffix := keyedText{c.key, p.operands[c.put].suffix}
		appends[suffix] = append(appends[suffix], int32(i))
		if !slices.Contains(lengths[c.key], len(suffix.text)) {
			lengths[c.key] = append(lengths[c.key], len(suffix.text))
		}
	}
	if len(appends) == 0 {
		return nil, true
	}
	texts, makers := p.spellings(), map[int32][]maker{}
	p.extensions = map[extension]int32{}
	for ; len(work) > 0; work = work[1:] {
		v := work[0]
		text, present := texts[v]
		if _, listed := makers[v]; listed || !present {
			continue
		}
		k := p.values[v].key
		makers[v] = nil
		for _, length := range lengths[k] {
			cut := len(text) - length
			if cut < 0 {
				continue
			}
			alike := appends[keyedText{k, text[cut:]}]
			if len(alike) == 0 {
				continue
			} else if memoryBytes -= int64(prefixBytes + makerBytes*len(alike)); memoryBytes < 0 || ctx.Err() != nil {
				return nil, false
			}
			from, operand := p.valueID(k, history.Some(text[:cut])), p.cells[alike[0]].put
			texts[from], work, p.extensions[extension{from, operand}] = text[:cut], append(work, from), v
			if cut == 0 {
				p.extensions[extension{p.keys[k].absent, operand}] = v
			}
			for _, ci := range alike {
				makers[v] = append(makers[v], maker{ci, from})
			}
		}
	}
	return makers, true
}
