package changes

import (
	"fmt"
	"os"
)

// PrepareOutput returns a Follower's Sync. If the output is a file whose last line a crash has cut short, it ends that
// line, which would otherwise spoil the next. The cursor was not moved past it, so it will come again whole.
func PrepareOutput(out *os.File) (sync func() error, _ error) {
	info, err := out.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return func() error { return nil }, err
	}
	if info.Size() > 0 && !endsLine(out, info.Size()) {
		_, err = out.WriteString("\n")
	}
	return out.Sync, err
}

// endsLine opens the file again, since a shell opens it only for writing. If it cannot, an empty line does no harm.
func endsLine(out *os.File, size int64) bool {
	in, err := os.Open(fmt.Sprint("/dev/fd/", out.Fd()))
	if err != nil {
		return false
	}
	defer in.Close()
	var last [1]byte
	_, err = in.ReadAt(last[:], size-1)
	return err == nil && last[0] == '\n'
}
