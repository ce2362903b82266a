package kv

import (
	"io"
	"time"
)

// A leader asks for a digest by an entry whose first stamp has a key. Every replica hashes its state just after that entry.

var digestKey = []byte{1}

// AskForDigest opens such an entry, at a time that would do for Stamp. No other may be open.
func (o *Overlay) AskForDigest(now time.Duration) {
	o.entry, o.stamped = Effect{Kind: Stamp, Key: digestKey, N: uint64(now)}.append(o.entry), now
}

// AsksForDigest is asked of every entry, so it reads only the first effect's kind and the length of its key.
func AsksForDigest(entry []byte) bool {
	return len(entry) > 1 && Kind(entry[0]) == Stamp && entry[1] != 0
}

// Compared returns the snapshot that must be the same on every replica. It leaves out only what is known of tokens.
// An earlier release's snapshot has those in another order or not at all, so after an upgrade they depend on when each replica took it.
func (f *Frozen) Compared() io.WriterTo {
	rest := *f
	rest.ran, rest.retries = tokenTimes{}, nil
	return &rest
}
