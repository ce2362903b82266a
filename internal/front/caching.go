package front

import (
	"bytes"

	"github.com/harrowgate/tappet/internal/core/command"
)

// No node tells a client that a key has changed, so no client may cache. Some turn tracking on whether or not their program caches,
// in the mode in which each read must then opt in. That mode is accepted, and the reads that opt in are refused.

const errCaching command.Failure = "ERR client-side caching is not supported, because a cached read is a stale read; read without the cache"

// track is CLIENT TRACKING.
func track(options [][]byte) error {
	if mode := bytes.Join(options, []byte(" ")); !bytes.EqualFold(mode, []byte("off")) && !bytes.EqualFold(mode, []byte("on optin")) {
		return errCaching
	}
	return nil
}

// wouldCache reports whether a command is one that CLIENT CACHING has opted in for: the next that uses data, or all of the next transaction's.
// To refuse only CLIENT CACHING is not enough, since rueidis ignores that reply, and caches the next.
func (c *conn) wouldCache(row *command.Row) bool {
	if !c.caching || row.Flags&(command.Read|command.Write) == 0 {
		return false
	}
	c.caching = c.inMulti()
	return true
}
