package kv

import "github.com/harrowgate/tappet/internal/prefetch"

// A lookup is a chain of up to five cache misses, each of which waits for the last: the slot, its list of pages, the page,
// the cell and the record. A Prefetcher follows many chains a link at a time, so that their misses overlap, and the
// lookups that come next find all in the cache. It changes nothing. The zero value is ready.
type Prefetcher struct{ probes []probe }

// prefetchMax is about as many misses as a processor can have under way, twice over.
const prefetchMax = 32

type probe struct {
	table *table
	rank  uint32
	page  *page
}

// Fetch names a key that is about to be looked up. The state must not change before Run.
func (p *Prefetcher) Fetch(tx Tx, key []byte) { p.fetch(tx.committed(), key) }

// fetch also returns the key's rank, or 0 if it had no need of that.
func (p *Prefetcher) fetch(s *slot, key []byte) (rank uint32) {
	if len(s.keys.pages) > 0 && !p.Full() {
		rank = rankOf(s.seed, key)
		p.probes = append(p.probes, probe{table: &s.keys, rank: rank})
	}
	return rank
}

// Full reports whether Fetch would do nothing more.
func (p *Prefetcher) Full() bool { return len(p.probes) == prefetchMax }

// Run loads what the lookups will read, and forgets them.
func (p *Prefetcher) Run() {
	for i, k := range p.probes {
		p.probes[i].page = k.table.pages[k.table.lastPageOf(k.rank)]
	}
	for _, k := range p.probes {
		prefetch.Value(k.page)
	}
	for _, k := range p.probes {
		near := k.page.cells[k.page.homes.of(k.rank):]
		prefetch.Start(near[:0:min(cellsPrefetched, len(near))])
	}
	for _, k := range p.probes {
		if c := k.page.cells[k.page.start(k.rank)]; c.rank == k.rank {
			prefetch.Start(k.page.bytes(c.extent))
		} else {
			prefetch.Start(k.page.nextRoom())
		}
	}
	clear(p.probes)
	p.probes = p.probes[:0]
}

// cellsPrefetched covers nearly every search, and most of the cells that a new record displaces.
const cellsPrefetched = 7
