package kv

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
)

// The table must work, in bounded pages, however badly ranks are spread: that is the defence
// against keys picked to collide.
func TestTableUnderChurn(t *testing.T) {
	ranks := map[string]func(id int) uint64{
		"even":      func(id int) uint64 { return uint64(id) * 0x9e3779b97f4a7c15 },
		"ascending": func(id int) uint64 { return uint64(id) },
		"clumped":   func(id int) uint64 { return uint64(id%7) << 61 },
		"all equal": func(int) uint64 { return 0 },
	}
	for name, rank := range ranks {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 2))
			table := &New().openSlot(0).keys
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
				frozen = &Frozen{slots: []frozenSlot{{keys: table.view(true)}}}
				frozenBytes = snapshot(frozen)
			}
		})
	}
}

func checkShape(t *testing.T, table *table, records int) {
	t.Helper()
	var last record
	var size int64
	for r := range table.from(0) {
		if last.key != nil && cmp.Or(cmp.Compare(last.rank, r.rank), bytes.Compare(last.key, r.key)) >= 0 {
			t.Fatalf("%s is before %s", last.key, r.key)
		}
		last, size = r, size+int64(entryBytes+recordSize(r.key, r.value.Small))
		if r.value.Large != nil {
			size += r.value.Large.size()
		}
	}
	if table.records != records || table.expiring != records || table.bytes != size {
		t.Fatalf("counted %d records, %d expiring, %d bytes; want %d and %d bytes", table.records, table.expiring, table.bytes, records, size)
	}
	for i, p := range table.pages {
		exact := *p
		exact.recount()
		if len(p.entries) == 0 || fills(len(p.entries), p.live) || cap(p.data) > 3*p.live+1024 || p.live != exact.live ||
			p.soonest > exact.soonest || p.soonest < table.schedule.soonest() || table.schedule[p.place] != p || table.lows[i] != p.low {
			t.Fatalf("page %d is out of shape: %d entries, %d of %d bytes", i, len(p.entries), p.live, cap(p.data))
		}
	}
}

// The long records are all at one end, so to halve the page once leaves them together.
func TestAPageIsHalvedUntilItsPartsFit(t *testing.T) {
	for _, rank := range []uint64{0, 1000} {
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
	const records = 100 * pageEntriesMax
	table := &New().openSlot(0).keys
	for i := range uint64(records) {
		table.put(i, nil, Value{}, 1)
	}
	for i := range uint64(records) {
		if i%50 > 0 {
			table.remove(i, nil)
		}
	}
	if len(table.pages) > 10 {
		t.Errorf("%d records have %d pages", table.records, len(table.pages))
	}
}

// To append to a page's old memory, gaps and all, could take it past what 16 bits reach.
func TestAFoldedPageHasMemoryOfItsOwn(t *testing.T) {
	table := &New().openSlot(0).keys
	for i := range uint64(pageEntriesMax + 1) {
		table.put(i, nil, Value{}, 1)
	}
	table.view(true)
	for i := uint64(pageEntriesMax); i >= pageEntriesMax*3/4; i-- {
		table.remove(i, nil)
	}
	if len(table.pages) != 1 || table.pages[0].frozen {
		t.Errorf("it has %d pages, and the first is frozen: %v", len(table.pages), table.pages[0].frozen)
	}
}
