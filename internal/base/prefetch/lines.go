//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches the cache lines that hold so many bytes from p on.
//
//go:noescape
func lines(p unsafe.Pointer, bytes uintptr)
