package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/harrowgate/tappet/internal/base/arena"
)

// The table must work, in bounded pages, however badly ranks are spread: that is the defence
// against keys picked to collide.
func TestTableUnderChurn(t *testing.T) {
	ranks := map[string]func(id int) uint32{
		"even":      func(id int) uint32 { return uint32(id) * 0x9e3779b9 },
		"ascending": func(id int) uint32 { return uint32(id) },
		"clumped":   func(id int) uint32 { return uint32(id%7) << 29 },
		"highest":   func(id int) uint32 { return vacancy.rank() - uint32(id%3) },
		"all equal": func(int) uint32 { return 0 },
	}
	for name, rank := range ranks {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			s := New()
			defer s.Close()
			table := &s.openSlot(0).keys
			want := map[int]record{}
			var frozen *Frozen
			var frozenBytes []byte
			for step := range 120_000 {
				id := random.IntN(3000)
				key := fmt.Append(nil, id)
				if filling := step/20_000%2 == 0; random.IntN(20) > 0 == filling {
					size := random.IntN(100)
					if random.IntN(4) == 0 && step > 80_000 { // pages that fill up by bytes
						size = random.IntN(2 * smallBytesMax)
					}
					if random.IntN(300) == 0 {
						size = random.IntN(3 * pageBytesMax)
					}
					r := record{rank(id), key, ValueOf(bytes.Repeat([]byte{byte(step)}, size)), 1 + random.Int64N(1000)}
					table.put(r.rank, key, r.value, r.expiry)
					want[id] = r
				} else {
					table.remove(rank(id), key)
					delete(want, id)
				}
				if step%1000 != 0 {
					continue
				}
				for table.schedule.soonest() <= 100 {
					table.sweep(100)
				}
				for id, r := range want {
					value, expiry, found := table.get(r.rank, r.key)
					if r.expiry <= 100 && !found {
						delete(want, id)
					} else if r.expiry <= 100 || expiry != r.expiry || !bytes.Equal(value.Bytes(), r.value.Bytes()) {
						t.Fatalf("step %d: key %d is wrong", step, id)
					}
				}
				checkShape(t, table, len(want))
				if frozen != nil && !bytes.Equal(snapshot(frozen), frozenBytes) {
					t.Fatalf("step %d: frozen pages changed", step)
				}
				if frozen != nil {
					frozen.End()
				}
				s.Tidy()
				frozen = s.Freeze()
				frozenBytes = snapshot(frozen)
			}
		})
	}
}

func checkShape(t *testing.T, table *table, records int) {
	t.Helper()
	if err := table.check(); err != nil {
		t.Fatal(err)
	}
	if table.records != records || table.expiring != records {
		t.Fatalf("counted %d records and %d expiring; want %d", table.records, table.expiring, records)
	}
	if n := len(table.pages); table.pool.pages != n || table.pool.arena.Blocks() != n || max(cap(table.pages), cap(table.lows), cap(table.schedule)) > 8*n {
		t.Fatalf("its pool counts %d pages and %d blocks, and it has %d, with room for %d", table.pool.pages, table.pool.arena.Blocks(), n, cap(table.pages))
	}
	for _, p := range table.pages {
		if p.wasteful() || p.records > pageRecordsMax || len(p.data()) > 2*int(p.live)+1024 || int(p.cellCount) > 4*int(p.records)+64 {
			t.Fatalf("a page is out of shape: %d records in %d cells, %d of %d bytes", p.records, p.cellCount, p.live, len(p.data()))
		}
	}
}

// The long records are all at one end, so to halve the page once leaves them together.
func TestAPageIsHalvedUntilItsPartsFit(t *testing.T) {
	for _, rank := range []uint32{0, 1000} {
		table := &New().openSlot(0).keys
		table.remove(0, nil)
		for i := range 40 {
			table.put(500, []byte{byte(i)}, Value{}, 1)
		}
		for i := range 8 {
			table.put(rank, bytes.Repeat([]byte{byte(i)}, KeyBytesMax), Value{}, 1)
		}
		checkShape(t, table, 48)
	}
}

func TestPagesThatEmptyAreFoldedTogether(t *testing.T) {
	const records = 100 * pageRecordsMax
	table := &New().openSlot(0).keys
	for i := range uint32(records) {
		table.put(i, nil, Value{}, 1)
	}
	for i := range uint32(records) {
		if i%50 > 0 {
			table.remove(i, nil)
		}
	}
	if len(table.pages) > 10 {
		t.Errorf("%d records have %d pages", table.records, len(table.pages))
	}
}

func TestFoldingLeavesWhatIsFrozenAlone(t *testing.T) {
	s := New()
	table := &s.openSlot(0).keys
	for i := range uint32(pageRecordsMax + 1) {
		table.put(i, nil, Value{}, 1)
	}
	frozen := s.Freeze()
	want := snapshot(frozen)
	for i := uint32(pageRecordsMax); i >= pageRecordsMax*3/4; i-- {
		table.remove(i, nil)
	}
	if len(table.pages) != 1 || s.keys.arena.Shared(&table.pages[0].block) || !bytes.Equal(snapshot(frozen), want) {
		t.Errorf("it has %d pages, the first is still shared, or the snapshot has changed", len(table.pages))
	}
}

func TestRecordsOfOneSizeTakeEachOthersRoom(t *testing.T) {
	table := &New().openSlot(0).keys
	put := func(i uint32) { table.put(i<<24, nil, Value{Small: make([]byte, 60+i%2*40)}, Never) }
	for i := range uint32(100) {
		put(i)
	}
	before := *table.pages[0]
	for i := range uint32(1000) {
		first := i * 7 % 96
		for gone := range uint32(gapsTriedMax) {
			table.remove((first+gone)<<24, nil)
		}
		for _, back := range []uint32{1 - first%2, 3 - first%2, first % 2, 2 + first%2} { // The long ones come first.
			put(first + back)
		}
		if after := table.pages[0]; after.used > before.used || after.block != before.block && !arena.Checked {
			t.Fatalf("round %d: the data has moved, or grown from %d bytes to %d", i, before.used, after.used)
		}
	}
}

func TestARecordOfAnySizeFitsAGapOfAnySize(t *testing.T) {
	for gap := range 50 {
		for size := range 50 {
			table := &New().openSlot(0).keys
			table.put(1, nil, Value{Small: make([]byte, gap)}, Never)
			table.put(2, nil, Value{}, Never)
			table.put(1, nil, Value{Small: make([]byte, size)}, Never)
			if err := table.check(); err != nil {
				t.Fatalf("%d bytes in place of %d: %v", size, gap, err)
			}
		}
	}
}

func TestEvenRanksLieNearTheirHomesInLittleMemory(t *testing.T) {
	const keys = 50_000
	slot := New().openSlot(0)
	for i := range keys {
		slot.put(seat(i), Value{Small: make([]byte, 64)}, Never)
	}
	var displaced, held int
	for _, p := range slot.keys.pages {
		held += len(p.block.Bytes())
		for i, c := range p.cells() {
			if !c.vacant() {
				displaced += i - p.homes.of(c.rank())
			}
		}
	}
	if displaced > 2*keys || held > 105*keys {
		t.Errorf("a key is %.1f cells from its home, and holds %d bytes", float64(displaced)/keys, held/keys)
	}
}

func TestABuilderTakesRecordsInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	b := builder{table: &New().openSlot(0).keys}
	table := b.table
	var all []record
	for i := range 5000 {
		key := fmt.Appendf(nil, "%0*d", pick(random, 1, 1, 1, 127, 128, 1+i/4000*(KeyBytesMax-1)), i)
		rank := uint32(pick(random, i, i, i, i+1, random.IntN(i+1)))
		all = append(all, record{rank, key, ValueOf(large[:pick(random, 0, 9, len(large))]), int64(1 + i)})
		lent := all[i] // A snapshot's reader reuses its buffers.
		lent.key, lent.value.Small = bytes.Clone(key), bytes.Clone(lent.value.Small)
		b.add(lent)
		clear(lent.key)
		copy(lent.value.Small, "reused")
	}
	b.finish()
	checkShape(t, table, len(all))
	for _, r := range all {
		if v, expiry, _ := table.get(r.rank, r.key); expiry != r.expiry || !bytes.Equal(v.Bytes(), r.value.Bytes()) {
			t.Fatalf("%s is wrong", r.key)
		}
	}
}

func TestRetimingReschedulesAndLeavesWhatIsFrozenAlone(t *testing.T) {
	s := New()
	table := &s.openSlot(0).keys
	table.put(1, nil, Value{}, 100)
	table.put(2, nil, Value{}, Never)
	frozen := s.Freeze()
	want := snapshot(frozen)
	table.retime(func(expiry int64) int64 { return expiry / 2 })
	if _, expiry, _ := table.get(2, nil); expiry != Never || s.keys.schedule.soonest() != 50 || !bytes.Equal(snapshot(frozen), want) {
		t.Errorf("the snapshot changed, or they expire at %d and %d", s.keys.schedule.soonest(), expiry)
	}
}

func TestATableThatLosesItsFirstPagesTakesLowRanksAgain(t *testing.T) {
	const records, kept = 20 * pageRecordsMax, pageRecordsMax
	table := &New().openSlot(0).keys
	for range 2 {
		for i := range uint32(records) {
			table.put(i, nil, Value{}, 1)
		}
		checkShape(t, table, records)
		for i := range uint32(records - kept) {
			table.remove(i, nil)
		}
		checkShape(t, table, kept)
	}
	if table.clear(); table.pool.pages != 0 {
		t.Errorf("its pool counts %d pages", table.pool.pages)
	}
}
