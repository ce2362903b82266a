package backend

const pageItems = 4096

// pages is a list whose items never move.
type pages[T any] struct {
	filled [][]T // The last may have room.
	spare  [][]T
}

// reserve empties the list, and gets the memory for so many items from the system.
func (p *pages[T]) reserve(items int) {
	*p = pages[T]{}
	for range items/pageItems + 1 {
		page := make([]T, pageItems)
		clear(page) // The system supplies memory only when that is first written.
		p.spare = append(p.spare, page[:0])
	}
}

func (p *pages[T]) add(item T) *T {
	if len(p.filled) == 0 || len(p.filled[len(p.filled)-1]) == pageItems {
		if len(p.spare) == 0 {
			p.spare = append(p.spare, make([]T, 0, pageItems))
		}
		p.filled, p.spare = append(p.filled, p.spare[0]), p.spare[1:]
	}
	page := &p.filled[len(p.filled)-1]
	*page = append(*page, item)
	return &(*page)[len(*page)-1]
}

func (p *pages[T]) all(yield func(*T) bool) {
	for _, page := range p.filled {
		for i := range page {
			if !yield(&page[i]) {
				return
			}
		}
	}
}
