package access

// A Page decides where one reply of a scan ends for a user who may not see every key. It goes by the user's own keys,
// so that neither the cursors nor the number of pages count the others. See journal/least-privilege.md.
//
// Its caller reads keys in the order of their places, a Step at a time, and offers each to Shows.
type Page struct {
	limits      *Limits
	keys, bytes int    // It has room for so many more of the user's.
	work        int    // It may look at so many more of anybody's.
	step        int    // So many were last asked for.
	last        uint64 // This is the place of the latest key that it has looked at.
	isIdle      bool   // The latest step has offered nothing.
}

const (
	pageBytesMax = 64 << 10
	stepMax      = 1000
	// A page's work must be bounded, so it does end after workMin to twice as many keys. The bound is drawn anew
	// each time, or else its cursor would be an exact measure. A key counts for one more with each bytesPerWork.
	workMin, bytesPerWork = 1 << 15, 64
)

// NewPage returns one for about so many keys. random returns a number below its argument.
func (l *Limits) NewPage(count int, random func(int) int) Page {
	return Page{limits: l, keys: count, bytes: pageBytesMax, work: workMin + random(workMin)}
}

// Step returns how many keys to read next.
func (p *Page) Step() int {
	p.step, p.isIdle = min(max(p.keys, 2*p.step), stepMax), true
	return p.step
}

func (p *Page) isFull() bool { return min(p.keys, p.bytes, p.work) <= 0 }

// Shows reports whether a key is the user's, and belongs on this page. No page ends between the keys of one place.
func (p *Page) Shows(key []byte, place uint64) bool {
	if p.isFull() && place != p.last {
		return false
	}
	p.last, p.isIdle = place, false
	p.work -= 1 + len(key)/bytesPerWork
	if !p.limits.AllowsKey(key) {
		return false
	}
	p.keys--
	p.bytes -= len(key)
	return true
}

// After takes the place at which a step has stopped. It returns the one to go on from, and whether that is for the next page.
func (p *Page) After(stoppedAt uint64) (next uint64, isFull bool) {
	if p.isIdle { // It has met only keys that have expired.
		p.work -= workMin / 4
		return stoppedAt, p.isFull()
	}
	if p.isFull() {
		return p.last + 1, true
	}
	return stoppedAt, false
}
