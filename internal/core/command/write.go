package command

import (
	"bytes"
	"math"
	"strconv"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// write settles all that can refuse a command before it changes anything.
func (x *Runner) write(d *kv.Draft, c *Command, r *Reply) {
	if c.Previous {
		if addValues(d, c.Keys, r); r.Err != OK {
			return
		}
	}
	expiry := x.expiryOf(d, c)
	if c.If != Always {
		for _, key := range c.Keys {
			if !holds(d, c, key, expiry) {
				return
			}
		}
	}
	switch c.Verb {
	case Set:
		for i, key := range c.Keys {
			if c.Expiry == Keep {
				_, expiry, _ = d.Get(key)
			}
			d.Put(key, c.Values[i], expiry)
		}
		r.Int = 1
	case Delete:
		for _, key := range c.Keys {
			if d.Delete(key) {
				r.Int++
			}
		}
	case Incr:
		if r.Int, r.Err = x.add(d, c.Keys[0], c.N); r.Err != OK {
			r.fail(r.Err)
		}
	case Expire:
		if _, _, present := d.Get(c.Keys[0]); present {
			if c.Expiry != Keep {
				d.Expire(c.Keys[0], expiry)
			}
			r.Int = 1
		}
	default:
		r.Int, r.Err = restore(d, c)
	}
}

// holds reports whether key meets the condition of c, which would give it the proposed expiry.
func holds(d *kv.Draft, c *Command, key []byte, proposed int64) bool {
	v, expiry, present := d.Get(key)
	switch c.If {
	case IfAbsent:
		return !present
	case IfEqual:
		return present && bytes.Equal(v.Bytes(), c.Expect)
	case IfDiffers:
		return !present || !bytes.Equal(v.Bytes(), c.Expect)
	case IfLasting:
		return present && expiry == kv.Never
	case IfExpiring:
		return expiry != kv.Never
	case IfExtends:
		return proposed > expiry
	case IfShortens:
		return present && proposed < expiry
	case IfShortensXX:
		return expiry != kv.Never && proposed < expiry
	}
	return present
}

// expiryOf puts a command's expiry in log time. This is the only use of the leader's wall clock,
// so no later step of it can move the end of a hold.
func (x *Runner) expiryOf(d *kv.Draft, c *Command) int64 {
	from, millis := kv.MillisUp(d.Now()), c.N
	switch c.Expiry {
	case Never, Keep:
		return kv.Never
	case AfterClose:
		from = d.Restoration().ClosedAt
	case At:
		from, millis = x.wall+x.wallToLog, max(c.N, 0)-x.wall
	}
	if millis <= 0 {
		return 0
	}
	return from + min(millis, kv.Never-1-from)
}

// add is INCRBY. Like Redis, it takes for a number only what it would have written itself.
func (x *Runner) add(d *kv.Draft, key []byte, amount int64) (int64, Error) {
	var n int64
	v, expiry, present := d.Get(key)
	if present {
		digits := v.Bytes()
		const digitsMax = len("-9223372036854775808")
		n, _ = strconv.ParseInt(string(digits[:min(len(digits), digitsMax)]), 10, 64)
		if x.buffer = strconv.AppendInt(x.buffer[:0], n, 10); !bytes.Equal(x.buffer, digits) {
			return 0, NotInteger
		}
	}
	if amount > 0 && n > math.MaxInt64-amount || amount < 0 && n < math.MinInt64-amount {
		return 0, Overflow
	}
	x.buffer = strconv.AppendInt(x.buffer[:0], n+amount, 10)
	d.Put(key, x.buffer, expiry)
	return n + amount, OK
}
