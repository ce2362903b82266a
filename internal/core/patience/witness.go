package patience

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// A node that has frozen gives neither an error nor a warning. So before it sends a write on, it announces that to some other
// nodes, its witnesses, and later says that it has answered. They give the warning for it, if it does not say so in time.

const (
	// announcedFor is the age up to which a volley is announced. By then it has been answered, or its own node has warned of it.
	announcedFor = 1200 * time.Millisecond
	// leavesWithin is how long a reply may take from its Reply to its socket.
	leavesWithin = 5 * time.Millisecond
	// announcedBytesMax is how much of the input behind its first write an announcement has.
	announcedBytesMax = 64
)

// An Announcer makes the frames that one loop sends to its node's witnesses.
//
// A frame is the announcer's number, the changes to its ledger, and then records. Each is the number of a volley, as a distance from the announcer's,
// and the count of its requests. That is 0 if it has been answered. Otherwise its age, its first write, the bytes behind that and the start of those follow.
type Announcer struct {
	number, volleys uint64
	grown           []*Conn // Their volleys have taken writes since the last frame.
	answered        []answered
	openUntil       time.Duration // The witnesses may have volleys until then.
	ledger          ledger
	frame           []byte
}

type answered struct {
	conn   *Conn // It is nil once that has left the loop.
	volley uint64
	taken  int
	at     time.Duration
}

// NewAnnouncer takes a random number, which tells its volleys from all others in the cluster.
func NewAnnouncer(random uint64) *Announcer { return &Announcer{number: random >> 1} }

// AnnounceTo is for a connection that enters a loop of a plain address. It takes nil from one that leaves that for another, and is owed nothing.
func (c *Conn) AnnounceTo(a *Announcer) {
	if old := c.announcer; old != nil {
		old.grown = slices.DeleteFunc(old.grown, func(each *Conn) bool { return each == c })
		for i := range old.answered {
			if old.answered[i].conn == c {
				old.answered[i].conn = nil
			}
		}
	}
	c.announcer, c.isGrown, c.volley.number = a, false, 0
}

// announceWrite is for the connection's latest write, if that may run.
func (c *Conn) announceWrite(now time.Duration) {
	a, v := c.announcer, &c.volley
	if a == nil {
		return
	}
	if w := &c.writes[len(c.writes)-1]; !w.isFirst {
		w.line = a.ledger.enter(w.hash ^ c.host)
	}
	if c.isGrown || v.number != 0 && now-v.began > announcedFor {
		return
	}
	if v.number == 0 {
		a.volleys++
		v.number = a.number + a.volleys
	}
	c.isGrown, a.grown = true, append(a.grown, c)
}

// announceReply says nothing of a reply so late that its client may have gone. So a witness can trust what it does say, whenever that comes.
func (c *Conn) announceReply(now time.Duration) {
	if v := &c.volley; v.number != 0 && v.replied == v.taken && now-v.began < GiveUpAfter {
		c.announcer.answered = append(c.announcer.answered, answered{c, v.number, v.taken, now})
	}
}

// Frame returns what the witnesses must have been sent before any write is that has been taken so far, or nil. It is valid until the next call.
// In a tick there may be one without any such write, which shows that the loop is running.
func (a *Announcer) Frame(now time.Duration, isTick bool) []byte {
	if len(a.grown)+len(a.ledger.entered) == 0 && (!isTick || now > a.openUntil && len(a.ledger.struck) == 0) {
		return nil
	}
	b := a.ledger.appendChanges(binary.BigEndian.AppendUint64(wire.Reusable(a.frame), a.number), now)
	left := 0
	for ; left < len(a.answered) && now-a.answered[left].at >= leavesWithin; left++ {
		if done := a.answered[left]; done.conn == nil || done.conn.volley.number != done.volley || done.conn.volley.taken == done.taken {
			b = wire.AppendUints(b, done.volley-a.number, 0)
		}
	}
	a.answered = slices.Delete(a.answered, 0, left)
	for _, c := range a.grown {
		if v := &c.volley; v.number != 0 {
			b = wire.AppendUints(b, v.number-a.number, uint64(v.requests), uint64(max(0, now-v.began).Milliseconds()), v.first^c.host, uint64(v.bytes))
			b = wire.AppendBytes(b, v.following[:min(len(v.following), announcedBytesMax)])
		}
		c.isGrown, a.openUntil = false, now+announcedFor+RestWithin
	}
	clear(a.grown)
	a.grown, a.frame = a.grown[:0], b
	return b
}

// A Witness keeps what other nodes have announced. The zero value is empty.
//
// It needs no limit of its own. It has at most one volley for each connection that those nodes have served in the last announcedFor, and a ledger for each of their loops.
type Witness struct {
	announcers map[uint64]*announced
	orphans    map[uint64]orphan
	ledgers    map[uint64]*ledgerCopy // by announcer
}

// announced is what one Announcer has yet to answer.
type announced struct {
	heardAt time.Duration
	volleys map[uint64]witnessed
}

type witnessed struct {
	began           time.Duration
	write           uint64
	requests, bytes int
	following       []byte
}

// An orphan is a volley whose node has fallen silent. Its client may have given it up, even if that node wakes.
type orphan struct {
	Warning
	sureAt, until time.Duration
}

func (v witnessed) warning(number uint64) Warning {
	return Warning{Volley: number, Write: v.write, Requests: v.requests, Bytes: v.bytes, Following: v.following}
}

// Take takes a Frame of some node, and does not keep it.
func (w *Witness) Take(now time.Duration, node int, frame []byte) error {
	d := wire.NewDecoder(frame)
	head := d.Take(8)
	if d.Err() != nil {
		return d.Err()
	}
	number := binary.BigEndian.Uint64(head)
	a := w.announcers[number]
	if w.announcers == nil {
		w.announcers, w.orphans, w.ledgers = map[uint64]*announced{}, map[uint64]orphan{}, map[uint64]*ledgerCopy{}
	}
	l := w.ledgers[number]
	if l == nil {
		l = &ledgerCopy{node: node}
		w.ledgers[number] = l
	}
	l.takeChanges(&d)
	if a == nil || w.adopts(a, now) {
		a = &announced{volleys: map[uint64]witnessed{}}
		w.announcers[number] = a
	}
	for a.heardAt = now; d.More(); {
		volley, requests := number+d.Uint(), int(d.Uint())
		if requests == 0 {
			delete(a.volleys, volley)
			delete(w.orphans, volley)
			continue
		}
		v := witnessed{requests: requests, began: now - time.Duration(d.Uint())*time.Millisecond, write: d.Uint(), bytes: int(d.Uint())}
		if following := d.Bytes(); len(following) > 0 {
			v.following = bytes.Clone(following)
		}
		a.volleys[volley] = v
	}
	return d.Err()
}

// adopts makes orphans of an announcer's volleys if that has been silent, and reports whether it has.
func (w *Witness) adopts(a *announced, now time.Duration) bool {
	if now-a.heardAt < GiveUpAfter {
		return false
	}
	for volley, v := range a.volleys {
		w.orphans[volley] = orphan{v.warning(volley), a.heardAt, now + resendAgainWithin}
	}
	return true
}

// Warn is for each tick. It returns the warnings that are due.
func (w *Witness) Warn(now time.Duration) (due []Warning) {
	for number, a := range w.announcers {
		if w.adopts(a, now) {
			delete(w.announcers, number)
			continue
		}
		for volley, v := range a.volleys {
			if a.heardAt-v.began > announcedFor {
				delete(a.volleys, volley)
			} else if warning := v.warning(volley); now-v.began >= warnAfter {
				warning.Unsure = now - a.heardAt
				due = append(due, warning)
			}
		}
	}
	for volley, o := range w.orphans {
		if o.Unsure = now - o.sureAt; now > o.until {
			delete(w.orphans, volley)
		} else {
			due = append(due, o.Warning)
		}
	}
	slices.SortFunc(due, func(a, b Warning) int {
		return cmp.Or(cmp.Compare(a.Volley, b.Volley), cmp.Compare(a.Unsure, b.Unsure))
	})
	return due
}
