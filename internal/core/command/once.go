package command

import (
	"bytes"
	"crypto/sha256"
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
	made, fingerprint := c.Token.UnixMilli(), fingerprintOf(op[:len(op)-int(wire.Bit(c.First))])
	switch first, found := d.Recall(c.Token); {
	case found:
		repeatReply(first, fingerprint, c, r)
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
		repeatReply(record.Reply, fingerprint, c, r)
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

// A fingerprint stands for an op in its retry record: its XXH64, a byte, and 192 bits of its SHA-256.
//
// Earlier builds had only the XXH64, for which anyone can find a second op, and then the reply's error. The byte in that place
// is an error that they never recorded. So it tells their records from ours, and makes them answer UNCERTAIN from one of ours.
type fingerprint [8 + 1 + 24]byte

const formatAt, format = 8, byte(TokenTooOld)

func fingerprintOf(op Op) (f fingerprint) {
	sum := sha256.Sum256(op)
	binary.LittleEndian.PutUint64(f[:], xxhash.Sum64(op))
	f[formatAt] = format
	copy(f[formatAt+1:], sum[:])
	return f
}

// encodeReply gives what a retry record holds: the op's fingerprint, the error, the number, then the reply's one value
// if it has any. A small one follows its length plus one, or 0 if absent; a large one is referred to.
// The result is valid until the next command.
func (x *Runner) encodeReply(f fingerprint, r *Reply) (record kv.Value) {
	b := append(x.buffer[:0], f[:]...)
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

// repeatReply answers c from a record of its token. One that does not say what became of c is as good as forgotten.
func repeatReply(record kv.Value, f fingerprint, c *Command, r *Reply) {
	d := wire.NewDecoder(record.Small)
	header := d.Take(uint64(len(f)) + 1)
	if d.Err() != nil || header[formatAt] != format {
		r.fail(TokenTooOld)
		return
	}
	if !bytes.HasPrefix(header, f[:]) {
		r.fail(TokenReused)
		return
	}
	r.Err, r.Int = Error(header[len(f)]), d.Int()
	hasValue := record.Large != nil || d.More()
	if record.Large != nil {
		r.add(kv.Value{Large: record.Large}, true)
	} else if hasValue {
		n := d.Uint()
		r.Add(d.Take(max(n, 1)-1), n > 0)
	}
	needsValue := c.Previous && r.Err == OK
	if d.Err() != nil || r.Err >= errorsEnd || needsValue && !hasValue {
		r.fail(TokenTooOld)
	}
}
