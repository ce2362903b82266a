package command

import (
	"bytes"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/wire"

	"github.com/harrowgate/tappet/internal/core/kv"
)

const monday, tuesday kv.BackupID = 1, 2

func restoreSeat(from kv.BackupID, key string) Batch {
	return restoring(from, cmd(Fill, key, "ann", 1000))
}

func TestClosedGroupRunsOnlyItsRestore(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	expect(t, s, restoreSeat(monday, "a"), OtherBackup)
	expect(t, s, restoring(monday, cmd(Open)), OtherBackup)
	expect(t, s, restoring(monday, cmd(Close)), "0")
	expect(t, s, restoreSeat(monday, "a"), "OK")
	expect(t, s, restoring(monday, cmd(Mark, 5)), "OK")
	expect(t, s, restoring(monday, cmd(Mark, 3)), "OK")

	s = reload(t, s)
	before := s.Digest()
	for _, c := range []Batch{
		cmd("get", "b"), cmd(Scan, 0, 0, 0), cmd(CountSlots, 0), cmd(FlushSlots, 0), cmd(Count), cmd(Freeze), cmd(Open),
		cmd("del", "a"), increment(tokenAt(today, 1)),
	} {
		expect(t, s, c, Restoring)
	}
	for _, c := range []Batch{cmd(Close), cmd(Mark, 9), cmd(Open), restoreSeat(0, "b")} {
		c.Backup = tuesday
		expect(t, s, c, OtherBackup)
	}
	expect(t, s, restoring(monday, cmd(Close)), "5")
	if s.Digest() != before {
		t.Fatal("the state changed")
	}
	expect(t, s, restoring(monday, cmd(Open)), "OK")
	expect(t, s, increment(tokenAt(today, 1)), "1")
}

func TestOnlyAnEmptyGroupCloses(t *testing.T) {
	s := holdSeats(1)
	expect(t, s, restoring(monday, cmd(Close)), NotEmpty)
	expect(t, s, cmd(Count), "1")
	s.Advance(stamp{Log: time.Second})
	expect(t, s, restoring(monday, cmd(Close)), "0")
}

func TestNoLateCommandOfARestoreTouchesAnOpenGroup(t *testing.T) {
	s := newLeader()
	restore := []Batch{restoring(monday, cmd(Close)), restoreSeat(monday, "a"), restoring(monday, cmd(Mark, 1)), restoring(monday, cmd(Open))}
	for _, c := range restore {
		do(s, c)
	}
	expect(t, s, cmd("del", "a"), "1")
	s = reload(t, s)
	for _, c := range restore {
		expect(t, s, c, Restored)
		c.Backup = tuesday
		expect(t, s, c, OtherBackup)
	}
	expect(t, s, cmd(Count), "0")
}

func TestRestoredHoldsEndTogetherHoweverOftenTheyAreSent(t *testing.T) {
	s := newLeader()
	for i, c := range []Batch{
		restoring(monday, cmd(Close)), restoreSeat(monday, "a"), restoring(monday, cmd(Close)),
		restoreSeat(monday, "b"), restoreSeat(monday, "a"), restoring(monday, cmd(Open)),
	} {
		s.Advance(stamp{Log: time.Minute + time.Duration(i)*100*time.Millisecond})
		do(s, c)
		s = reload(t, s)
	}
	s.Advance(stamp{Log: time.Minute + time.Second - 1})
	expect(t, s, cmd(Count), "2")
	s.Advance(stamp{Log: time.Minute + time.Second})
	expect(t, s, cmd(Count), "0")
}

func TestOldTokensStayRefusedThroughASecondRestore(t *testing.T) {
	s := newLeader()
	do(s, restoring(monday, cmd(Close)))
	do(s, restoring(monday, cmd(Spend, today-5, today)))
	do(s, restoring(monday, cmd(Open)))
	if got, want := reload(t, s).Tokens(), (kv.Spans{{From: today - 5, To: today}}); !slices.Equal(got, want) {
		t.Fatalf("tokens in %v, want %v", got, want)
	}
}

func TestARestoreRefusesTheTokensThatItHasSpent(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	do(s, restoring(monday, cmd(Close)))
	do(s, restoring(monday, cmd(Spend, 0, today-1)))
	do(s, restoring(monday, cmd(Open)))
	expect(t, s, increment(tokenAt(today-1, 1)), TokenTooOld)
	expect(t, s, increment(tokenAt(today, 2)), "1")
}

// The record is past its expiry, and was kept only as the watermark had yet to reach it.
func TestSnapshotOfVersion3KeepsItsTokensFromRunning(t *testing.T) {
	token := tokenAt(today+5, 1)
	record := append(wire.AppendBytes(nil, token[:]), make([]byte, 10)...)
	s, err := load(bytes.NewReader(slices.Concat(
		wire.AppendUints(nil, 3, uint64(time.Minute), 0, uint64(today), uint64(today), uint64(today+5), 0),
		[]byte{0, 0, 0, 0}, []byte{0}, wire.AppendUints(nil, uint64(len(record)), 30_001, 0), record, []byte{0})))
	if err != nil {
		t.Fatal(err)
	}
	s.Advance(stamp{Agreed: today})
	expect(t, s, increment(tokenAt(today-1, 2)), TokenTooOld)
	expect(t, s, increment(token), TokenTooOld)
	expect(t, s, increment(tokenAt(today, 3)), "1")
}

// The last version whose leaders logged commands wrote this: "a" for good, and "b" for a minute with a token.
func TestSnapshotOfVersion4Loads(t *testing.T) {
	saved, _ := hex.DecodeString("048094ebdc0380a0f1c2b13480a0f1c2b134e8e78ebdcecbffffff01000000000180a0f1c2b13480a0f1c2b13498f2010005c9dc03000162626f620500000161616e6e001b99f201001001a3185c500079b10000000000000001c3fcc543863b2c42000200")
	s, err := load(bytes.NewReader(saved))
	if err != nil {
		t.Fatal(err)
	}
	s.Advance(stamp{Agreed: today})
	expect(t, s, cmd("get", "a"), "'ann'")
	expect(t, s, cmd("get", "b"), "'bob'")
	expect(t, s, cmd("pttl", "b"), "60000")
	expect(t, s, increment(tokenAt(today, 1)), TokenTooOld)
	expect(t, s, increment(tokenAt(today+1, 2)), "1")
}

func TestSnapshotOfVersion1Loads(t *testing.T) {
	s, err := load(bytes.NewReader([]byte("\x01" + "\x00\x00\x00\x00\x00" + "\x05\x00\x01aann\x00" + "\x00")))
	if err != nil {
		t.Fatal(err)
	}
	expect(t, s, cmd("get", "a"), "'ann'")
}

func TestSnapshotOfVersion2Loads(t *testing.T) {
	long, token := bytes.Repeat([]byte("v"), 100_000), tokenAt(today, 1)
	first := once(token, cmd("set", "a", "x", "nx", "get"))
	series := func(key, value []byte) []byte {
		record := append(wire.AppendBytes(nil, key), value...)
		return append(append(wire.AppendUints(nil, uint64(len(record)), 0), record...), 0)
	}
	retry := []byte("an XXH64")
	retry = append(wire.AppendUints(retry, 0, 0, uint64(len(long))+1), long...)
	s, err := load(bytes.NewReader(slices.Concat([]byte{2}, make([]byte, 10), series([]byte("a"), long), series(token[:], retry))))
	if err != nil {
		t.Fatal(err)
	}
	s.Advance(stamp{Agreed: today})
	expect(t, s, cmd("get", "a"), "'"+string(long)+"'")
	expect(t, s, first, TokenTooOld)
}
