package kv

import (
	"bytes"
	"encoding/binary"
)

// A window is the effects that have been decoded ahead. Their keys are fetched into the cache together, and all the edits of
// one collection are applied as a run, in the place of the first. Scripts that crowd on a few keys take turns with them, and each
// edit by itself would have to find its key, copy the collection out of its page, and find room for it again.
type window []Effect

const windowMax = 128

// windowLength is less for a small state. It keeps its window, and a node may have thousands.
func (s *State) windowLength() int {
	if s.keys.bytes < 128<<10 {
		return windowMax / 2
	}
	return windowMax
}

// after returns the next edit of a run, or nil.
func (w window) after(e *Effect) *Effect {
	if e.next == 0 {
		return nil
	}
	return &w[e.next]
}

// link joins edits into runs, and appends the places of the effects that begin one or stand alone.
//
// An edit passes only effects that cannot depend on it, nor it on them: those on one other key, retry records, and stamps.
// Its key had not expired at its own stamp, so it had not at an earlier one either.
func (w window) link(firsts []uint8) []uint8 {
	var latest [256]uint8 // For each hash of a key, this is one more than the place of the last effect that had it.
	passable := uint8(0)  // No edit may pass the effects before this place.
	for i := range w {
		e, place := &w[i], uint8(i)
		if changes := kinds[e.Kind].changes; changes == oneKey || changes == oneElement {
			cell := &latest[e.keyHash()]
			last := *cell
			if *cell = place + 1; last > passable && e.continues(&w[last-1]) {
				w[last-1].next = place
				continue
			}
		} else if e.Kind != Stamp && e.Kind != Remember {
			passable = place + 1
		}
		firsts = append(firsts, place)
	}
	return firsts
}

// keyHash has no secret, so a simulated run is repeatable. Keys that collide only have shorter runs.
func (e *Effect) keyHash() uint8 {
	const odd = 0x9e3779b97f4a7c15
	hash, key := uint64(e.Slot), e.Key
	for ; len(key) >= 8; key = key[8:] {
		hash = (hash>>32 ^ hash ^ binary.BigEndian.Uint64(key)) * odd
	}
	tail := uint64(0)
	for _, c := range key {
		tail = tail<<8 | uint64(c)
	}
	return uint8((hash>>32 ^ hash ^ tail) * odd >> 56)
}

// continues reports whether both effects edit the same collection.
func (e *Effect) continues(last *Effect) bool {
	return kinds[e.Kind].changes == oneElement && kinds[last.Kind].changes == oneElement && e.Slot == last.Slot && bytes.Equal(e.Key, last.Key)
}

func (s *State) applyWindow() {
	for firsts := s.window.link(make([]uint8, 0, windowMax)); len(firsts) > 0; {
		fetched := s.prefetchFor(firsts)
		for _, place := range firsts[:fetched] {
			e := &s.window[place]
			if apply := kinds[e.Kind].apply; apply != nil {
				apply(s, e)
				continue
			}
			for e != nil {
				e = s.editRun(e)
			}
		}
		firsts = firsts[fetched:]
	}
	clear(s.window)
	s.window = s.window[:0]
}

// prefetchFor returns for how many of the effects at those places it had room. It also gives them the ranks of their keys.
func (s *State) prefetchFor(places []uint8) (n int) {
	var keyed [prefetchMax]uint8
	for ; n < len(places) && !s.prefetcher.Full(); n++ {
		e := &s.window[places[n]]
		if changes := kinds[e.Kind].changes; changes == oneKey || changes == oneElement {
			keyed[len(s.prefetcher.probes)] = places[n]
			s.prefetcher.Fetch(s.Tx(e.Slot), e.Key)
		} else if e.Kind == Remember {
			s.retries.prefetch(e.Key)
		}
	}
	s.prefetcher.load()
	for i := range s.prefetcher.probes {
		s.window[keyed[i]].rank = s.prefetcher.probes[i].rank
	}
	s.prefetcher.forget()
	return n
}
