package consensus

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func (l *log) opened() (all []entry) {
	for _, e := range l.entries {
		all = append(all, l.pieces.open(e))
	}
	return all
}

func TestALogHasEachEntrysDataAndNoOtherPiece(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var l log
		var want, lentData [][]byte // The first is that of the entry after the base.
		var lent Entries
		written := byte(0)
		t.Repeat(map[string]func(*rapid.T){
			"append or replace": func(t *rapid.T) {
				written++
				data := bytes.Repeat([]byte{written}, rapid.SampledFrom([]int{0, 0, 1, 300, 20_000, chunkBytesMax, chunkBytesMax + 1, 70_000}).Draw(t, "bytes"))
				kept := max(0, len(want)-rapid.SampledFrom([]int{0, 0, 0, 0, 1, 3}).Draw(t, "replaced"))
				must(l.append(raftEntries(l.base.Index+uint64(kept)+1, 1, func(int) entry { return entry{data: data} })))
				want = append(want[:kept], data)
			},
			"trim": func(t *rapid.T) {
				n := rapid.IntRange(0, min(3, len(want))).Draw(t, "trimmed")
				l.trim(l.base.Index+uint64(n), 0)
				want = want[n:]
			},
			"lend": func(t *rapid.T) {
				n := rapid.IntRange(0, len(want)).Draw(t, "after")
				lent, lentData = l.between(l.base.Index+uint64(n), l.last().Index), slices.Clone(want[n:])
			},
			"": func(t *rapid.T) {
				var got [][]byte
				for _, data := range lent.All() {
					got = append(got, data)
				}
				same := func(e entry, data []byte) bool { return bytes.Equal(e.data, data) }
				if !slices.EqualFunc(l.opened(), want, same) || !slices.EqualFunc(got, lentData, bytes.Equal) {
					t.Fatal("an entry has other data")
				}
				for i, piece := range l.pieces.all {
					uses := func(e logged) bool { return e.piece == l.pieces.first+i && (e.bytes > 0 || piece == nil) }
					if !slices.ContainsFunc(l.entries, uses) {
						t.Fatalf("no entry needs a piece of %d bytes", len(piece))
					}
				}
			},
		})
	})
}
