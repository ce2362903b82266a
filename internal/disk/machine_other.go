//go:build !linux

package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// BootID names this boot of the machine. It is empty on systems other than macOS.
func BootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}

// WitnessMayRollBack reports whether whatever rolls the directory back might take its witness along (W6).
// macOS has no memory file system. But backups leave its temporary directory out, and that volume goes back only across a reboot.
func WitnessMayRollBack(witnessDir, _ string) bool {
	return BootID() == "" || witnessDir != defaultWitnessDir()
}

// directoryID is the number of the directory's inode on APFS, which never uses one twice, and otherwise "".
// The time of birth would not do: copies keep it here.
func directoryID(dir string) string {
	var volume unix.Statfs_t
	var s unix.Stat_t
	if unix.Statfs(dir, &volume) != nil || unix.ByteSliceToString(volume.Fstypename[:]) != "apfs" || unix.Stat(dir, &s) != nil {
		return ""
	}
	return fmt.Sprint(s.Ino)
}
