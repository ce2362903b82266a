package kv

import (
	"slices"

	"github.com/harrowgate/tappet/internal/base/prefetch"
)

// A lookup is a chain of cache misses, each of which waits for the last: the index of slots, the slot, its list of pages, the page,
// the cell and the record. A Prefetcher follows many chains a link at a time, so that their misses overlap, and the
// lookups that come next find all in the cache. It changes nothing. The zero value is ready.
type Prefetcher struct{ probes []probe }

const (
	// prefetchMax is more misses than a processor can have under way, and few enough for all their lines to stay in its cache.
	prefetchMax = 64
	// cellsPrefetched covers nearly every search, and most of the cells that a new record displaces.
	cellsPrefetched = 10
	// A cell does not say how long its record is.
	recordBytesPrefetched = 128
)

type probe struct {
	slot *slot
	key  []byte
	rank uint32
	page *page
}

// Fetch names a key that is about to be looked up. Neither the key nor the state may change before Run.
func (p *Prefetcher) Fetch(tx Tx, key []byte) {
	if !p.Full() {
		p.probes = append(p.probes, probe{slot: tx.committed(), key: key})
	}
}

// Full reports whether Fetch would do nothing more.
func (p *Prefetcher) Full() bool { return len(p.probes) == prefetchMax }

// Run loads what the lookups will read, and forgets them.
func (p *Prefetcher) Run() {
	p.load()
	p.forget()
}

func (p *Prefetcher) forget() {
	clear(p.probes)
	p.probes = p.probes[:0]
}

func (p *Prefetcher) load() {
	probes := p.probes
	for i := range probes {
		prefetch.Value(probes[i].slot)
	}
	for i := range probes {
		probes[i].loadPageList()
	}
	for i := range probes {
		probes[i].loadPage()
	}
	for i := range probes {
		probes[i].loadCells()
	}
	for i := range probes {
		probes[i].loadRecord()
	}
}

func (k *probe) loadPageList() {
	prefetch.Start(k.slot.keys.lows)
	prefetch.Start(k.slot.keys.pages)
	k.rank = rankOf(k.slot.seed, k.key)
}

func (k *probe) loadPage() {
	if keys := &k.slot.keys; len(keys.pages) > 0 {
		k.page = keys.pages[keys.lastPageOf(k.rank)]
		prefetch.Value(k.page)
	}
}

func (k *probe) loadCells() {
	if k.page != nil {
		near := k.page.cells()[k.page.homes.of(k.rank):]
		prefetch.Start(near[:0:min(cellsPrefetched, len(near))])
	}
}

func (k *probe) loadRecord() {
	p := k.page
	if p == nil {
		return
	}
	if c := p.cells()[p.start(k.rank)]; c.rank() == k.rank && !c.vacant() {
		p.prefetchAt(c.offset())
		return
	}
	if p.prefetchAt(int(p.used)); p.gap != 0 { // A new record is likely to go to one of these.
		p.prefetchAt(int(p.gap) - 1)
	}
}

func (p *page) prefetchAt(offset int) {
	data := p.data()[offset:]
	prefetch.Start(data[:0:min(recordBytesPrefetched, len(data))])
}

// prefetchExpiries loads those that the records have.
func (c *contents) prefetchExpiries() {
	for _, at := range c.cells {
		if at.expiring() == 1 {
			prefetch.Value(&c.data[at.offset()])
		}
	}
}

// prefetch loads all of a page's records. They are about to be read in an order that the processor cannot guess.
func (c *contents) prefetch() {
	for part := range slices.Chunk(c.data, 128) {
		prefetch.Start(part)
	}
}
