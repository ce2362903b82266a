// Package mutant holds the switches that command mutate puts into copies of the
// source. Nothing that ships imports it.
//
// $MUTANT is the number of the one that is on. If $MUTANT_TRACE names a file, it gets
// the number of each that would have made a difference: no other need face that test.
package mutant

import (
	"cmp"
	"fmt"
	"os"
	"runtime/metrics"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	mutantsMax   = 1 << 14
	heapBytesMax = 4 << 30 // one scenario needs nearly half of it
)

var (
	chosen, _ = strconv.Atoi(os.Getenv("MUTANT"))
	trace, _  = os.OpenFile(os.Getenv("MUTANT_TRACE"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	traced    [mutantsMax]atomic.Bool
)

// A mutant that loops may fill the memory long before its time is up.
func init() {
	go func() {
		heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
		for range time.Tick(100 * time.Millisecond) {
			if metrics.Read(heap); heap[0].Value.Uint64() > heapBytesMax {
				panic("mutant: out of memory")
			}
		}
	}()
}

// On is called where the mutant would make a difference.
func On(n int) bool {
	if trace != nil && !traced[n].Swap(true) {
		fmt.Fprintln(trace, n)
	}
	return n == chosen
}

// Force overrules a condition.
func Force(n int, forced, actual bool) bool { return actual != (actual != forced && On(n)) }

// Compare moves the boundary of a comparison.
func Compare[T cmp.Ordered](n int, a T, operator string, b T) bool {
	if a == b {
		return (operator == "<=" || operator == ">=") != On(n)
	}
	return (operator[0] == '<') == (a < b)
}

// Min has two mutants, n and n+1, which always take the first and the second.
func Min[T cmp.Ordered](n int, a, b T) T { return pick(n, a, b, min(a, b)) }

// Max is like Min.
func Max[T cmp.Ordered](n int, a, b T) T { return pick(n, a, b, max(a, b)) }

func pick[T comparable](n int, a, b, right T) T {
	switch {
	case a != right && On(n):
		return a
	case b != right && On(n+1):
		return b
	}
	return right
}

// Keep leaves out one part of an assignment to several variables.
func Keep[T any](n int, old, assigned T) T {
	if On(n) {
		return old
	}
	return assigned
}

// Add leaves out a step of one, up or down.
func Add[T ~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64](n int, a T, step int) T {
	return Keep(n, a, a+T(step))
}
