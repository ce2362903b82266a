package command

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/wire"

	"github.com/harrowgate/tappet/internal/core/kv"
)

const monday, tuesday kv.BackupID = 1, 2

func restoreSeat(from kv.BackupID, key string) Command {
	return Command{Verb: Set, Keys: keys(key), Values: keys("ann"), Expiry: AfterClose, N: 1000, Backup: from}
}

func TestClosedGroupRunsOnlyItsRestore(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	expect(t, s, restoreSeat(monday, "a"), OtherBackup)
	expect(t, s, Command{Verb: Open, Backup: monday}, OtherBackup)
	expect(t, s, Command{Verb: Close, Backup: monday}, "0")
	expect(t, s, restoreSeat(monday, "a"), "1")
	expect(t, s, Command{Verb: Mark, N: 5, Backup: monday}, "0")
	expect(t, s, Command{Verb: Mark, N: 3, Backup: monday}, "0")

	s = reload(t, s)
	before := s.Digest()
	for _, c := range []Command{
		{Verb: Get, Keys: keys("b")}, {Verb: Scan}, {Verb: Count}, {Verb: Freeze}, {Verb: Open},
		{Verb: Delete, Keys: keys("a")}, increment(tokenAt(today, 1)),
	} {
		expect(t, s, c, Restoring)
	}
	for _, c := range []Command{{Verb: Close}, {Verb: Mark, N: 9}, {Verb: Open}, restoreSeat(0, "b")} {
		c.Backup = tuesday
		expect(t, s, c, OtherBackup)
	}
	expect(t, s, Command{Verb: Close, Backup: monday}, "5")
	if s.Digest() != before {
		t.Fatal("the state changed")
	}
	expect(t, s, Command{Verb: Open, Backup: monday}, "0")
	expect(t, s, increment(tokenAt(today, 1)), "1")
}

func TestOnlyAnEmptyGroupCloses(t *testing.T) {
	s := holdSeats(1)
	expect(t, s, Command{Verb: Close, Backup: monday}, NotEmpty)
	expect(t, s, Command{Verb: Count}, "1")
	s.Advance(stamp{Log: time.Second})
	expect(t, s, Command{Verb: Close, Backup: monday}, "0")
}

func TestNoLateCommandOfARestoreTouchesAnOpenGroup(t *testing.T) {
	s := newLeader()
	restore := []Command{{Verb: Close, Backup: monday}, restoreSeat(monday, "a"), {Verb: Mark, N: 1, Backup: monday}, {Verb: Open, Backup: monday}}
	for _, c := range restore {
		do(s, c)
	}
	expect(t, s, Command{Verb: Delete, Keys: keys("a")}, "1")
	s = reload(t, s)
	for _, c := range restore {
		expect(t, s, c, Restored)
		c.Backup = tuesday
		expect(t, s, c, OtherBackup)
	}
	expect(t, s, Command{Verb: Count}, "0")
}

func TestRestoredHoldsEndTogetherHoweverOftenTheyAreSent(t *testing.T) {
	s := newLeader()
	for i, c := range []Command{
		{Verb: Close, Backup: monday}, restoreSeat(monday, "a"), {Verb: Close, Backup: monday},
		restoreSeat(monday, "b"), restoreSeat(monday, "a"), {Verb: Open, Backup: monday},
	} {
		s.Advance(stamp{Log: time.Minute + time.Duration(i)*100*time.Millisecond})
		do(s, c)
		s = reload(t, s)
	}
	s.Advance(stamp{Log: time.Minute + time.Second - 1})
	expect(t, s, Command{Verb: Count}, "2")
	s.Advance(stamp{Log: time.Minute + time.Second})
	expect(t, s, Command{Verb: Count}, "0")
}

func TestOldTokensStayRefusedThroughASecondRestore(t *testing.T) {
	s := newLeader()
	do(s, Command{Verb: Close, Backup: monday})
	do(s, Command{Verb: Spend, Cursor: uint64(today - 5), N: today, Backup: monday})
	do(s, Command{Verb: Open, Backup: monday})
	if got, want := reload(t, s).Tokens(), (kv.Spans{{From: today - 5, To: today}}); !slices.Equal(got, want) {
		t.Fatalf("tokens in %v, want %v", got, want)
	}
}

func TestAnEarlierVersionsRestoreStillRefusesOldTokens(t *testing.T) {
	s := newLeader()
	s.Advance(stamp{Agreed: today})
	do(s, Command{Verb: Close, Backup: monday})
	do(s, Command{Verb: Open, N: today, Backup: monday})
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
	expect(t, s, Command{Verb: Get, Keys: keys("a", "b")}, "0 'ann' 'bob'")
	expect(t, s, Command{Verb: TTL, Keys: keys("b")}, "60000")
	expect(t, s, increment(tokenAt(today, 1)), TokenTooOld)
	expect(t, s, increment(tokenAt(today+1, 2)), "1")
}

func TestSnapshotOfVersion1Loads(t *testing.T) {
	s, err := load(bytes.NewReader([]byte("\x01" + "\x00\x00\x00\x00\x00" + "\x05\x00\x01aann\x00" + "\x00")))
	if err != nil {
		t.Fatal(err)
	}
	expect(t, s, Command{Verb: Get, Keys: keys("a")}, "0 'ann'")
}

func TestSnapshotOfVersion2Loads(t *testing.T) {
	long, token := bytes.Repeat([]byte("v"), 100_000), tokenAt(today, 1)
	first := Command{Verb: Set, Keys: keys("a"), Values: keys("x"), If: IfAbsent, Previous: true, Token: token}
	series := func(key, value []byte) []byte {
		record := append(wire.AppendBytes(nil, key), value...)
		return append(append(wire.AppendUints(nil, uint64(len(record)), 0), record...), 0)
	}
	retry := binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(first.Append(nil)))
	retry = append(wire.AppendUints(retry, 0, 0, uint64(len(long))+1), long...)
	s, err := load(bytes.NewReader(slices.Concat([]byte{2}, make([]byte, 10), series([]byte("a"), long), series(token[:], retry))))
	if err != nil {
		t.Fatal(err)
	}
	s.Advance(stamp{Agreed: today})
	expect(t, s, Command{Verb: Get, Keys: keys("a")}, "0 '"+string(long)+"'")
	expect(t, s, first, TokenTooOld)
}
