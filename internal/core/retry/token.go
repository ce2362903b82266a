package retry

import (
	"encoding/binary"
	"time"

	"github.com/harrowgate/tappet/internal/core/reply"
)

// The network may repeat an attempt, at any time and to any node. Only one that is marked as its token's first is safe from
// that: its own connection lets it in once, and no other at all. If it is turned away, its token can never run, and the next
// attempt begins afresh. So the node need not record that refusal. After any other end, the token is kept,
// which is what makes a retry apply once, and no error shows that the write is not done.

// Leave is for an attempt as it is written to its connection. It reports whether the attempt needs a new token,
// and whether it is to be marked as that token's first. canMark says whether the connection could do so.
func (c *Call) Leave(canMark bool) (newToken, first bool) {
	if !c.Writes || c.MayHaveRun() || c.HasToken && !c.First {
		return false, false
	}
	if !canMark {
		c.doubt = InDoubt
	}
	return !c.HasToken, canMark
}

// A token is awaited if its maker may ask about it long after its retry record has expired, and will say when it has the reply.
// That shows in the token itself, so that every replica knows it, whichever release its leader has. A mark by chance does no harm.
// The mark has the variant of a UUID, and leaves 40 random bits beside the 60 of the time.
const awaitedMark, awaitedMarkAt = "\xa7\x77\x61", 8

// IsAwaited reports whether a token has that mark.
func IsAwaited(token [16]byte) bool {
	return string(token[awaitedMarkAt:awaitedMarkAt+len(awaitedMark)]) == awaitedMark
}

// TicksPerMilli is how finely a token tells its time. A UUIDv7 has 12 bits for the fraction of its millisecond.
const TicksPerMilli = 1 << 12

// Ticks returns a time in that unit.
func Ticks(t time.Time) int64 {
	return t.UnixMilli()*TicksPerMilli + int64(t.Nanosecond()%1e6)*TicksPerMilli/1e6
}

// NewToken returns a UUIDv7.
func NewToken(ticks int64, random uint64) (token [16]byte) {
	binary.BigEndian.PutUint64(token[:], uint64(ticks/TicksPerMilli<<16|0x7000|ticks%TicksPerMilli))
	binary.BigEndian.PutUint64(token[8:], 1<<63|random>>2) // The first two bits are the variant.
	return token
}

// Adopt returns a new token in the form in which the call is to use it.
func (c *Call) Adopt(token [16]byte) [16]byte {
	if c.awaitsToken() {
		copy(token[awaitedMarkAt:], awaitedMark)
	}
	return token
}

func (c *Call) awaitsToken() bool { return c.isPatient() && c.Writes && !c.HasToken }

// ConfirmAfter is how long the tokens of a slot's writes gather before they are confirmed, so that a busy queue costs few more writes.
const ConfirmAfter = 50 * time.Millisecond

// Confirms reports whether a call that has the given reply is to tell its group so, which lets that forget the reply.
// A command that blocks and has taken nothing leaves no record, unless it was sent again.
func (c *Call) Confirms(values *reply.Values) bool {
	if !c.Blocks {
		return c.awaitsToken()
	}
	tookItem := values.Len() > 1 || values.First().Kind == reply.Bulk
	return c.Writes && tookItem && !c.Awaited || c.awaitsToken() && c.MayHaveRun()
}
