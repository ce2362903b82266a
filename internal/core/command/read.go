package command

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

func read(v view, c *Command, now time.Duration, r *Reply) {
	switch c.Verb {
	case Get:
		addValues(v, c.Keys, r)
	case Exists:
		for _, key := range c.Keys {
			if _, _, present := v.Get(key); present {
				r.Int++
			}
		}
	case TTL:
		r.Int = millisLeft(v, c.Keys[0], now)
	case Length:
		value, _, _ := v.Get(c.Keys[0])
		r.Int = int64(len(value.Bytes()))
	default:
		r.Err = Malformed
	}
}

func addValues(v view, keys [][]byte, r *Reply) {
	total := 0
	for _, key := range keys {
		value, _, present := v.Get(key)
		if total += len(value.Bytes()); total > ReplyBytesMax {
			r.fail(ReplyTooLarge)
			return
		}
		r.add(value, present)
	}
}

func millisLeft(v view, key []byte, now time.Duration) int64 {
	switch _, expiry, present := v.Get(key); {
	case !present:
		return -2
	case expiry == kv.Never:
		return -1
	default:
		return max(expiry-kv.MillisUp(now), 0)
	}
}
