package kv

import (
	"github.com/harrowgate/tappet/internal/base/prefetch"
)

// A lookup is a chain of cache misses, each of which waits for the last: the index of slots, the slot, its list of pages, the page,
// the cell and the record. A Prefetcher follows many chains a link at a time, so that their misses overlap, and the
// lookups that come next find all in the cache. It changes nothing. The zero value is ready.
type Prefetcher struct {
	probes []probe
	writes bool // The keys are about to be written.
}

const (
	// prefetchMax is more misses than a processor can have under way, and few enough for all their lines to stay in its cache.
	prefetchMax = 64
	// cellsPrefetched covers nearly every search, and most of the cells that a new record displaces.
	cellsPrefetched = 10
	// A cell does not say how long its record is.
	recordBytesPrefetched = 128
)

type probe struct {
	place **slot // This is in the index, which is the first miss.
	slot  *slot
	key   []byte
	rank  uint32
	page  *page
	cell  cell // It is vacant unless some record has the rank.
	large *Large
}

// Fetch names a key that is about to be looked up. Neither the key nor the state may change before Run.
func (p *Prefetcher) Fetch(tx Tx, key []byte) {
	if !p.Full() {
		p.probes = append(p.probes, probe{})
		k := &p.probes[len(p.probes)-1]
		k.place, k.key, k.cell = tx.state.slots.placeOf(tx.slot), key, vacancy
		prefetch.Value(k.place)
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
		k := &probes[i]
		k.slot = orUnused(k.place)
		prefetch.Value(k.slot)
	}
	for i := range probes {
		if probes[i].loadPageList(); p.writes {
			probes[i].loadStripe()
		}
	}
	for i := range probes {
		probes[i].loadPage()
	}
	for i := range probes {
		probes[i].loadCells()
	}
	for i := range probes {
		probes[i].loadRecord(p.writes)
	}
	anyLarge := false
	for i := range probes {
		anyLarge = probes[i].loadValue() || anyLarge
	}
	if anyLarge {
		p.loadTrees()
	}
}

func (p *Prefetcher) loadTrees() {
	for i := range p.probes {
		if l := p.probes[i].large; l != nil {
			prefetch.Value(l.tree)
		}
	}
	for i := range p.probes {
		if l := p.probes[i].large; l != nil && l.tree != nil {
			l.tree.Prefetch()
		}
	}
}

func (k *probe) loadPageList() {
	prefetch.Start(k.slot.keys.lows)
	prefetch.Start(k.slot.keys.pages)
	k.rank = rankOf(k.slot.seed, k.key)
}

func (k *probe) loadStripe() {
	if s := k.slot.keys.changed.stripes; s != nil {
		prefetch.Value(&s[s.of(k.rank)/64])
	}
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

func (k *probe) loadRecord(writes bool) {
	p := k.page
	if p == nil {
		return
	}
	if c := p.cells()[p.start(k.rank)]; c.rank() == k.rank && !c.vacant() {
		k.cell = c
		p.prefetchAt(c.offset())
	} else if writes {
		if p.prefetchAt(int(p.used)); p.gap != 0 { // A new record is likely to go to one of these.
			p.prefetchAt(int(p.gap) - 1)
		}
	}
}

// loadValue fetches the rest of a record, and reports whether that refers to a large value.
func (k *probe) loadValue() (large bool) {
	if k.cell.vacant() {
		return false
	}
	data := k.page.data()
	l := layoutOf(data, k.cell)
	if place := l.place(data); place != 0 {
		k.large = k.slot.keys.shelf.at(place)
		prefetch.Value(k.large)
	} else if fetched := k.cell.offset() + recordBytesPrefetched; l.end > fetched {
		prefetch.All(data[fetched:l.end])
	}
	return k.large != nil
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
	prefetch.All(c.data)
}
