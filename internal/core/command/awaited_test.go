package command

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/format"
)

// awaitedAt returns the token of a job queue's write.
func awaitedAt(unixMilli int64, n uint64) kv.Token {
	patient := retry.Call{Terms: retry.Terms{Writes: true, Waiting: retry.Waiting{OutTrouble: true}}}
	return patient.Adopt(tokenAt(unixMilli, n))
}

func voiding(token kv.Token) Batch { return New(Void, string(token[:])) }

// B711.
func TestAGroupThatServesOthersStillKnowsWhetherAnAwaitedWriteRan(t *testing.T) {
	s := newLeader()
	ran, lost, lostToo, plain := awaitedAt(today, 1), awaitedAt(today, 2), awaitedAt(today, 3), tokenAt(today, 4)
	s.advanceAll(0)
	expect(t, s, increment(ran), "1")
	expect(t, s, increment(tokenAt(today+1000, 5)), "2")

	s.advanceAll(14 * time.Minute)
	s.advanceAll(24*time.Hour - time.Minute)
	expect(t, s, increment(ran), "1")
	expect(t, s, voiding(ran), "0")
	expect(t, s, increment(lost), TokenTooOld)
	expect(t, s, voiding(lost), "1")
	expect(t, s, voiding(plain), "0")

	s.advanceAll(24*time.Hour + time.Minute)
	expect(t, s, increment(ran), TokenTooOld)
	expect(t, s, voiding(ran), "0")
	expect(t, s, voiding(lostToo), "0")
	expect(t, s, voiding(lost), "1")
	if s.advanceAll(49 * time.Hour); s.Size() > 100 {
		t.Errorf("%d bytes are left", s.Size())
	}
}

func TestAReplicaVouchesForNoTimeWhoseRecordsItHasMissed(t *testing.T) {
	for name, miss := range map[string]func(*leader) *leader{
		"a snapshot of level 11": func(s *leader) *leader { return reload(t, s) },
		"a recovery":             func(s *leader) *leader { s.SpendUntil(today + 1); return s },
	} {
		t.Run(name, func(t *testing.T) {
			s := newLeader()
			s.advanceAll(0)
			expect(t, s, increment(awaitedAt(today, 1)), "1")
			s.advanceAll(2 * time.Minute)
			s = miss(s)
			s.advanceAll(2 * time.Minute)
			expect(t, s, voiding(awaitedAt(today, 1)), "0")
			expect(t, s, voiding(awaitedAt(today, 2)), "0")
			expect(t, s, voiding(awaitedAt(today+5, 3)), "1")
		})
	}
}

// B711. The group has had no awaited write before the one that is lost.
func TestASnapshotHasTheAwaitedRepliesFromLevel12On(t *testing.T) {
	s, item := newLeader(), strings.Repeat("j", 100_000)
	s.runner.WriteAt(format.Third)
	s.advanceAll(0)
	do(s, cmd("rpush", "q", item, item, item))
	expect(t, s, increment(tokenAt(today+1000, 9)), "1")
	marked, plain, heard := awaitedAt(today, 1), tokenAt(today, 2), awaitedAt(today, 3)
	before := s.logged
	for _, token := range []kv.Token{marked, plain, heard} {
		expect(t, s, forwardedPop(token), "['q' '"+item+"']")
	}
	if logged := s.logged - before; logged > 4*len(item) {
		t.Errorf("three pops logged %d bytes", logged)
	}
	expect(t, s, New(Confirm, string(heard[:])), "OK")
	for _, at := range []time.Duration{time.Second, time.Minute, 14 * time.Minute} {
		s.advanceAll(at)
		loaded := reload(t, s)
		if loaded.Digest() != s.Digest() {
			t.Errorf("after %v, the snapshot differs", at)
		}
		s = loaded
	}
	s.advanceAll(14 * time.Minute)
	expect(t, s, forwardedPop(marked), "['q' '"+item+"']")
	expect(t, s, forwardedPop(plain), "['q' '"+item+"']")
	expect(t, s, forwardedPop(heard), TokenTooOld)
	expect(t, s, voiding(awaitedAt(today, 4)), "1")

	s.advanceAll(25 * time.Hour)
	s = reload(t, s)
	s.advanceAll(25 * time.Hour)
	expect(t, s, voiding(marked), "0")
}

func TestOnlyUnconfirmedRepliesUseUpTheRoomForThem(t *testing.T) {
	for _, confirmed := range []bool{true, false} {
		s, item, early := newLeader(), strings.Repeat("j", 100_000), awaitedAt(today, 1000)
		s.advanceAll(0)
		expect(t, s, increment(early), "1")
		for n := range uint64(200) {
			token := awaitedAt(today, n)
			do(s, cmd("rpush", "q", item))
			if expect(t, s, once(token, cmd("lpop", "q")), "'"+item+"'"); confirmed {
				expect(t, s, New(Confirm, string(token[:])), "OK")
			}
		}
		s.advanceAll(14 * time.Minute) // B711. Until then, large replies crowd out nothing.
		if expect(t, s, increment(early), "1"); !confirmed {
			expect(t, s, once(awaitedAt(today, 0), cmd("lpop", "q")), "'"+item+"'")
		}
		if s.advanceAll(16 * time.Minute); s.Size() > kv.KeptBytesMax+100 {
			t.Errorf("they take %d bytes", s.Size())
		}
		if confirmed {
			expect(t, s, increment(early), "1")
		} else {
			expect(t, s, once(awaitedAt(today, 199), cmd("lpop", "q")), "'"+item+"'")
			expect(t, s, increment(early), TokenTooOld)
			expect(t, s, voiding(early), "0")
		}
	}
}

func TestSmallRepliesThatNobodyConfirmsTakeBoundedRoom(t *testing.T) {
	s, item := newLeader(), strings.Repeat("j", 3000)
	s.advanceAll(0)
	for n := range uint64(4000) {
		do(s, cmd("rpush", "q", item))
		do(s, once(awaitedAt(today, n), cmd("lpop", "q")))
	}
	if s.advanceAll(time.Minute); s.Size() > kv.KeptBytesMax+100 || s.Size() < kv.KeptBytesMax/2 {
		t.Errorf("they take %d bytes", s.Size())
	}
}
