package kv

import "github.com/harrowgate/tappet/internal/core/retry"

// A forwarder that was cut off may ask about a write long after its retry record has expired. It marks such tokens as awaited,
// and confirms each once it has the reply. Until then a replica keeps the record, and it notes up to when it has had to forget one.
// A later token for which it has no record has therefore never run, unless it is confirmed, and then nobody asks. See spec/void.murphi.
//
// This is no part of the replicated state. It is in no snapshot, and one replica may know more than another. Each knows only what
// follows from the entries that it has applied, so the answer is right whichever of them leads.

const (
	// KeptMillis is how long an unconfirmed reply outlives its retry record. Linux would go on resending a reply of Redis for about as long.
	KeptMillis = 15 * 60_000
	// KeptBytesMax bounds those replies, in one group.
	KeptBytesMax = 8 << 20
)

type awaitedRecords struct {
	fresh unconfirmedRecords // Their retry records have yet to expire. Nearly all are confirmed within a moment.
	late  unconfirmedRecords

	// forgotten is a Unix millisecond. An awaited token that was made later, has run, and is not confirmed, has a record here.
	forgotten int64
}

func (a *awaitedRecords) bytes() int64 { return a.fresh.bytes + a.late.bytes }

func (a *awaitedRecords) forgetUntil(made int64) { a.forgotten = max(a.forgotten, made) }

func (a *awaitedRecords) add(token Token, small []byte, expiry int64) {
	if retry.IsAwaited(token) {
		a.late.drop(token)
		a.fresh.put(token, Value{Small: small}, expiry)
	}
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
		a.late.put(Token(r.key), r.value, r.expiry+KeptMillis)
	}
	for r := a.late.oldest(); r != nil && (now.expired(r.expiry) || a.late.bytes > KeptBytesMax); r = a.late.oldest() {
		a.late.drop(Token(r.key))
		a.forgetUntil(Token(r.key).UnixMilli())
	}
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
