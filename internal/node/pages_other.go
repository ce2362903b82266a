//go:build !linux

package node

import "github.com/harrowgate/tappet/internal/net/poll"

// Only Linux lets the heap's pages be prepared.
type heapPages struct{}

func reserveHeap(int64, *poll.Seats) *heapPages { return nil }
func (*heapPages) prepare(uint64)               {}
func (*heapPages) prepareArena([]byte)          {}
