package kv

import "github.com/harrowgate/tappet/internal/prefetch"

// A lookup is a chain of about six cache misses, each of which waits for the last. A Prefetcher follows many chains
// a link at a time, so that their misses overlap, and the lookups that come next find all in the cache.
// It changes nothing. The zero value is ready.
type Prefetcher struct {
	probes []probe
}

// prefetchMax is about as many misses as a processor can have under way, twice over.
const prefetchMax = 32

type probe struct {
	table *table
	rank  uint64
	at, n int // the pages that are left, and then the entries
	contents
}

// Fetch names a key that is about to be looked up. The state must not change before Run.
func (p *Prefetcher) Fetch(tx Tx, key []byte) { p.fetch(tx.committed(), key) }

func (p *Prefetcher) fetch(s *slot, key []byte) (rank uint64) {
	if s.keys.records > 0 && !p.Full() {
		rank = hashOf(s.seed, key)
		p.probes = append(p.probes, probe{table: &s.keys, rank: rank, n: len(s.keys.lows)})
	}
	return rank
}

// Full reports whether Fetch would do nothing more.
func (p *Prefetcher) Full() bool { return len(p.probes) == prefetchMax }

// Run loads what the lookups will read, and forgets them.
func (p *Prefetcher) Run() {
	probes := p.probes
	for widest := 2; widest > 1; {
		widest = 1
		for i := range probes {
			k := &probes[i]
			k.at, k.n = k.at+k.n/2*below(k.table.lows[k.at+k.n/2], k.rank+1), k.n-k.n/2
			widest = max(widest, k.n)
		}
	}
	for i := range probes {
		prefetch.Value(probes[i].table.pages[probes[i].at])
	}
	for i := range probes {
		k := &probes[i]
		k.contents, k.at = k.table.pages[k.at].contents, k.table.guess(k.at, k.rank)
		prefetch.Start(k.entries[max(0, k.at-4):])
	}
	for i := range probes {
		k := &probes[i]
		for k.at > 0 && k.entries[k.at].rank > k.rank {
			k.at--
		}
		for k.at < len(k.entries)-1 && k.entries[k.at].rank < k.rank {
			k.at++
		}
		e := k.entries[k.at]
		prefetch.Start(k.data[e.offset : e.offset : e.offset+e.size])
	}
	clear(probes)
	p.probes = probes[:0]
}
