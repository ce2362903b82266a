package wal

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

// Only a failure can show that the kernel was asked.
func TestSyncDirSyncs(t *testing.T) {
	if (OS{}).SyncDir(os.DevNull) == nil {
		t.Error("it synced what cannot be")
	}
}

// BenchmarkSync is why segments are reused: it times one write and sync of a
// frame into a file that grows, is allocated, or is already written.
func BenchmarkSync(b *testing.B) {
	const fileBytes, frameBytes = 64 << 20, 7680
	prepare := map[string]func(*os.File) error{
		"growing":   func(*os.File) error { return nil },
		"allocated": func(f *os.File) error { return syscall.Fallocate(int(f.Fd()), 0, 0, fileBytes) },
		"written":   func(f *os.File) error { _, err := f.Write(make([]byte, fileBytes)); return err },
	}
	for _, name := range []string{"growing", "allocated", "written"} {
		b.Run(name, func(b *testing.B) {
			f, err := os.Create(filepath.Join(b.TempDir(), name))
			if err != nil || prepare[name](f) != nil || f.Sync() != nil {
				b.Fatal("cannot prepare the file")
			}
			defer f.Close()
			frame := make([]byte, frameBytes)
			for offset := int64(0); b.Loop(); offset += frameBytes {
				if _, err := f.WriteAt(frame, offset); err != nil || (osFile{f}).Sync() != nil {
					b.Fatal("cannot write")
				}
			}
		})
	}
}
