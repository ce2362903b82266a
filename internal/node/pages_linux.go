package node

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/net/poll"
)

const (
	pieceBytes        = 4 << 20
	smallPagesBytes   = 32 << 20 // The heap begins in ordinary pages, so that an idle node stays small.
	hugePagesBytesMax = 8 << 30  // Go's own records of each GiB take 1 MiB at once.
)

// heapPages are the addresses into which the heap will grow.
type heapPages struct {
	pieces []uintptr
	seats  *poll.Seats
	ready  int // So many have memory behind them.
}

// reserveHeap has up to so much of the heap use huge pages as it grows, which makes lookups quicker.
//
// Go has no setting for that. But it never unmaps its heap, and it fills the lowest addresses first. So it is enough to
// allocate the memory once, give the kernel the advice, and free it. None of it is touched, so none is really taken.
func reserveHeap(bytes int64, seats *poll.Seats) *heapPages {
	pages, held := &heapPages{seats: seats}, make([][]byte, min(bytes, hugePagesBytesMax)/pieceBytes)
	for i := range held {
		held[i] = make([]byte, pieceBytes)
		if i*pieceBytes >= smallPagesBytes {
			piece := uintptr(unsafe.Pointer(&held[i][0]))
			_ = unix.Madvise(held[i], unix.MADV_HUGEPAGE) // A kernel may not know the advice.
			pages.pieces = append(pages.pieces, piece)
		}
	}
	runtime.KeepAlive(held)
	debug.FreeOSMemory()
	return pages
}

// prepare has the kernel supply the memory for a heap of so many bytes, which changes none of its contents.
// On a virtual machine, a new huge page can take 10 ms, and otherwise one of the loops would wait for it.
func (p *heapPages) prepare(bytes uint64) {
	wanted := min(max(int(bytes/pieceBytes)-smallPagesBytes/pieceBytes, 0), len(p.pieces))
	for p.ready = min(p.ready, wanted); p.ready < wanted; p.ready++ {
		p.supply(p.pieces[p.ready], pieceBytes)
	}
}

// prepareArena does the same for memory of the arena.
func (p *heapPages) prepareArena(b []byte) { p.supply(uintptr(unsafe.Pointer(&b[0])), uintptr(len(b))) }

// supply keeps off the busiest loops' cores, since the kernel takes no core from a thread that is waiting for a page.
func (p *heapPages) supply(piece, bytes uintptr) { p.seats.OnLast(func() { touch(piece, bytes) }) }
