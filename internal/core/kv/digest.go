package kv

import (
	"io"
	"time"

	"github.com/cespare/xxhash/v2"
)

// A leader asks for a digest by an entry whose first stamp has a key. Every replica hashes its state just after that entry.

// The key says what the digest covers.
const withoutRecords, withRecords = 1, 2

// AskForDigest opens such an entry, at a time that would do for Stamp. No other may be open.
func (o *Overlay) AskForDigest(now time.Duration, records bool) {
	key := []byte{withoutRecords}
	if records {
		key[0] = withRecords
	}
	o.entry, o.stamped = Effect{Kind: Stamp, Key: key, N: uint64(now)}.append(o.entry), now
}

// AsksForDigest is asked of every entry, so it reads only the first effect's kind and the length of its key.
func AsksForDigest(entry []byte) bool {
	return len(entry) > 1 && Kind(entry[0]) == Stamp && entry[1] != 0
}

// Compared returns the snapshot that must be the same on every replica, for the entry that has asked. It leaves out the times of spent tokens.
// A snapshot from before release 1.0 has those in another form, so they may depend for good on when each replica took its last such one.
// It leaves out the awaited records too, which may differ from before format level 12.
func (f *Frozen) Compared(entry []byte) io.WriterTo { return f.comparable(entry[2] == withRecords) }

// comparable is like Compared, with or without the retry records.
func (f *Frozen) comparable(records bool) io.WriterTo {
	rest := *f
	rest.notes.set(sourceNote, nil)
	if rest.ran, rest.awaited = (tokenTimes{}), (awaitedView{}); !records {
		rest.retries = nil
	}
	return &rest
}

// ComparedDigest is what a host makes of Compared. It reads the whole state.
func (s *State) ComparedDigest(entry []byte) uint64 { return digestOf(s.view().Compared(entry)) }

// DigestOfData leaves out the retry records too, so it can be compared at any position, and not only where a leader has asked.
func (s *State) DigestOfData() uint64 { return digestOf(s.view().comparable(false)) }

func digestOf(snapshot io.WriterTo) uint64 {
	hash := xxhash.New()
	_, _ = snapshot.WriteTo(hash) // A hash never fails.
	return hash.Sum64()
}
