package kv

// A Loan is a frozen state whose reader will say when it has finished. Pages that have not changed by then need never be copied.
type Loan struct {
	*Frozen
	state *State
	epoch uint64
	pages []*page // No earlier reader has these.
}

// Lend is Freeze, for a reader who will finish soon.
func (s *State) Lend() *Loan {
	pages := make([]*page, 0, s.keys.pages)
	for _, slot := range s.slots.from(0) {
		for _, p := range slot.keys.pages {
			if !p.frozen {
				pages = append(pages, p)
			}
		}
	}
	frozen := s.Freeze()
	return &Loan{frozen, s, s.epoch, pages}
}

// End says that the Frozen will not be read again. Like Apply, it needs the state to itself.
func (l *Loan) End() {
	if l.epoch != l.state.epoch { // A later reader has the pages too.
		return
	}
	for _, p := range l.pages {
		p.frozen = false
	}
}
