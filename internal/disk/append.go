package disk

import (
	"errors"
	"fmt"

	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// submitBytesMax bounds the copying and summing that Submit does. Beside more, to wake a thread costs nothing.
const submitBytesMax = 256 << 10

type appending struct {
	head head // of the next frame

	// The frame that is being written, and what it is made of.
	frame   []byte
	follows wal.Mark
	records []byte

	queue  wal.Queue // or nil
	queues bool      // it has yet to refuse this disk
}

func (d *Disk) openQueue() {
	var err error
	if d.queue, err = d.FS.NewQueue(); err != nil {
		d.doWithoutQueue(err)
	}
	d.queues = err == nil
}

func (d *Disk) doWithoutQueue(reason error) {
	d.queues = false
	d.Log.Info("the log is written by a thread of its own, which is as safe and a little slower", "reason", reason)
}

// LastBatch is the newest durable batch.
func (d *Disk) LastBatch() uint64 { return d.log.Last().Batch }

// Append makes the records durable as the given batch. After an error that is
// not ErrFatal it may be called again, with the same records and perhaps more.
func (d *Disk) Append(batch uint64, records []byte) error {
	return d.finish(d.log.Append(batch, d.begin(records)))
}

// CanSubmit reports whether the records could be written with nobody waiting.
func (d *Disk) CanSubmit(records []byte) bool {
	return d.queues && len(records) <= submitBytesMax && d.log.Overwrites(len(d.head.append(d.frame[:0]))+len(records))
}

// Submit begins an Append that CanSubmit has allowed. No other may be begun until Reap is done.
// It returns at once, unless the disk is sick or frozen.
func (d *Disk) Submit(batch uint64, records []byte) { d.log.Submit(d.queue, batch, d.begin(records)) }

// Reap reports whether what Submit began has come to an end. An error is as from Append, which is then the way on.
func (d *Disk) Reap() (done bool, err error) {
	if done, err = d.log.Reap(d.queue); !done {
		return false, nil
	}
	if errors.Is(err, errors.ErrUnsupported) {
		d.doWithoutQueue(err)
	}
	return true, d.finish(err)
}

// Descriptor, if there is one, is readable whenever Reap would be done.
func (d *Disk) Descriptor() (fd int, ok bool) {
	if d.queue == nil {
		return 0, false
	}
	return d.queue.Descriptor(), true
}

func (d *Disk) begin(records []byte) (frame []byte) {
	d.frame = append(d.head.append(wire.Reusable(d.frame)), records...)
	d.follows, d.records = d.log.Last(), d.frame[len(d.frame)-len(records):]
	return d.frame
}

// finish is given the outcome of writing the frame.
func (d *Disk) finish(err error) error {
	if err != nil {
		return err
	}
	d.head.advance(d.follows, d.records)
	d.advanceBridge()
	d.frame, d.records = wire.Reusable(d.frame), nil
	// A witness left behind the log would later vouch for a rollback.
	if err := d.witness.write(d.log.Last()); err != nil {
		return fmt.Errorf("%w: %w", ErrFatal, err)
	}
	return nil
}

// KeepSpares is for a time of heavy writing. To delete a file of the log can hold up every sync on the disk for 20 ms.
func (d *Disk) KeepSpares(keep bool) { d.log.KeepSpares(keep) }

// Release lets go of the log before the batch.
func (d *Disk) Release(batch uint64) { d.log.Release(batch) }
