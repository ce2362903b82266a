package kv

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"
)

func TestARetryLogFindsEachTokensLatestRecordUntilItExpires(t *testing.T) {
	for name, skewMillis := range map[string]int64{"clocks that agree": 1, "clocks that differ": 2 * RetryWindowMillis} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(3, 4))
			var log retryLog
			var now clock
			var tokens []Token
			want, larges := map[Token][]record{}, []*Large{nil, nil, {bytes: large}, {bytes: large}}
			for step := range 60_000 {
				now.now += time.Duration(random.IntN(1+step/10_000%2*20)) * time.Millisecond // Bursts and trickles take turns.
				log.sweep(now)
				token := tokenAt(today+now.now.Milliseconds()+random.Int64N(skewMillis), uint64(step))
				if step > 100 && random.IntN(20) == 0 { // A slot that comes back brings its records again.
					token = pick(random, tokens[step-100:]...)
				}
				r := record{expiry: now.expiryAfter(1 + random.Uint64N(9000))}
				r.value = Value{Small: bytes.Repeat([]byte{byte(step)}, random.IntN(pick(random, 3, 50, 50, 1000))), Large: pick(random, larges...)}
				log.add(token, r.value.Small, r.expiry, now)
				if r.value.Large != nil {
					log.attach(token, r.value.Large, now)
				}
				tokens, want[token] = append(tokens, token), append(want[token], r)

				asked := pick(random, tokens[max(0, step-2000):]...)
				checkRecall(t, &log, asked, want[asked], now)
				checkRecall(t, &log, tokenAt(asked.UnixMilli(), 1<<40), nil, now)
			}
			log.sweep(clock{now.now + 9*time.Second})
			if len(log.segments) != 0 || log.records != 0 || log.bytes != 0 || log.largeBytes != 0 {
				t.Errorf("in the end it has %+v", log)
			}
		})
	}
}

func checkRecall(t *testing.T, log *retryLog, token Token, records []record, now clock) {
	t.Helper()
	var want record
	for _, r := range records {
		if !now.expired(r.expiry) {
			want = r
		}
	}
	got, found := log.get(token, now)
	if found != (want.expiry > 0) || !bytes.Equal(got.Small, want.value.Small) || got.Large != want.value.Large {
		t.Fatalf("at %v, token %x has %v, not %v", now.now, token, got, want.value)
	}
}

func TestARetryLogHasFewSegmentsAndLittleUnusedMemory(t *testing.T) {
	var log retryLog
	for i := range 300_000 {
		now := clock{time.Duration(i) * 300 * time.Microsecond}
		log.sweep(now)
		log.add(tokenAt(today, uint64(i)), make([]byte, 30), now.expiryAfter(RetryWindowMillis), now)
	}
	var held int64
	for _, s := range log.segments {
		held += int64(cap(s.data) + 4*len(s.index))
	}
	if len(log.segments) > 2*segmentShare || log.records > 110_000 || held > log.bytes*9/8 || held < log.bytes*7/8 {
		t.Errorf("%d records count as %d bytes, and hold %d in %d segments", log.records, log.bytes, held, len(log.segments))
	}
}

func TestATrickleOfRecordsDoesNotKeepThoseOfABurst(t *testing.T) {
	s := holdSeats(20_000)
	for second := range 40 {
		commit(s, time.Duration(second)*time.Second, func(d *Draft) {
			d.Remember(Record{Token: tokenAt(today+1, uint64(second)), Expiry: d.expiryAfter(RetryWindowMillis)})
		})
	}
	if s.retries.records > 32 {
		t.Errorf("%d records are left", s.retries.records)
	}
}

func TestASegmentStaysWithinItsIndexAndItsOffsets(t *testing.T) {
	for _, smallBytes := range []int{0, RecordBytesMax} {
		log := retryLog{bytes: 1 << 30}
		for i := uint64(0); len(log.segments) < 2; i++ {
			log.add(tokenAt(today, i), make([]byte, smallBytes), 1, clock{})
			if s := log.segments[0]; len(s.data) > segmentBytesMax || s.records == len(s.index) {
				t.Fatalf("it has %d records in %d bytes", s.records, len(s.data))
			}
		}
		for range log.view().all() {
			break // An export does so at an error.
		}
	}
}

func TestALargeValueIsAttachedOnlyToARecordThatHasNone(t *testing.T) {
	var log retryLog
	token, value := tokenAt(today, 0), &Large{bytes: large}
	log.attach(token, value, clock{})
	log.add(token, nil, 1, clock{})
	log.attach(token, value, clock{})
	log.attach(token, value, clock{})
	if value.records != 1 {
		t.Errorf("%d records refer to it", value.records)
	}
}
