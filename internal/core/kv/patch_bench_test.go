package kv

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"testing"
)

// BenchmarkCheckpointBytes reports how many bytes each design of checkpoints would write for a byte of log. Only patches are really written,
// with a whole snapshot when package disk would take one. The slots have as many tickets as those of a node with 250 million.
func BenchmarkCheckpointBytes(b *testing.B) {
	const tickets, slots, rounds = 1_000_000, 64, 70
	draws := map[string]func(r *rand.Rand, written int) int{
		"uniform":  func(r *rand.Rand, _ int) int { return r.IntN(tickets) },
		"zipf 1.0": func(r *rand.Rand, _ int) int { return int(math.Pow(tickets, r.Float64())) },
		"newest":   func(r *rand.Rand, written int) int { return tickets + written/4 - r.IntN(1000) }, // Each is written about four times.
	}
	for name, draw := range draws {
		for _, roundParts := range []int{8, 32} {
			b.Run(fmt.Sprintf("%s/a round is 1:%d", name, roundParts), func(b *testing.B) {
				s, random, written := New(), rand.New(rand.NewPCG(1, 1)), 0
				defer s.Close()
				var log, whole, bySlot, byPage, patches, chain, files float64
				put := func(ticket int) (*table, uint32, []byte) {
					e := Effect{Kind: Put, Slot: uint16(ticket % slots), Key: fmt.Appendf(nil, "tickets:%012d", ticket), Value: holder[:96]}
					entry, slot := e.append(nil), s.openSlot(e.Slot)
					s.Apply(entry)
					log += float64(len(entry))
					return &slot.keys, rankOf(slot.seed, e.Key), e.Key
				}
				for ticket := range tickets {
					put(ticket)
				}
				log, chain = 0, log
				for range rounds {
					s.NoteChangesSince(1)
					tables, pages := map[*table]bool{}, map[*page]bool{}
					for range tickets / roundParts {
						t, rank, key := put(draw(random, written))
						tables[t], pages[t.pages[t.pageOf(rank, key)]], written = true, true, written+1
					}
					for t := range tables {
						bySlot += float64(t.bytes - indexBytes*int64(t.records))
					}
					for p := range pages {
						byPage += float64(p.live)
					}
					frozen := s.FreezeAsCheckpoint(1)
					size := float64(s.Size() - indexBytes*int64(s.Keys()))
					patch, _ := frozen.Patch().WriteTo(io.Discard)
					frozen.End()
					saved := float64(patch)
					if chain, files = chain+saved, files+1; chain > 2*float64(s.Size()) || files == 64 {
						saved, chain, files = size, size, 0
					}
					whole, patches = whole+size, patches+saved
				}
				for design, bytes := range map[string]float64{"whole": whole, "by-slot": bySlot, "by-page": byPage, "patches": patches} {
					b.ReportMetric(bytes/log, design)
				}
			})
		}
	}
}
