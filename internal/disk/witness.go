package disk

import (
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path/filepath"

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
	if _, err := w.file.ReadAt(b[:], 0); err != nil && err != io.EOF && !errors.Is(err, fs.ErrNotExist) {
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

// A testimony compares a log, frame by frame, with what the witness noted.
type testimony struct {
	witnessed wal.Mark
	found     bool
	earlier   bool // the log has a frame from no later than the witnessed batch
	later     int  // frames
}

func (t *testimony) add(frame wal.Mark) {
	t.found = t.found || frame == t.witnessed
	if frame.Batch <= t.witnessed.Batch {
		t.earlier = true
	} else {
		t.later++
	}
}

func (t *testimony) standing() recovery.Standing {
	switch {
	case t.found && t.later <= 1: // the process may have died between a sync and its note
		return recovery.Sound
	case t.witnessed.Batch == 0:
		return recovery.Suspect
	case t.found || !t.earlier && t.later > 0: // the node has since run without this witness
		return recovery.Suspect
	}
	return recovery.Amnesiac
}
