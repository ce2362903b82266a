package kv

import (
	"bytes"
	"math"
	"strconv"
)

// errNewerWrite ends the process. Other replicas have run the write, so one that went on would answer differently.
const errNewerWrite = "the log holds a kind of write that this version of Tappet does not know, so this node stops; " +
	"its data is sound: start it with the newer version that the other nodes run"

// Apply runs a committed write. The reply r may be nil. It panics if only a later version could have made op.
func (s *State) Apply(op Op, r *Reply) {
	if op.newer() {
		panic(errNewerWrite)
	}
	if r == nil {
		r = &s.unheard
		r.Budget = noBudget{}
	}
	r.Reset()
	c := &s.command
	if !c.Decode(op) || !op.Writes() {
		r.Err = Malformed
		return
	}
	r.Err = s.restoration.admit(c)
	switch {
	case r.Err != OK: // not remembered, so that the token can run once the group is open
	case c.Token == Token{}:
		s.write(c, r)
	default:
		s.writeOnce(op, c, r)
	}
}

// write settles all that can refuse a command before it changes anything.
func (s *State) write(c *Command, r *Reply) {
	if c.Previous {
		if s.addValues(c.Keys, r); r.Err != OK {
			return
		}
	}
	expiry := s.expiryOf(c)
	if c.If != Always {
		for _, key := range c.Keys {
			if !s.holds(c, key, expiry) {
				return
			}
		}
	}
	switch c.Verb {
	case Set:
		for i, key := range c.Keys {
			if c.Expiry == Keep {
				_, expiry, _ = s.lookup(key)
			}
			s.set(key, valueOf(c.Values[i]), expiry)
		}
		r.Int = 1
	case Delete:
		for _, key := range c.Keys {
			if _, _, present := s.lookup(key); present {
				s.keys.remove(rankOf(key), key)
				r.Int++
			}
		}
	case Incr:
		if r.Int, r.Err = s.add(c.Keys[0], c.N); r.Err != OK {
			*r = Reply{Err: r.Err}
		}
	case Expire:
		if v, current, present := s.lookup(c.Keys[0]); present {
			if c.Expiry == Keep {
				expiry = current
			}
			s.buffer = append(s.buffer[:0], v.small...)
			s.set(c.Keys[0], value{s.buffer, v.large}, expiry)
			r.Int = 1
		}
	case Close:
		r.Int, r.Err = s.close(c.Backup)
	case Mark:
		s.restoration.progress = max(s.restoration.progress, c.N)
	case Open:
		s.restoration.closed = false
		s.spend(0, c.N-1)
	case Spend:
		s.spend(int64(c.Cursor), c.N)
	}
}

func (s *State) set(key []byte, v value, expiry int64) {
	if s.expired(expiry) {
		s.keys.remove(rankOf(key), key)
	} else {
		s.keys.put(rankOf(key), key, v, expiry)
	}
}

// holds reports whether key meets the condition of c, which would give it the proposed expiry.
func (s *State) holds(c *Command, key []byte, proposed int64) bool {
	v, expiry, present := s.lookup(key)
	switch c.If {
	case IfAbsent:
		return !present
	case IfEqual:
		return present && bytes.Equal(v.bytes(), c.Expect)
	case IfDiffers:
		return !present || !bytes.Equal(v.bytes(), c.Expect)
	case IfLasting:
		return present && expiry == never
	case IfExpiring:
		return expiry != never
	case IfExtends:
		return proposed > expiry
	case IfShortens:
		return present && proposed < expiry
	case IfShortensXX:
		return expiry != never && proposed < expiry
	}
	return present
}

// expiryOf puts a command's expiry in log time. This is the only use of the leader's wall clock,
// so no later step of it can move the end of a hold.
func (s *State) expiryOf(c *Command) int64 {
	from, millis := millisUp(s.Log), c.N
	switch c.Expiry {
	case Never, Keep:
		return never
	case AfterClose:
		from = s.restoration.closedAt
	case At:
		wall := max(s.Wall, 0)
		from, millis = wall+s.wallToLog, max(c.N, 0)-wall
	}
	if millis <= 0 {
		return 0
	}
	return from + min(millis, never-1-from)
}

// add is INCRBY. Like Redis, it takes for a number only what it would have written itself.
func (s *State) add(key []byte, amount int64) (int64, Error) {
	var n int64
	v, expiry, present := s.lookup(key)
	if present {
		digits := v.bytes()
		const digitsMax = len("-9223372036854775808")
		n, _ = strconv.ParseInt(string(digits[:min(len(digits), digitsMax)]), 10, 64)
		if s.buffer = strconv.AppendInt(s.buffer[:0], n, 10); !bytes.Equal(s.buffer, digits) {
			return 0, NotInteger
		}
	}
	if amount > 0 && n > math.MaxInt64-amount || amount < 0 && n < math.MinInt64-amount {
		return 0, Overflow
	}
	s.buffer = strconv.AppendInt(s.buffer[:0], n+amount, 10)
	s.set(key, value{small: s.buffer}, expiry)
	return n + amount, OK
}
