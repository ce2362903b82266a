// Package fifo lets a slice be used as a queue without making garbage.
//
// A slice that is appended to at one end and cut at the other creeps through its array, and append then allocates another.
package fifo

// An array for so many items never shrinks. A queue that fills and empties all the time would otherwise make a new one for each burst.
const keptItems = 1024

// A Memory is the array in which one such slice lies. The zero value is ready.
type Memory[T any] struct{ all []T }

// Append is like the built-in append, but may move the items within their array. So pointers to them last only until the next call.
func (m *Memory[T]) Append(items []T, item T) []T {
	if len(items) == cap(items) {
		items = m.Fit(items)
	}
	return append(items, item)
}

// Fit moves the items to the start of an array in which they have room to grow by a half at least.
func (m *Memory[T]) Fit(items []T) []T {
	n := len(items)
	if 3*n >= 2*len(m.all) || max(8*n, keptItems) < len(m.all) {
		m.all = make([]T, 2*n+1)
		return m.all[:copy(m.all, items)]
	}
	copy(m.all, items)
	clear(m.all[n:])
	return m.all[:n]
}
