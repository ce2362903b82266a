// Package prefetch asks the processor for memory that is about to be used.
//
// A cache miss takes over 100 ns, and about a tenth of that if many overlap. A hint changes
// nothing that a program can see, so on other processors than amd64 and arm64 there is none.
package prefetch

import (
	"reflect"
	"unsafe"
)

// Value fetches *p, ready to be written.
func Value[T any](p *T) {
	if p != nil {
		lines(unsafe.Pointer(p), unsafe.Sizeof(*p))
	}
}

// startBytes is enough for the processor to notice the rest by itself.
const startBytes = 192

// Start fetches the first part of a slice's capacity, ready to be written.
func Start[T any](s []T) {
	if cap(s) > 0 {
		first := unsafe.SliceData(s)
		lines(unsafe.Pointer(first), min(uintptr(cap(s))*unsafe.Sizeof(*first), startBytes))
	}
}

// All fetches a whole slice, ready to be written.
func All[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), uintptr(len(s))*unsafe.Sizeof(s[0]))
	}
}

// A Region is a value whose type is not known when the program is compiled. The zero value is empty.
type Region struct {
	start unsafe.Pointer
	bytes uintptr
}

// RegionOf returns what a pointer points to.
func RegionOf(pointer reflect.Value) Region {
	return Region{pointer.UnsafePointer(), pointer.Type().Elem().Size()}
}

// Fetch fetches it, ready to be written.
func (r Region) Fetch() {
	if r.start != nil {
		lines(r.start, r.bytes)
	}
}
