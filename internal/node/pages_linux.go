package node

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	pieceBytes        = 4 << 20
	smallPagesBytes   = 32 << 20 // The heap begins in ordinary pages, so that an idle node stays small.
	hugePagesBytesMax = 8 << 30  // Go's own records of each GiB take 1 MiB at once.
)

// preferHugePages has up to so much of the heap use huge pages as it grows, which makes lookups quicker.
//
// Go has no setting for that. But it never unmaps its heap, and it fills the lowest addresses first. So it is enough to
// allocate the memory once, give the kernel the advice, and free it. None of it is touched, so none is really taken.
func preferHugePages(bytes int64) {
	pieces := make([][]byte, min(bytes, hugePagesBytesMax)/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		if i*pieceBytes >= smallPagesBytes {
			_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // It is only advice.
		}
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
