//go:build !linux

package node

// Only Linux lets the heap's pages be prepared.
type heapPages struct{}

func reserveHeap(int64) *heapPages { return nil }
func (*heapPages) prepare(uint64)  {}
func touchAll([]byte)              {}
