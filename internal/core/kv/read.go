package kv

import "time"

// A Scan returns no more than about this much, whatever it asks for, and passes over no more expired keys.
const (
	scanKeysMax    = 1000
	scanBytesMax   = 64 << 10
	scanExpiredMax = 10_000
)

// Read answers a command that does not write. The leader's log time, now, only makes a TTL more
// exact: a key is gone when a committed entry says so, and not before.
func (s *State) Read(op Op, now time.Duration, r *Reply) {
	r.Reset()
	c := &s.command
	if !c.Decode(op) || op.Writes() {
		r.Err = Malformed
		return
	}
	r.Err = s.restoration.admit(c)
	if r.Err != OK {
		return
	}
	switch c.Verb {
	case Get:
		s.addValues(c.Keys, r)
	case Exists:
		for _, key := range c.Keys {
			if _, _, present := s.lookup(key); present {
				r.Int++
			}
		}
	case TTL:
		r.Int = s.millisLeft(c.Keys[0], max(now, s.Log))
	case Length:
		v, _, _ := s.lookup(c.Keys[0])
		r.Int = int64(len(v.bytes()))
	case Scan:
		s.scan(c.Cursor, int(min(max(c.N, 1), scanKeysMax)), r)
	case Count:
		r.Int = int64(s.count())
	case Freeze:
		r.Frozen = s.Freeze()
	}
}

// count returns the number of keys that have not expired.
func (s *State) count() int { return s.keys.records - s.keys.schedule.expired(0, s.Log.Milliseconds()) }

func (s *State) addValues(keys [][]byte, r *Reply) {
	total := 0
	for _, key := range keys {
		v, _, present := s.lookup(key)
		total += len(v.bytes())
		if total > ReplyBytesMax {
			r.Reset()
			r.Err = ReplyTooLarge
			return
		}
		r.add(v, present)
	}
}

func (s *State) millisLeft(key []byte, now time.Duration) int64 {
	switch _, expiry, present := s.lookup(key); {
	case !present:
		return -2
	case expiry == never:
		return -1
	default:
		return max(expiry-millisUp(now), 0)
	}
}

// scan returns keys in order of rank. The cursor is a rank and says nothing of pages, so a key that
// is present throughout a scan is returned exactly once, whichever replicas answer.
func (s *State) scan(cursor uint64, count int, r *Reply) {
	var last uint64
	expired := 0
	for record := range s.keys.from(cursor) {
		// A cursor cannot point between keys of one rank.
		full := r.Len() >= count || len(r.data) >= scanBytesMax || expired >= scanExpiredMax
		if full && record.rank != last {
			r.Int = int64(record.rank)
			return
		}
		if s.expired(record.expiry) {
			expired++
		} else {
			r.Add(record.key, true)
		}
		last = record.rank
	}
}
