package command

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// writeOnce records a refusal too: the client may have sent other copies, and one could succeed later.
// A first attempt has none, unless its sender has given up on it, and then nobody hears of the refusal.
func (x *Runner) writeOnce(d *kv.Draft, op Op, agreed int64, r *Reply) {
	c := &x.command
	made, fingerprint := c.Token.UnixMilli(), xxhash.Sum64(op[:len(op)-int(wire.Bit(c.First))])
	switch first, found := d.Recall(c.Token); {
	case found:
		if decodeReply(first, r) != fingerprint {
			r.fail(TokenReused)
		}
	case made < agreed-kv.RetryWindowMillis || d.Spent(made):
		r.Err = TokenTooOld
	case made-kv.RetryWindowMillis > agreed:
		r.Err = TokenTooNew
	default:
		whole := &x.whole // whatever r's Budget says, the record has all of the reply
		x.write(d, c, whole)
		record := kv.Record{Token: c.Token, Expiry: recordExpiry(d, made-agreed), Reply: x.encodeReply(fingerprint, whole)}
		if len(c.Keys) > 0 {
			record.Key, record.Slot = c.Keys[0], placement.Slot(c.Keys[0])
		}
		if d.Changes() || !c.First {
			d.Remember(record)
		}
		whole.Reset()
		decodeReply(record.Reply, r)
	}
}

// recordExpiry outlasts the token's own window, so that a client whose clock is ahead closes no time that others
// have yet to use. It is a whole second, so that records leave whole pages at a time.
func recordExpiry(d *kv.Draft, aheadMillis int64) int64 {
	return (kv.MillisUp(d.Now()) + max(0, aheadMillis) + kv.RetryWindowMillis + 999) / 1000 * 1000
}

// Timely reports whether the clock is near enough to op's token for that to run. Any clock will do without a token.
func (op Op) Timely(clock int64) bool {
	if !op.HasToken() {
		return true
	}
	made := kv.Token(op[opHeaderBytes:]).UnixMilli()
	return clock-kv.RetryWindowMillis <= made && made-kv.RetryWindowMillis <= clock
}

// encodeReply gives what a retry record holds: the op's fingerprint, the error, the number, then the reply's one value
// if it has any. A small one follows its length plus one, or 0 if absent; a large one is referred to.
// The result is valid until the next command.
func (x *Runner) encodeReply(fingerprint uint64, r *Reply) (record kv.Value) {
	b := binary.LittleEndian.AppendUint64(x.buffer[:0], fingerprint)
	b = binary.AppendVarint(append(b, byte(r.Err)), r.Int)
	if r.Len() > 0 {
		record.Large = r.spans[0].large
		if small, present := r.Value(0); !present {
			b = append(b, 0)
		} else if record.Large == nil {
			b = append(binary.AppendUvarint(b, uint64(len(small))+1), small...)
		}
	}
	x.buffer, record.Small = b, b
	return record
}

func decodeReply(record kv.Value, r *Reply) (fingerprint uint64) {
	d := wire.NewDecoder(record.Small)
	header := d.Take(9)
	if d.Err() != nil {
		return 0
	}
	r.Err, r.Int = Error(header[8]), d.Int()
	if record.Large != nil {
		r.add(kv.Value{Large: record.Large}, true)
	} else if d.More() {
		n := d.Uint()
		r.Add(d.Take(max(n, 1)-1), n > 0)
	}
	return binary.LittleEndian.Uint64(header)
}
