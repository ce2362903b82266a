//go:build !race

package node

import (
	"sync/atomic"
	"unsafe"
)

//go:linkname enterSyscall runtime.entersyscall
func enterSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// touch has the kernel supply a piece of memory, which may be in use, by adding 0 to a word of each page.
//
// MADV_POPULATE_WRITE would hold the lock on the process's address space meanwhile. Go maps memory for its own records under the
// heap's lock, so every thread would then wait for the new page. A fault takes no such lock. To the scheduler, this counts as a
// system call, so that a collection need not wait for it either.
//
//go:nosplit
func touch(piece, bytes uintptr) {
	const pageBytes = 4 << 10
	enterSyscall()
	for at := piece; at < piece+bytes; at += pageBytes {
		addZero(at)
	}
	exitSyscall()
}

// addZero keeps the pointer out of its caller's frame, where the collector would find that it leads to no object.
//
//go:nosplit
//go:noinline
func addZero(at uintptr) { atomic.AddUint32(*(**uint32)(unsafe.Pointer(&at)), 0) }
