package search

// rings are circular lists over numbered items, each item in at most one. They are Knuth's dancing
// links: an item that was hidden can be put back, so long as that is done in reverse order.
type rings struct {
	links []link // the items, then one head for each list
	items int32
}

type link struct{ prev, next int32 }

func newRings(items, lists int) rings {
	r := rings{links: make([]link, items, items+lists), items: int32(items)}
	r.grow(lists)
	return r
}

func (r *rings) grow(lists int) {
	for head := int32(len(r.links)); head < r.items+int32(lists); head++ {
		r.links = append(r.links, link{head, head})
	}
}

func (r *rings) isItem(i int32) bool    { return i < r.items }
func (r *rings) first(list int32) int32 { return r.links[r.items+list].next }
func (r *rings) last(list int32) int32  { return r.links[r.items+list].prev }

func (r *rings) push(list, i int32) {
	r.links[i] = link{r.last(list), r.items + list}
	r.hide(i, false)
}

func (r *rings) hide(i int32, hidden bool) {
	l := r.links[i]
	if hidden {
		r.links[l.prev].next, r.links[l.next].prev = l.next, l.prev
	} else {
		r.links[l.prev].next, r.links[l.next].prev = i, i
	}
}
