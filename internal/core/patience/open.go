package patience

import (
	"time"

	"github.com/harrowgate/tappet/internal/core/tally"
)

// A node that freezes or dies gives neither an error nor a warning. So its writes stay open in their groups' tallies until it has
// seen that their client is done with them: their replies have been acknowledged, and the pipeline that they may begin has ended.

// openMax bounds the writes that one connection keeps open at the start of a volley, in the rest of that, and before it.
const openMax = 1 << 16

// openWrites are those of one connection.
type openWrites struct {
	book      *tally.Book
	lot       *tally.Lot    // It has the latest writes of the volley, or is nil.
	answered  int           // So many of them have had replies.
	start     *tally.Lot    // It has the first openMax, once the volley has had more.
	isDoubted bool          // The client may have given those two lots up.
	doubted   int           // So many of their unanswered writes were among them then.
	patience  time.Duration // This is that of the latest write.

	earlier []answeredLot // The oldest is first.
	arrived int           // The replies to so many of them have been acknowledged.
	writes  int           // They have so many in all.

	isCutShort bool // See CutShort.

	refused   int           // Leaders have refused so many more of its writes as copies than they have served, since its last pause.
	refusedAt time.Duration // They last did so then.
}

type answeredLot struct {
	*tally.Lot
	writes     int
	answeredAt time.Duration
	owedUntil  time.Duration // Its client may throw the replies away until then.
	becomes    tally.Stage   // This is for when they have arrived.
	isDoubted  bool
}

// Open is for a write that has just been taken with the verdict Run, at a node's plain address. It returns the write's entry in the book.
func (c *Conn) Open(book *tally.Book, slot uint16, patience time.Duration, login any) *tally.Entry {
	o, w := &c.open, &c.writes[len(c.writes)-1]
	if o.lot == nil {
		o.book, o.lot = book, new(tally.Lot)
	}
	w.isOpen, o.patience = true, patience
	return book.Open(o.lot, tally.Key{Slot: slot, Hash: w.hash}, login)
}

// answer is for the reply to an open write.
func (o *openWrites) answer(now time.Duration, e *Event) {
	if o.answered, o.doubted = o.answered+1, max(0, o.doubted-1); e.WasCopy {
		o.refused, o.refusedAt = o.refused+1, now
	} else if e.Succeeded && o.refused > 0 {
		o.refused--
	}
}

// copiesLongVolley reports whether leaders have refused so much that the connection may be getting beyond the start of a volley
// that it resends. Only that start has stayed open, so it stands for all the rest.
func (c *Conn) copiesLongVolley() bool {
	const slack = openMax / 4 // Other clients' equal writes may have used some of the start up.
	o := &c.open
	if o.refused >= slack && o.refused+len(c.writes)-c.answered >= openMax-slack {
		o.refused = max(o.refused, openMax)
	}
	return o.refused >= openMax
}

// letGoOfAnswered is for each reply. A client may resend a whole volley, so its writes are owed until all of it is answered.
// But the volley of a connection that many callers share may never end, and those resend only what is unanswered.
func (c *Conn) letGoOfAnswered(now time.Duration) {
	o, v := &c.open, &c.volley
	isSlow := now-v.began >= GiveUpAfter
	switch isOver := v.replied == v.taken && !c.hasUntaken; {
	case o.lot == nil:
	case isOver && (isSlow || v.taken > 1):
		// The end of a slow volley may yet show that it was given up. A node that dies with unread input resets the connection, which
		// can destroy replies that have arrived. By then most lots are settled, so their groups need not log them as pieces first.
		o.endVolley(now, crossingTime+RestWithin)
	case isOver:
		o.endVolley(now, 0)
	case o.answered > 0 && isSlow && now >= v.streamsFrom && (len(o.earlier) == 0 || now-o.earlier[len(o.earlier)-1].answeredAt >= crossingTime):
		o.add(o.start, now, crossingTime, tally.Settled)
		o.add(o.cut(), now, crossingTime, tally.Settled)
		o.start, o.isDoubted = nil, o.doubted > 0
	case o.answered >= openMax && o.start == nil:
		o.start = o.cut()
	case o.answered >= openMax:
		o.add(o.cut(), now, crossingTime, tally.Settled)
	}
}

// cut takes the answered writes out of the latest lot.
func (o *openWrites) cut() (answered *tally.Lot) {
	answered, o.lot, o.answered = o.lot, o.lot.Split(o.answered), 0
	return answered
}

func (o *openWrites) endVolley(now, owedFor time.Duration) {
	o.add(o.lot, now, owedFor, tally.Piece)
	o.add(o.start, now, owedFor, tally.Piece)
	o.lot, o.start, o.answered, o.isDoubted, o.doubted = nil, nil, 0, false, 0
}

// add takes a lot that may be nil. It makes room for that.
func (o *openWrites) add(lot *tally.Lot, now, owedFor time.Duration, becomes tally.Stage) {
	if lot == nil {
		return
	}
	for o.arrived > piecesMax || o.writes > openMax {
		o.settleOldest(now)
	}
	o.earlier, o.writes = append(o.earlier, answeredLot{lot, lot.Len(), now, now + owedFor, becomes, o.isDoubted}), o.writes+lot.Len()
}

func (o *openWrites) settleOldest(now time.Duration) {
	l, to := &o.earlier[0], tally.Settled
	if l.isDoubted {
		now += resendAgainWithin
	} else if o.isCutShort {
		to = tally.Piece
	}
	o.book.Move(l.Lot, to, max(now, l.owedUntil))
	o.writes, l.Lot = o.writes-l.writes, nil
	o.earlier, o.arrived = o.earlier[1:], max(0, o.arrived-1)
}

// arrive is for when all replies that left before the given time have been acknowledged.
func (o *openWrites) arrive(before time.Duration) {
	for ; o.arrived < len(o.earlier) && o.earlier[o.arrived].answeredAt < before; o.arrived++ {
		if l := &o.earlier[o.arrived]; !l.isDoubted {
			o.book.Move(l.Lot, l.becomes, l.owedUntil)
		}
	}
}

// doubt is for a client that may resend its volley elsewhere, and with it any pieces.
func (o *openWrites) doubt() {
	if o.lot != nil {
		o.book.Doubt(o.lot)
		o.isDoubted, o.doubted = true, o.lot.Len()-o.answered
	}
	if o.start != nil {
		o.book.Doubt(o.start)
	}
	for i := range o.earlier {
		if l := &o.earlier[i]; !l.isDoubted {
			l.isDoubted = true
			o.book.Move(l.Lot, tally.Owed, 0)
			o.book.Doubt(l.Lot)
		}
	}
}

// retire makes pieces of the first n writes of the latest lot, for a client that has left. The address no longer vouches for them.
func (o *openWrites) retire(now time.Duration, n int) {
	if n > 0 {
		read := o.lot
		o.lot, o.answered = read.Split(n), o.answered-n
		o.book.Doubt(read)
		o.book.Retire(read, now+resendAgainWithin)
	}
}

// settleEarlier is for a client whose pipeline has ended.
func (o *openWrites) settleEarlier(now time.Duration) {
	for len(o.earlier) > 0 {
		o.settleOldest(now)
	}
	o.earlier = nil
}

// CutShort is for a connection that is closed while its client may still be sending a pipeline, since its node is stopping. It leaves its pieces open.
func (c *Conn) CutShort() { c.open.isCutShort = true }

// Leave lets go of the open writes of a connection that is closed.
func (c *Conn) Leave(now time.Duration) {
	o := &c.open
	if o.endVolley(now, crossingTime); !c.ended && o.arrived < len(o.earlier) { // Its client is still waiting for replies, which it may never get.
		o.doubt()
	}
	o.settleEarlier(now)
}
