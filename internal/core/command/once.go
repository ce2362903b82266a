package command

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/wire"
)

// runOnce runs a batch unless its token has been seen, and records the reply. It does so even if nothing changed, since the
// client may have sent other copies, and one of those could succeed later. A first attempt has no other copies, unless
// its sender has given up on it, and then nobody hears its reply.
func (x *Runner) runOnce(d *kv.Draft, agreed int64, r *Reply) {
	b := x.call.Batch
	made, fingerprint := b.Token.UnixMilli(), b.fingerprint()
	switch first, found := d.Recall(b.Token); {
	case found:
		x.call.heedOwnEmbargo()
		if r.repeat(first, b, fingerprint); r.Err == OK {
			r.Messages = recallMessages(d, b.Token)
		}
		x.call.countRepeat(r)
	case made < agreed-kv.RetryWindowMillis || d.Spent(made):
		x.call.heedOwnEmbargo()
		r.repeatLate(d, b, fingerprint)
		x.call.countRepeat(r)
	case made-kv.RetryWindowMillis > agreed:
		r.Err = TokenTooNew
	default:
		whole := &x.whole // The record does not depend on what the Budget of r allows.
		whole.RESP3 = r.RESP3
		b.judgment = x.call.judge(d, &x.args)
		hasTallies := b.judgment != untallied
		isPutOff := hasTallies && x.call.putsOff(d, agreed, whole)
		if !isPutOff {
			x.run(whole)
		}
		if whole.Err == OK && (hasTallies || d.Changes() || len(whole.Messages) > 0 || b.needsRecord(whole)) {
			x.remember(d, agreed, fingerprint, whole, d.Removes)
		}
		// Another attempt could still run if the entry were lost, so only a first may be answered at once.
		r.Err, r.Messages, r.NeedsNoCommit = whole.Err, whole.Messages, isPutOff && b.First
		r.Append(&whole.Values)
		whole.Reset()
	}
}

// remember makes the running batch's retry record, and logs its tallies with that. removes reports whether the batch has removed data.
func (x *Runner) remember(d *kv.Draft, agreed int64, f fingerprint, r *Reply, removes func() bool) {
	b := x.call.Batch
	record := kv.Record{Token: b.Token, Slot: b.Slot, Expiry: recordExpiry(d, b.Token.UnixMilli()-agreed), Key: x.call.original.key}
	record.Reply = x.encodeRecord(f, r)
	if len(record.Reply.Small) == len(f) && removes() {
		record.Reply.Large, record.Own = storeLong(r), true
	}
	isPop := b.MayBlock() && b.Blocking.Confirms && !b.Spans() && d.Removes()
	record.Awaited = isPop && x.call.level.KeepsAwaited() && !retry.IsAwaited(b.Token)
	d.Remember(record)
	if isPop && !x.call.level.KeepsAwaited() {
		x.call.keepCopy(d, record)
	}
	x.call.rememberMessages(d, record, r.Messages)
	if b.judgment != untallied {
		x.call.enterTallies(d)
	}
}

// recordExpiry outlasts the token's own window, so that a client whose clock is ahead closes no time that others
// have yet to use. It is a whole second, so that records leave together.
func recordExpiry(d *kv.Draft, aheadMillis int64) int64 {
	return (kv.MillisUp(d.Now()) + max(0, aheadMillis) + kv.RetryWindowMillis + 999) / 1000 * 1000
}

// Timely reports whether a clock is near enough to the batch's token for that to run. Any clock will do without a token.
func (b *Batch) Timely(clock int64) bool {
	made := b.Token.UnixMilli()
	return !b.HasToken() || clock-kv.RetryWindowMillis <= made && made-kv.RetryWindowMillis <= clock
}

// A fingerprint stands for a batch in its retry record. It has 192 bits of the SHA-256 of the commands, with the record's
// format in the middle of them, and then the slot and whether the batch is a transaction.
type fingerprint [25 + 2 + 1]byte

// Records from before 1.0 begin with eight bytes of a hash, and then a number below 16. They hashed
// another encoding of the command, so they cannot show whether a repeat is the same command.
const formatAt, recordFormat = 8, 16

func (b *Batch) fingerprint() fingerprint { return b.fingerprintIf(b.Policy.limits() != nil) }

func (b *Batch) fingerprintIf(isLimited bool) (f fingerprint) {
	sum := sha256.Sum256(b.Unwatched())
	if isLimited {
		sum = b.Policy.seal(sum)
	}
	copy(f[:25], sum[:])
	f[formatAt] = recordFormat
	binary.BigEndian.PutUint16(f[25:], b.Slot)
	f[27] = byte(wire.Bit(b.Transaction))
	return f
}

// encodeRecord returns what a retry record holds: the fingerprint, and then the reply if that fits.
// The result is valid until the next batch.
func (x *Runner) encodeRecord(f fingerprint, r *Reply) kv.Value {
	original := kv.Value{Large: x.call.original.large}
	stored, usesOriginal, fits := r.Store(append(x.record[:0], f[:]...), original.Bytes(), kv.RecordBytesMax)
	x.record = stored
	switch {
	case !fits:
		return kv.Value{Small: stored[:len(f)]}
	case usesOriginal:
		return kv.Value{Small: stored, Large: original.Large}
	}
	return kv.Value{Small: stored}
}

// repeat answers a batch from the record of its token. A record that cannot be read may be of this very batch,
// so the answer then leaves open whether it ran.
func (r *Reply) repeat(record kv.Value, b *Batch, f fingerprint) {
	stored, same := bytes.CutPrefix(record.Small, f[:])
	if !same && b.Policy != nil { // The user may have gained or lost its limits since.
		isLimited := b.Policy.Limits != nil
		f = b.fingerprintIf(!isLimited)
		if stored, same = bytes.CutPrefix(record.Small, f[:]); same && isLimited {
			r.refuse(TokenUnowned)
			return
		}
	}
	apart := kv.Value{Large: record.Large}.Bytes()
	if len(stored) == 0 { // See storeLong.
		stored, apart = apart, nil
	}
	switch {
	case len(record.Small) < len(f) || record.Small[formatAt] != recordFormat:
		r.refuse(TokenTooOld)
	case !same:
		r.refuse(TokenReused)
	case !r.Load(stored, apart):
		r.refuse(ReplyForgotten)
	}
}
