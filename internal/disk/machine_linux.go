package disk

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// BootID names this boot of the machine.
func BootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // a witness in memory does without it
	return string(id)
}

// WitnessMayRollBack reports whether whatever rolls the directory back might take its witness along (W6).
func WitnessMayRollBack(witnessDir, dir string) bool {
	var s unix.Statfs_t
	inMemory := unix.Statfs(witnessDir, &s) == nil && (s.Type == unix.TMPFS_MAGIC || uint32(s.Type) == unix.RAMFS_MAGIC)
	return !inMemory || sameFileSystem(witnessDir, dir)
}

// directoryID is the time of the directory's birth, which no program can set, or "" if the file system keeps none.
// The inode's number would not do: overlay and network file systems renumber their files.
func directoryID(dir string) string {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 || s.Btime.Sec == 0 {
		return ""
	}
	return fmt.Sprintf("%d.%09d", s.Btime.Sec, s.Btime.Nsec)
}
