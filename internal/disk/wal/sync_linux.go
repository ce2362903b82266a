package wal

import (
	"os"
	"syscall"
)

// Sync leaves out the file's times, which would cost a write to the file system's journal.
func (f osFile) Sync() error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); err != syscall.EINTR {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}
