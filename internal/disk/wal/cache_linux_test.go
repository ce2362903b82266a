package wal

import (
	"errors"
	"path/filepath"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// After a failed sync, a page stays in memory and counts as written. A read that cannot be direct would find it.
func TestSkippingTheCacheDropsAFilesPages(t *testing.T) {
	f, err := OS{}.Open(filepath.Join(t.TempDir(), "file"), true)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	fd := int(f.(*osFile).Fd())
	_, writeErr := f.WriteAt([]byte("a frame"), 0)
	page, err := unix.Mmap(fd, 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	if err := errors.Join(writeErr, err, f.Sync()); err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(page)
	cached := func() bool {
		var state byte
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, address(page), 1, uintptr(unsafe.Pointer(&state))); errno != 0 {
			t.Fatal(errno)
		}
		return state&1 != 0
	}

	f.SkipCache()
	if !cached() {
		return
	}
	if unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) != nil || cached() {
		t.Skip("this file system keeps its pages")
	}
	t.Error("the page was left in memory")
}
