package command

import "github.com/harrowgate/tappet/internal/core/kv"

// A span is the ranks, bytes or bits that are at least from and less than to. It never ends before it begins.
type span struct{ from, to int }

func (s span) len() int { return s.to - s.from }

// indexed returns the span from one index to another, both included, among n things. A negative index counts from the end.
func indexed(first, last, n int) span {
	from := min(max(fromStart(first, n), 0), n)
	return span{from, max(from, min(fromStart(last, n), n-1)+1)}
}

// indexedInString is indexed for the commands on strings, which take a last index before the start for the start itself.
func indexedInString(first, last, n int) span { return indexed(first, max(last, -n), n) }

// backwards reports whether two indexes that both count from the end are in the wrong order.
func backwards(first, last int) bool { return last < first && first < 0 }

func fromStart(index, n int) int {
	if index < 0 {
		return index + n
	}
	return index
}

// part returns at most count of the span, after skipping so many from the end at which the direction begins.
func (s span) part(skip, count int, direction kv.Direction) span {
	skip = min(skip, s.len())
	count = min(count, s.len()-skip)
	if direction == kv.Ascending {
		return span{s.from + skip, s.from + skip + count}
	}
	return span{s.to - skip - count, s.to - skip}
}

func descendingIf(reversed bool) kv.Direction {
	if reversed {
		return kv.Descending
	}
	return kv.Ascending
}
