package tally

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/internal/wire"
)

// rowsMax keeps a record within the size of a retry record. Beyond it, the row is dropped that has gone unchanged for longest.
const rowsMax = 100

// A Record is what a group remembers of equal writes. The zero value is for a write that it has not seen lately.
type Record struct {
	exists bool
	sole   uint64 // This is the Process of the only address that has had the write, or 0 if there are several.
	rows   []row
	now    int64
}

// A row is a tally that is open.
type row struct {
	Rival
	serial, count, pieces uint64
	piecesUntil           int64  // It is an agreed time in milliseconds, since a slot takes its records to groups with other log times.
	isPinned              bool   // Another rival's write may have been used up in place of one of these, so none becomes a piece.
	changedIn             uint64 // This is the serial of the latest batch in which one of these may have changed something, or 0 if all are idle.
}

func (r *row) isEmpty() bool { return r.count+r.pieces == 0 }

// Load replaces the record with one that Append has stored, or with none if that is empty. It takes the agreed time, in milliseconds.
func (r *Record) Load(stored []byte, now int64) {
	*r = Record{exists: len(stored) > 0, rows: r.rows[:0], now: now}
	if !r.exists {
		return
	}
	d := wire.NewDecoder(stored[1:])
	for r.sole = d.Uint(); d.More(); {
		w := row{Rival: Rival{Address{d.Uint(), d.Uint()}, d.Uint()}, serial: d.Uint(), count: d.Uint(), pieces: d.Uint()}
		flags := d.Uint()
		if w.isPinned = flags&1 != 0; flags > 1 {
			w.changedIn = w.serial + 1 - flags>>1
		}
		if w.pieces > 0 {
			if w.piecesUntil = int64(d.Uint()); w.piecesUntil < now || w.piecesUntil > now+2*PiecesFor.Milliseconds() { // The clocks may have been set back.
				w.pieces = 0
			}
		}
		if !w.isEmpty() {
			r.rows = append(r.rows, w)
		}
	}
}

var lives = [...]time.Duration{Owed: OpenFor, Piece: PiecesFor, Settled: SettledFor}

// Append appends the record, and says how long it is to be kept. The first byte is the earliest Stage of its writes, which decides that.
func (r *Record) Append(b []byte) (_ []byte, life time.Duration) {
	start, stage := len(b), Settled
	b = wire.AppendUints(append(b, 0), r.sole)
	for _, w := range r.rows {
		flags := wire.Bit(w.isPinned)
		if w.changedIn != 0 { // It is close to the serial, so the difference is short.
			flags |= (w.serial + 1 - w.changedIn) << 1
		}
		if b = wire.AppendUints(b, w.Node, w.Process, w.Era, w.serial, w.count, w.pieces, flags); w.pieces > 0 {
			b, stage = wire.AppendUints(b, uint64(w.piecesUntil)), min(stage, Piece)
		}
		if w.count > 0 {
			stage = Owed
		}
	}
	b[start] = byte(stage)
	return b, lives[stage]
}

// Exists reports whether the group has seen the write lately.
func (r *Record) Exists() bool { return r.exists }

// Contests reports whether a write of the address must be put off, and adds those to the rivals whose word it needs.
// While no other address has had the write, the address's own marks are enough.
func (r *Record) Contests(a Address, rivals *[]Contender) bool {
	for _, row := range r.rows {
		if i := slices.IndexFunc(*rivals, func(c Contender) bool { return c.Rival == row.Rival }); i < 0 {
			*rivals = append(*rivals, Contender{row.Rival, row.count == 0})
		} else if row.count > 0 {
			(*rivals)[i].HasOnlyPieces = false
		}
	}
	return r.exists && r.sole != a.Process
}

// IsIdle reports whether no write that is open has changed anything, or may yet do so without being judged again.
func (r *Record) IsIdle() bool {
	return !slices.ContainsFunc(r.rows, func(w row) bool { return w.changedIn != 0 })
}

// NoteChange comes after Enter, for a batch in which the tally's write is not idle.
func (r *Record) NoteChange(from *Report, t Tally) {
	if i := r.find(Rival{from.Of, t.Era}); i >= 0 {
		r.rows[i].changedIn = max(r.rows[i].changedIn, from.Serial)
	}
}

// Enter takes one tally of a report.
func (r *Record) Enter(from *Report, t Tally) {
	if !r.exists {
		r.exists, r.sole = true, from.Of.Process
	} else if r.sole != from.Of.Process {
		r.sole = 0
	}
	entered := row{Rival{from.Of, t.Era}, from.Serial, t.Count, t.Pieces, r.now + PiecesFor.Milliseconds(), false, 0}
	if i := r.find(entered.Rival); i >= 0 && r.rows[i].serial > from.Serial {
		return
	} else if i >= 0 {
		if r.rows[i].isPinned {
			entered.count, entered.pieces, entered.isPinned = t.Count+t.Pieces, 0, true
		}
		if r.rows[i].changedIn > t.Since {
			entered.changedIn = r.rows[i].changedIn
		}
		r.rows = slices.Delete(r.rows, i, i+1)
	}
	if !entered.isEmpty() {
		r.rows = append(r.rows[max(0, len(r.rows)+1-rowsMax):], entered)
	}
}

// Spend uses up open writes of some rivals, for as many that have been refused in their place. It takes pieces first, since those stop fewer copies.
func (r *Record) Spend(rivals []Contender, refused uint64) {
	var theirs []*row
	for _, rival := range rivals {
		if i := r.find(rival.Rival); i >= 0 {
			theirs = append(theirs, &r.rows[i])
		}
	}
	take := func(from *uint64) { *from, refused = *from-min(*from, refused), refused-min(*from, refused) }
	for _, w := range theirs {
		take(&w.pieces)
	}
	pins := refused > 0 && len(theirs) > 1
	for _, w := range theirs {
		take(&w.count)
		w.isPinned = w.isPinned || pins
	}
	r.rows = slices.DeleteFunc(r.rows, func(w row) bool { return w.isEmpty() })
}

func (r *Record) find(rival Rival) int {
	return slices.IndexFunc(r.rows, func(each row) bool { return each.Rival == rival })
}

// putOffPrefix has the address's random number, so that no script can give such an error.
func putOffPrefix(a Address) []byte {
	return strconv.AppendUint([]byte("PUTOFF "), a.Process, 16)
}

// PutOff returns the error with which a leader answers a batch that it has put off.
func PutOff(a Address, token Token, isIdle bool, rivals []Contender) string {
	return string(AppendRivals(wire.AppendUints(append(putOffPrefix(a), token[:]...), wire.Bit(isIdle)), rivals))
}

// AppendRivals appends them as DecodeRivals takes them.
func AppendRivals(b []byte, rivals []Contender) []byte {
	for _, r := range rivals {
		b = wire.AppendUints(b, r.Node, r.Process, r.Era, wire.Bit(r.HasOnlyPieces))
	}
	return b
}

// DecodeRivals undoes AppendRivals.
func DecodeRivals(b []byte) (rivals []Contender) {
	for d := wire.NewDecoder(b); d.More(); {
		rivals = append(rivals, Contender{Rival{Address{d.Uint(), d.Uint()}, d.Uint()}, d.Uint() != 0})
	}
	return rivals
}

// HearPutOff reports whether an error is one that PutOff has made for the report's batch. If so, it sets After and WasIdle.
func (r *Report) HearPutOff(text []byte) (rivals []Contender, isPutOff bool) {
	if rest, isPutOff := bytes.CutPrefix(text, putOffPrefix(r.Of)); isPutOff {
		d := wire.NewDecoder(rest[copy(r.After[:], rest):])
		r.WasIdle = d.Uint() != 0
		return DecodeRivals(d.Rest()), true
	}
	return nil, false
}

// Spending returns what a group is to be sent if the writes of a report's batch are refused, once that has been put off.
func (r *Report) Spending(writes []*Entry) Report {
	about := Rival{Address: r.Of}.About(writes)
	about.After = r.After
	return about
}
