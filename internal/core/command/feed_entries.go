package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A feed's entry is an ordinary one of a stream. After its fields, where no command looks, it has the bytes of all
// the entries so far. So the size of the stream is the difference between its ends, and an append writes nothing else.

var (
	opField, keyField, valueField, oldField = []byte("op"), []byte("key"), []byte("value"), []byte("old")
	lastField, lastValue                    = []byte("last"), []byte("1")
	setOp, delOp, expiredOp                 = []byte("set"), []byte("del"), []byte("expired")
)

// Reap removes about so many keys whose expiry is owed, and some lapsed fields, and reports them to their feeds. Unless the batch is full, none are left.
func (x *Runner) Reap(d *kv.Draft, keysMax int) (full bool) {
	c := &x.call
	c.Tx, c.draft, c.Batch, c.work, c.clearing, c.halt, c.lackedTime = d.Tx(0), d, nil, work{}, clearing{}, OK, false
	start := c.Savepoint()
	c.TakeEffort(1)
	full = d.Reap(keysMax)
	full = d.ReapFields(fieldsPerKeyReaped*keysMax, func(key []byte) bool { return c.binds(c.loans.byKey[string(key)]) }) || full
	c.upkeep += c.TakeEffort(stepTime) + c.Written()/bytesPerRemoval*writeKeySteps
	if c.reportEdits(); c.PassedLimit() != nil { // The bounds on a batch should prevent this. No key may go without its report.
		c.Rollback(start)
	}
	c.forgetWritten()
	return full
}

// fieldsPerKeyReaped is so many since a field seldom needs an entry of its own in a feed.
const fieldsPerKeyReaped = 2

// bytesPerRemoval is about the size of the effect that removes a key.
const bytesPerRemoval = 32

// reportEdits appends the draft's new edits to their feeds. In each feed they end with an entry that is marked as the last.
func (c *Call) reportEdits() {
	edits := c.TakeEdits()
	if len(edits) == 0 {
		return
	}
	slices.SortStableFunc(edits, func(a, b kv.Edit) int { return int(a.Slot) - int(b.Slot) })
	own, wary := c.Tx, c.wary
	c.wary = false // A stream is never lent, and only its readers wait for loans.
	for len(edits) > 0 {
		n := 1
		for n < len(edits) && edits[n].Slot == edits[0].Slot {
			n++
		}
		c.Tx = own.In(edits[0].Slot)
		for _, f := range c.Declarations().Feeds {
			c.report(f, edits[:n])
		}
		edits = edits[n:]
	}
	c.Tx, c.wary = own, wary
}

func (c *Call) report(f kv.Feed, edits []kv.Edit) {
	for i, e := range slices.Backward(edits) {
		if e.Declares && bytes.Equal(e.Key, f.Stream) { // The batch's earlier changes are not for this feed.
			edits = edits[i+1:]
			break
		}
	}
	concerns := func(e kv.Edit) bool { return (e.Old.Present || e.New.Present) && f.Covers(e.Key) }
	next := slices.IndexFunc(edits, concerns)
	if next < 0 {
		return
	}
	if c.halt != OK {
		return
	}
	c.watched.forget(c.Slot(), f.Stream) // After a letter, nothing else would.
	if !c.hasStream(f) {
		c.replaceLostStreams()
	}
	c.Reporting(func() {
		w := c.openFeed(f)
		before := w.bytes
		for next >= 0 && c.PassedLimit() == nil {
			e := edits[next]
			edits = edits[next+1:]
			next = slices.IndexFunc(edits, concerns)
			w.add(appendFields(make([][]byte, 0, 10), e, next < 0)...)
			if e.Expired && c.upkeep < stepsMax { // A write that fits should not fail because its keys have just expired.
				c.steps, c.upkeep = c.steps-changeSteps, c.upkeep+changeSteps
			}
		}
		w.trim(w.bytes - before)
	})
}

func (c *Call) hasStream(f kv.Feed) bool {
	v, _, _ := c.Get(f.Stream)
	return v.Type == kv.Stream
}

// replaceLostStreams is for a slot of which only a part has been recovered or restored. The new era tells its readers so.
func (c *Call) replaceLostStreams() {
	for _, f := range c.Declarations().Feeds {
		if !c.hasStream(f) {
			c.Reporting(func() { c.Tx.Create(f.Stream, kv.Stream, kv.Never) }) // Unlike setHeader, this does not stop at a limit.
		}
	}
	c.beginEra()
}

func appendFields(fields [][]byte, e kv.Edit, last bool) [][]byte {
	op := delOp
	if e.Expired {
		op = expiredOp
	} else if e.New.Present {
		op = setOp
	}
	fields = append(fields, opField, op, keyField, e.Key)
	if e.New.IsString {
		fields = append(fields, valueField, e.New.Bytes)
	}
	if e.Old.IsString {
		fields = append(fields, oldField, e.Old.Bytes)
	}
	if last {
		fields = append(fields, lastField, lastValue)
	}
	return fields
}

// A feedWriter appends to a feed's stream.
type feedWriter struct {
	stream
	bytesMax int64
	next     entryID
	bytes    int64 // All entries so far have taken this much.
	appended int   // This writer has added so many.
}

func (c *Call) openFeed(f kv.Feed) feedWriter {
	w := feedWriter{stream: stream{collection{c: c, key: f.Stream, kind: kv.Stream}}, bytesMax: f.BytesMax}
	if name, value := w.at(w.elements() - 1); bytes.HasPrefix(name, allEntries) {
		w.next, w.bytes = idAtEnd(name).next(), bytesThrough(value)
	} else {
		w.next = w.header().floor.next()
	}
	return w
}

// entryCharge is about what an entry takes with its name, and with its share of the tree's index.
func entryCharge(valueBytes int) int64 { return int64(valueBytes+3+idBytes) * 9 / 8 }

func bytesThrough(entry []byte) int64 { return int64At(entry[len(entry)-8:], 0) }

func bytesBefore(entry []byte) int64 { return bytesThrough(entry) - entryCharge(len(entry)) }

func (w *feedWriter) add(fields ...[]byte) {
	c := w.c
	c.encodeFields(fields)
	w.bytes += entryCharge(len(c.buffer) + 8)
	c.buffer = binary.BigEndian.AppendUint64(c.buffer, uint64(w.bytes))
	c.steps += changeSteps + len(c.buffer)/bytesPerStep
	c.Elements(w.key).Put(w.nameOf(allEntries, w.next), c.buffer)
	w.next, w.appended = w.next.next(), w.appended+1
}

// A stream is trimmed once for each so many bytes that are added, and to that far below its limit.
const trimSlackBytes = 2 << 10

// trimmedBytesMax keeps the effects that trim from crowding those that report out of a log entry. What is left goes with later changes.
// Each entry that is added may remove one all the same, or a run of large requests would leave more and more.
const trimmedBytesMax = 2 << 20

// trim removes the oldest entries, but never the last. After a limit has been lowered it removes only a little more than was added.
// The work does not count towards the batch's limit, or many small entries could keep a large one out for good.
func (w *feedWriter) trim(added int64) {
	slack := min(trimSlackBytes, w.bytesMax/16+1)
	keepFrom := w.bytes - w.bytesMax + slack
	if keepFrom <= 0 || w.bytes/slack == (w.bytes-added)/slack || w.c.PassedLimit() != nil {
		return
	}
	entries, elements := w.entries(), w.c.Elements(w.key)
	_, first := w.at(entries.from)
	if first == nil || bytesBefore(first) >= keepFrom {
		return
	}
	upTo := min(keepFrom, bytesBefore(first)+added+8*trimSlackBytes)
	h, written := w.header(), w.c.Written()
	oneForOne := h.removed + int64(w.appended)
	for name, value := range elements.Range(entries.from, entries.to-1, kv.Ascending) {
		if bytesBefore(value) >= upTo || h.removed >= oneForOne && w.c.trimmed+w.c.Written()-written > trimmedBytesMax {
			break
		}
		elements.Remove(name)
		h.removed++
		w.c.upkeep += changeSteps
	}
	w.c.trimmed += w.c.Written() - written
	w.setHeader(h)
}
