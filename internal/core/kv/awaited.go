package kv

import (
	"iter"
	"slices"

	"github.com/harrowgate/tappet/internal/core/retry"
)

// A forwarder that was cut off may ask about a write long after its retry record has expired. It marks such tokens as awaited,
// and confirms each once it has the reply. Until then a state keeps the record, and it notes up to when it has had to forget one.
// A later token for which it has no record has therefore never run, unless it is confirmed, and then nobody asks. See spec/void.murphi.
//
// Once a state has applied a Vouch, which needs format level 12, its snapshots and exports have all this. Before that, a replica loses it
// when it loads a snapshot. So one may know more than another of those times, and digests leave it out. Whichever leads, its answer is right.

const (
	// KeptMillis is how long an unconfirmed reply outlives its retry record, whatever its size. Linux would go on resending a reply of Redis for about as long.
	KeptMillis = 15 * 60_000
	// KeptBytesMax bounds those replies in one group, but leaves out their large values until then. Each of those was stored
	// under a key before, and counts towards its node's memory as it did there. So writes wait for room, and no other reply makes way.
	KeptBytesMax = 8 << 20
	// keptLongestMillis is for replies that find room. They may hold data that has been deleted, and so must go in the end.
	keptLongestMillis = 24 * 60 * 60_000
)

type awaitedRecords struct {
	fresh unconfirmedRecords // Their retry records have yet to expire. Nearly all are confirmed within a moment.
	late  unconfirmedRecords

	// forgotten is a Unix millisecond. An awaited token that was made later, has run, and is not confirmed, has a record here.
	forgotten int64
}

func (a *awaitedRecords) bytes() int64 { return a.fresh.bytes + a.late.bytes }

func (a *awaitedRecords) forgetUntil(made int64) { a.forgotten = max(a.forgotten, made) }

func (a *awaitedRecords) keep(token Token, value Value, expiry int64) {
	a.late.drop(token)
	a.fresh.put(token, value, expiry)
}

func (a *awaitedRecords) attach(token Token, large *Large) {
	if r := a.fresh.get(token); r != nil && r.value.Large == nil {
		a.fresh.put(token, Value{Small: r.value.Small, Large: large}, r.expiry)
	}
}

func (a *awaitedRecords) confirm(token Token) {
	a.fresh.drop(token)
	a.late.drop(token)
}

// sweep forgets the oldest first, since that leaves the most tokens of which it can tell.
func (a *awaitedRecords) sweep(now clock) {
	for r := a.fresh.oldest(); r != nil && now.expired(r.expiry); r = a.fresh.oldest() {
		a.fresh.drop(Token(r.key))
		a.late.put(Token(r.key), r.value, r.expiry+keptLongestMillis)
	}
	for r := a.late.oldest(); r != nil && (now.expired(r.expiry) || a.lacksRoomFor(r, now)); r = a.late.oldest() {
		a.late.drop(Token(r.key))
		a.forgetUntil(Token(r.key).UnixMilli())
	}
}

// lacksRoomFor takes the oldest of the late records.
func (a *awaitedRecords) lacksRoomFor(r *record, now clock) bool {
	if now.expired(r.expiry - keptLongestMillis + KeptMillis) {
		return a.late.bytes > KeptBytesMax
	}
	return a.late.bytes-a.late.largeBytes > KeptBytesMax
}

// RecallAwaited is Recall for a token whose retry record may have expired.
func (d *Draft) RecallAwaited(token Token) (reply Value, found bool) {
	if reply, found := d.Recall(token); found {
		return reply, true
	}
	a := &d.over.state.retries.awaited
	for _, r := range []*record{a.fresh.get(token), a.late.get(token)} {
		if r != nil {
			return Value{Small: r.value.Small[slotBytes:], Large: r.value.Large}, true
		}
	}
	return Value{}, false
}

// WouldRecall reports whether RecallAwaited finds the token if it has run, given that its maker has not confirmed it.
// That is never so for a time before a recovery, which closes the span that leads up to it.
func (d *Draft) WouldRecall(token Token) bool {
	s, made := d.over.state, token.UnixMilli()
	return s.ran.closedUntil() < made || retry.IsAwaited(token) && s.retries.awaited.forgotten < made
}

// These are the N of an Await.
const confirmed, awaiting = 0, 1

// Confirm lets go of a token's awaited record. It needs format level 12, before which Detach does so.
func (d *Draft) Confirm(slot uint16, token Token) {
	d.log(Effect{Kind: Await, Slot: slot, Key: token[:], N: confirmed})
}

func (s *State) await(e *Effect) {
	token, l := Token(e.Key), &s.retries
	if e.N == confirmed {
		l.awaited.confirm(token)
	} else if in, offset := l.find(token, s.clock); in != nil {
		r, _ := in.at(offset)
		l.awaited.keep(token, r.value, r.expiry)
	}
}

// MayVouch tells the draft that its cluster is at format level 12. If it changes anything, it logs the state's first Vouch.
func (d *Draft) MayVouch() { d.logsVouch = !d.over.state.notes.vouches() }

func (n *notes) vouches() bool { return n[vouchNote] != "" }

func (s *State) vouch(e *Effect) {
	s.notes.set(vouchNote, []byte{1})
	s.retries.awaited.forgetUntil(int64(e.N))
}

// An awaitedView is a state's awaited records at one instant, each list with the oldest first. It never changes.
type awaitedView struct {
	forgotten   int64
	fresh, late []record
}

func (a *awaitedRecords) view() awaitedView {
	return awaitedView{a.forgotten, slices.Collect(a.fresh.all), slices.Collect(a.late.all)}
}

func (w *snapshotWriter) awaited(v *awaitedView) {
	w.numbers(uint64(v.forgotten))
	for _, records := range [][]record{v.fresh, v.late} {
		w.records(slices.Values(records), true)
		w.numbers(0)
	}
}

// awaited replaces what the retry records have left there, which includes those that are confirmed.
func (r *snapshotReader) awaited(s *State) {
	a := &s.retries.awaited
	*a = awaitedRecords{forgotten: int64(r.number())}
	r.awaitedInto(s, &a.fresh)
	r.awaitedInto(s, &a.late)
}

func (r *snapshotReader) awaitedInto(s *State, records *unconfirmedRecords) {
	for rec, ok := r.record(s); ok && r.require(len(rec.key) == len(Token{}) && isReply(rec.value)); rec, ok = r.record(s) {
		records.put(Token(rec.key), rec.value, rec.expiry)
	}
}

// travellingRecords yields what a taker is to remember, and whether each record is awaited. One that has outlived
// its retry record travels as a retry record with the shortest life, after which the taker keeps it like its own.
func (f *Frozen) travellingRecords() iter.Seq2[record, bool] {
	return func(yield func(record, bool) bool) {
		awaited := map[Token]bool{}
		for i, r := range slices.Concat(f.awaited.late, f.awaited.fresh) {
			if awaited[Token(r.key)] = true; i < len(f.awaited.late) || f.expired(r.expiry) {
				if r.expiry = f.expiryAfter(1); !yield(r, true) {
					return
				}
			}
		}
		for r := range f.retries.all() {
			if !f.expired(r.expiry) && !yield(r, awaited[Token(r.key)]) {
				return
			}
		}
	}
}
