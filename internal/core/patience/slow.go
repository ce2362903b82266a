package patience

import "time"

// SlowAfter leaves a loop time to tell the other loops of a volley before that is GiveUpAfter old.
const SlowAfter = 350 * time.Millisecond

// IsSlow reports whether the end of the connection may leave marks. If not, that holds for GiveUpAfter - SlowAfter, or until it takes a write.
// owed is as in an Event.
func (c *Conn) IsSlow(now time.Duration, owed bool) bool {
	v := &c.volley
	return (v.first != 0 || len(c.pieces.all) > 0) && v.begun && (owed && now-v.began >= SlowAfter || now < v.unsureUntil || c.WasSlow(now))
}
