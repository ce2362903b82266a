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

// directoryID is the time of the directory's birth, which no program can set, or its inodeID if the file system keeps none.
func directoryID(dir string) string {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 || s.Btime.Sec == 0 {
		return inodeID(dir)
	}
	return fmt.Sprintf("%d.%09d", s.Btime.Sec, s.Btime.Nsec)
}

// inodeID is the directory's number and its random generation on ext2 to ext4 and on XFS, which keep both on the disk.
// Elsewhere it is "", since overlay and network file systems renumber their files.
func inodeID(dir string) string {
	var volume unix.Statfs_t
	if unix.Statfs(dir, &volume) != nil || volume.Type != unix.EXT4_SUPER_MAGIC && volume.Type != unix.XFS_SUPER_MAGIC {
		return ""
	}
	var s unix.Stat_t
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, dir, 0)
	if err != nil || unix.Stat(dir, &s) != nil || handle.Size() < 8 {
		return ""
	}
	return fmt.Sprintf("%s%d.%x", inodePrefix, s.Ino, handle.Bytes()[handle.Size()-4:]) // The rest of a handle depends on how XFS is mounted.
}
