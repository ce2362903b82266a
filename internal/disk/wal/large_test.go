package wal

import (
	"bytes"
	"runtime/debug"
	"syscall"
	"testing"
)

// sparse leaves holes for zeros, so that a large frame takes no room.
type sparse struct{ OS }

type sparseFile struct{ File }

func (fs sparse) Open(name string, create bool) (File, error) {
	f, err := fs.OS.Open(name, create)
	return sparseFile{f}, err
}

func (f sparseFile) WriteAt(p []byte, at int64) (int, error) {
	zeros := make([]byte, BlockBytes)
	for i := 0; i < len(p); i += BlockBytes {
		if block := p[i:min(i+BlockBytes, len(p))]; !bytes.Equal(block, zeros) || i+BlockBytes >= len(p) {
			if _, err := f.File.WriteAt(block, at+int64(i)); err != nil {
				return i, err
			}
		}
	}
	return len(p), nil
}

// `vouch --force` restates all of a node's replicas in one frame. This needs about 5 GB of memory.
func TestAFrameOver4GiBIsKept(t *testing.T) {
	const size = 4<<30 + 1000
	data, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil || testing.Short() {
		t.Skip(err)
	}
	defer syscall.Munmap(data)
	read := 0
	r := &reader{frame: func(_ Mark, got []byte) error { read += len(got); return nil }}
	config := Config{FS: sparse{}, Dir: t.TempDir(), ID: "test", BlockBytes: BlockBytes, SegmentBytes: 1 << 20, Begin: func(uint64) error { return nil }}
	l, err := Open(config, r)
	if err != nil {
		t.Fatal(err)
	}
	err = l.Append(1, data)
	if l.Close(); err != nil {
		t.Fatal(err)
	}
	l = nil
	debug.FreeOSMemory()
	if l, err = Open(config, r); err == nil {
		l.Close()
	}
	if read != size {
		t.Errorf("%d bytes were durable, and %d came back (error: %v, damage: %v)", size, read, err, r.damage)
	}
}
