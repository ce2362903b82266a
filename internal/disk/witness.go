package disk

import (
	"encoding/binary"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/disk/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// A witness is a note of the log's last synced frame, kept outside the data
// directory and never synced. It outlives the process but not the machine's
// boot, and whatever rolls the directory back leaves it alone. A log that ends
// with the frame it names has forgotten nothing that the node ever said.
type witness struct {
	path string
	seed uint32 // ties the note to one boot

	mutex sync.Mutex
	file  wal.File
	noted wal.Mark
}

const witnessBytes = 16

func openWitness(c *Config, id string) (*witness, error) {
	if err := c.FS.MkdirAll(c.WitnessDir); err != nil {
		return nil, err
	}
	path := filepath.Join(c.WitnessDir, id)
	file, err := c.FS.Open(path, true)
	if err != nil {
		return nil, err
	}
	return &witness{path: path, seed: wire.Checksum(1, []byte(c.Boot)), file: file}, nil
}

// read returns the zero Mark if the file has no note from this boot.
func (w *witness) read(file wal.File) (wal.Mark, error) {
	var b [witnessBytes]byte
	if _, err := file.ReadAt(b[:], 0); err != nil && err != io.EOF {
		return wal.Mark{}, err
	}
	le := binary.LittleEndian
	if le.Uint32(b[12:]) != wire.Checksum(w.seed, b[:12]) {
		return wal.Mark{}, nil
	}
	return wal.Mark{Batch: le.Uint64(b[:]), Sum: le.Uint32(b[8:])}, nil
}

func (w *witness) write(m wal.Mark) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.noted = m
	return w.writeTo(w.file)
}

func (w *witness) writeTo(file wal.File) error {
	le := binary.LittleEndian
	b := le.AppendUint32(le.AppendUint64(make([]byte, 0, witnessBytes), w.noted.Batch), w.noted.Sum)
	_, err := file.WriteAt(le.AppendUint32(b, wire.Checksum(w.seed, b)), 0)
	return err
}

// HasWitness reports whether the next start would find the latest note. Any goroutine may ask.
func (d *Disk) HasWitness() bool {
	w := d.witness
	file, err := d.FS.Open(w.path, false)
	if err != nil {
		return false
	}
	defer file.Close()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	found, err := w.read(file)
	return err == nil && found == w.noted
}

// RenewWitness puts the latest note back into the witness directory, which must exist. Any goroutine may call it.
func (d *Disk) RenewWitness() error {
	w := d.witness
	file, err := d.FS.Open(w.path, true)
	if err != nil {
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.writeTo(file); err != nil {
		return errors.Join(err, file.Close())
	}
	lost := w.file
	w.file = file
	return lost.Close()
}

// An end is the frames that a witness may name, if it saw all of a log (W2). The process can
// die between a sync and its note, so the one before the last will do, if it is of the same run.
type end struct{ Before, Last wal.Mark }

func (e end) has(m wal.Mark) bool { return m == e.Before || m == e.Last }

// standing compares a log with its witness. Batch numbers do not help: after a
// rollback there are two histories, and the one that was given up may be the longer.
func (d *Disk) standing(witnessed wal.Mark, read *reading) recovery.Standing {
	agrees := witnessed.Batch != 0 && read.end.has(witnessed)
	switch {
	case agrees && !d.WitnessMayRollBack:
		return recovery.Sound
	case read.gap: // the log itself shows that its end is gone
	case witnessed.Batch == 0 || agrees:
		return recovery.Suspect
	case slices.ContainsFunc(d.startsUpTo(read.next.run), func(s start) bool { return s.After.has(witnessed) }):
		return recovery.Suspect // the node has since run without this witness
	}
	return recovery.Amnesiac
}

// The directory remembers where its log ended as each of the latest runs began (W3).
// Without that it would only be doubted more, so errors are ignored.
type start struct {
	Run   uint32
	After end
}

const (
	startsFile = "starts"
	startsMax  = 512
)

// startsUpTo returns the starts that led to a run. The file may be newer than the log, or of another history.
func (d *Disk) startsUpTo(run uint32) (starts []start) {
	if d.readJSON(startsFile, &starts) != nil {
		return nil
	}
	return starts[:1+slices.IndexFunc(starts, func(s start) bool { return s.Run == run })]
}

// beginRun reports only a failed sync, which the system may have told to nobody else.
func (d *Disk) beginRun(after end) error {
	starts := d.startsUpTo(d.head.run)
	d.head.run = uint32(d.Random())
	starts = append(starts, start{d.head.run, after})
	if err := d.writeJSON(startsFile, starts[max(0, len(starts)-startsMax):]); errors.Is(err, wal.ErrSync) {
		return err
	}
	return nil
}
