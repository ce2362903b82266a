package kv

// A lookup is a chain of cache misses: the page, its entry, the record. Those of one lookup must wait
// for each other, but those of several need not. So before a run of entries is applied, all of its
// keys take each step together, in loops so short that the processor has many under way at once.

const prefetchKeysMax = 32

// ApplyAll is Apply for each entry, but quicker.
func (s *State) ApplyAll(entries [][]byte) {
	for len(entries) > 0 {
		ranks, n := make([]uint64, 0, prefetchKeysMax), 0
		for ; n < len(entries) && len(ranks) < prefetchKeysMax; n++ {
			for e := range Effects(entries[n]) {
				if len(ranks) == prefetchKeysMax {
					break
				}
				if e.Kind == Put || e.Kind == Remove || e.Kind == Renew {
					ranks = append(ranks, rankOf(e.Key))
				}
			}
		}
		s.keys.prefetch(ranks)
		for _, entry := range entries[:n] {
			s.Apply(entry)
		}
		entries = entries[n:]
	}
}

// prefetch only reads. Go has no instruction for it, so what it reads is added up and kept.
func (t *table) prefetch(ranks []uint64) {
	if len(ranks) < 2 || t.records == 0 {
		return
	}
	var at, near [prefetchKeysMax]int
	sum := 0
	for i, rank := range ranks {
		at[i] = t.pageOf(rank, nil)
	}
	for i := range ranks {
		p := t.pages[at[i]]
		sum += len(p.entries) + p.schedule
	}
	for i, rank := range ranks {
		entries := t.pages[at[i]].entries
		near[i] = min(t.guess(at[i], rank), len(entries)-1)
		for j := max(0, near[i]-8); j < min(len(entries), near[i]+9); j += 2 {
			sum += int(entries[j].size)
		}
	}
	for i, rank := range ranks {
		entries, j := t.pages[at[i]].entries, near[i]
		for j > 0 && entries[j].rank > rank {
			j--
		}
		for j < len(entries)-1 && entries[j].rank < rank {
			j++
		}
		near[i] = j
	}
	for i := range ranks {
		p := t.pages[at[i]]
		e := p.entries[near[i]]
		sum += int(p.data[e.offset]) + int(p.data[e.offset+e.size-1])
	}
	t.prefetched = sum
}
