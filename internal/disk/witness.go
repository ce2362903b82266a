package disk

import (
	"encoding/binary"
	"io"
	"path/filepath"
	"slices"

	"github.com/harrowgate/tappet/internal/core/recovery"
	"github.com/harrowgate/tappet/internal/wal"
	"github.com/harrowgate/tappet/internal/wire"
)

// A witness is a note of the log's last synced frame, kept outside the data
// directory and never synced. It outlives the process but not the machine's
// boot, and whatever rolls the directory back leaves it alone. A log that ends
// with the frame it names has forgotten nothing that the node ever said.
type witness struct {
	file wal.File
	seed uint32 // ties the note to one boot
}

const witnessBytes = 16

func openWitness(c *Config, id string) (*witness, error) {
	if err := c.FS.MkdirAll(c.WitnessDir); err != nil {
		return nil, err
	}
	file, err := c.FS.Open(filepath.Join(c.WitnessDir, id), true)
	if err != nil {
		return nil, err
	}
	return &witness{file, wire.Checksum(1, []byte(c.Boot))}, nil
}

// read returns the zero Mark if there is no note from this boot.
func (w *witness) read() (wal.Mark, error) {
	var b [witnessBytes]byte
	if _, err := w.file.ReadAt(b[:], 0); err != nil && err != io.EOF {
		return wal.Mark{}, err
	}
	le := binary.LittleEndian
	if le.Uint32(b[12:]) != wire.Checksum(w.seed, b[:12]) {
		return wal.Mark{}, nil
	}
	return wal.Mark{Batch: le.Uint64(b[:]), Sum: le.Uint32(b[8:])}, nil
}

func (w *witness) write(m wal.Mark) error {
	le := binary.LittleEndian
	b := le.AppendUint32(le.AppendUint64(make([]byte, 0, witnessBytes), m.Batch), m.Sum)
	_, err := w.file.WriteAt(le.AppendUint32(b, wire.Checksum(w.seed, b)), 0)
	return err
}

// An end is a log's last two frames. The witness may name either: the process can die between a sync and its note.
type end [2]wal.Mark

func (e *end) add(frame wal.Mark) { e[0], e[1] = e[1], frame }

// standing compares a log with its witness. Batch numbers do not help: after a
// rollback there are two histories, and the one that was given up may be the longer.
func (d *Disk) standing(witnessed wal.Mark, now end) recovery.Standing {
	switch {
	case witnessed.Batch == 0:
		return recovery.Suspect
	case slices.Contains(now[:], witnessed):
		return recovery.Sound
	case slices.Contains(d.unwitnessedStarts(), witnessed): // the node has since run without this witness
		return recovery.Suspect
	}
	return recovery.Amnesiac
}

// The directory remembers where its log ended at the latest starts that no witness vouched for.
// Without that it would only be doubted more, so errors are ignored.
const (
	startsFile     = "starts"
	startsMarksMax = 1024
)

func (d *Disk) unwitnessedStarts() (marks []wal.Mark) {
	if d.readJSON(startsFile, &marks) != nil {
		return nil
	}
	return marks
}

func (d *Disk) noteUnwitnessedStart(at end) {
	marks := append(d.unwitnessedStarts(), at[:]...)
	_ = d.writeJSON(startsFile, marks[max(0, len(marks)-startsMarksMax):])
}
