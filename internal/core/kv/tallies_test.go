package kv

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestTalliesAreReplacedSavedAndForgotten(t *testing.T) {
	s := holdSeats(10)
	var saved savedFiles
	keep := func(hash uint64, isOpen byte, life time.Duration) {
		commit(s, s.now+time.Millisecond, func(d *Draft) {
			d.Remember(Record{Token: TallyToken(7, hash), Slot: 7, Expiry: MillisUp(d.Now() + life), Reply: Value{Small: []byte{isOpen}}})
		})
		saved.add(t, s)
	}
	keep(1, 1, time.Minute)
	keep(2, 1, time.Minute)
	keep(3, 0, time.Second)
	keep(2, 0, time.Second)
	keep(3, 0, time.Second)

	commit(s, s.now+2*time.Second, putting(0, 1, Never))
	saved.add(t, s)
	for hash := range uint64(4) {
		if _, found := s.retries.get(TallyToken(7, hash), s.clock); found != (hash == 1) {
			t.Errorf("the tally %d is kept: %v", hash, found)
		}
	}
	if settled := len(s.retries.tallies.queues[0].data); settled > 0 {
		t.Errorf("an open tally has kept %d bytes of settled ones from being freed", settled)
	}
	commit(s, s.now+time.Hour, putting(0, 1, Never))
	if s.Spent(TallyToken(7, 1).UnixMilli()) {
		t.Error("a tally has closed a time to tokens")
	}
}

func TestTalliesAreWhatAMapWouldHoldInBoundedRoom(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var rs tallyRecords
		var now clock
		type kept struct {
			stored []byte
			expiry int64
		}
		want := map[Token]kept{}
		t.Repeat(map[string]func(*rapid.T){
			"put": func(t *rapid.T) {
				token, kind := TallyToken(rapid.Uint16Range(0, 1).Draw(t, "slot"), rapid.Uint64Range(0, 3).Draw(t, "hash")), rapid.ByteRange(0, 2).Draw(t, "kind")
				want[token] = kept{append([]byte{0, 0, kind}, rapid.SliceOfN(rapid.Byte(), 0, 9).Draw(t, "rows")...), now.expiryAfter(uint64(30 >> kind))}
				rs.put(token, want[token].stored, want[token].expiry)
			},
			"wait": func(t *rapid.T) {
				now.now += time.Duration(rapid.IntRange(0, 5).Draw(t, "millis")) * time.Millisecond
				rs.sweep(now)
				maps.DeleteFunc(want, func(_ Token, k kept) bool { return now.expired(k.expiry) })
				viewed, held := rs.view(), 0
				for _, q := range rs.queues {
					held += len(q.data)
				}
				if n := len(slices.Collect(retryView{viewed}.all())); n != len(want) || held > 2*len(viewed.data) || rs.bytes != int64(len(viewed.data)+n*tallyIndexBytes) {
					t.Fatalf("%d records of %d take %d bytes, and are charged %d", n, len(want), held, rs.bytes)
				}
			},
			"": func(t *rapid.T) {
				for token, k := range want {
					if got, _ := rs.get(token, now); !bytes.Equal(got.Small, k.stored) {
						t.Fatalf("got %v, want %v", got.Small, k.stored)
					}
				}
			},
		})
	})
}
