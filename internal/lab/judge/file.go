package judge

import (
	"errors"
	"io"
	"os"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

// evidenceBytesMax is the disk that a history may take when nobody asked for it: about three minutes of the peak.
const evidenceBytesMax = 1 << 30

// A file is a history that is being written, compressed if its name says so.
type file struct {
	*os.File
	out      io.WriteCloser // nil once it is closed
	bytesMax int64          // if not 0, it is dropped beyond this
	dropped  bool
}

func create(path string, bytesMax int64) (*file, error) {
	if err := history.CheckNew(path); err != nil {
		return nil, err
	}
	out, err := os.Create(path)
	f := &file{File: out, out: out, bytesMax: bytesMax}
	if err == nil && strings.HasSuffix(path, ".zst") {
		f.out, err = zstd.NewWriter(out, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	}
	return f, err
}

func (f *file) write(lines []byte) error {
	if f.dropped {
		return nil
	}
	_, err := f.out.Write(lines)
	if size, _ := f.Seek(0, io.SeekCurrent); f.bytesMax > 0 && (size > f.bytesMax || err != nil) {
		f.dropped, _ = true, f.close()
		return os.Remove(f.Name())
	}
	return err
}

func (f *file) close() (err error) {
	if f.out != nil && f.out != f.File {
		err = f.out.Close()
	}
	if f.out != nil {
		f.out, err = nil, errors.Join(err, f.Close())
	}
	return err
}

// place makes a result of following refer to the file, or to no line if that was dropped.
func (f *file) place(r *check.Result) {
	for _, quotes := range [][]check.Quote{r.Core, r.Sources, r.Around} {
		for i := range quotes {
			if quotes[i].File = f.Name(); f.dropped {
				quotes[i].File, quotes[i].Line = "", 0
			}
		}
	}
	if r.LateWrite != nil && f.dropped {
		r.LateWrite.Line = 0
	}
	for _, u := range r.Unfinished {
		if u.Stuck != nil {
			u.Stuck.Line = 0
		}
	}
}
