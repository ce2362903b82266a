package kv

import (
	"iter"
	"math"
)

// Elements is the collection at a key: an ordered map from names to values, both of bytes. Each type of collection is
// an encoding on top of that. It always shows what the key holds now, and is empty if that is nothing or a string.
//
// Every method takes logarithmic time, and a range then takes constant time for each element.
type Elements struct {
	tx  Tx
	key []byte
}

// Elements returns the collection at a key.
func (tx Tx) Elements(key []byte) Elements { return Elements{tx, key} }

// open looks up the key.
func (e Elements) open() collection {
	v, _, changes, _ := e.tx.find(e.key)
	return collectionOf(v, changes)
}

func collectionOf(v Value, changes *delta) collection {
	if changes != nil {
		return collection{changes.base(), changes}
	}
	return collection{v.elements(), &unchanged}
}

// Len returns the number of elements.
func (e Elements) Len() int {
	c := e.open()
	return c.len()
}

// Exceeds reports whether there are more than n elements. Unlike Len, it seldom has to put the uncommitted changes in order.
func (e Elements) Exceeds(n int) bool {
	c := e.open()
	return c.exceeds(n)
}

// Size returns about how many bytes the committed elements take.
func (e Elements) Size() int {
	c := e.open()
	return c.base.Size()
}

// Get returns an element's value.
func (e Elements) Get(name []byte) (value []byte, present bool) {
	v, _, changes, _ := e.tx.find(e.key)
	if changes != nil {
		return changes.get(name)
	}
	return v.element(name)
}

// Rank returns the number of elements whose names sort before the given one, which need not be present.
// So the ranks of two names bound the range between them.
func (e Elements) Rank(name []byte) int {
	c := e.open()
	return c.rank(name)
}

// At returns the element of a rank, and false if there is none.
func (e Elements) At(rank int) (name, value []byte, present bool) {
	for name, value := range e.Range(rank, rank+1, Ascending) {
		return name, value, true
	}
	return nil, nil, false
}

// A Direction is the order in which a range is read.
type Direction int

const (
	Ascending  Direction = 1
	Descending Direction = -1
)

// Range yields the name and value of each element whose rank is at least from, and less than to.
// The loop may change the collection, and still gets the elements as they were when it began.
func (e Elements) Range(from, to int, direction Direction) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		c := e.open()
		c.walk(max(from, 0), min(to, c.len()), direction, yield)
	}
}

// All yields every element, in order.
func (e Elements) All() iter.Seq2[[]byte, []byte] { return e.Range(0, math.MaxInt, Ascending) }

// Put adds or replaces an element. The key must hold a collection, which Tx.Create makes.
func (e Elements) Put(name, value []byte) {
	if !e.TryPut(name, value) {
		panic(errNoCollection)
	}
}

// TryPut is Put for a key that may hold no collection, and reports whether it does.
func (e Elements) TryPut(name, value []byte) bool {
	if e.tx.typeOf(e.key) == String {
		return false
	}
	e.tx.draft.adds = true
	e.tx.write(Effect{Kind: PutElement, Key: e.key, Name: name, Value: value})
	return true
}

// Remove takes an element out of a collection, and logs that even if it was not there. The key stays when its last element goes.
func (e Elements) Remove(name []byte) { e.write(Effect{Kind: RemoveElement, Key: e.key, Name: name}) }

// WithoutGrowth runs writes that the caller knows to take no more memory than they free. They do not make the draft one that Adds.
func (tx Tx) WithoutGrowth(write func()) {
	d := tx.draft
	adds, nested := d.adds, d.withoutGrowth
	d.withoutGrowth = true
	write()
	d.adds, d.withoutGrowth = adds, nested
}

const errNoCollection = "kv: an element was changed where there is no collection"

func (e Elements) write(edit Effect) {
	if e.tx.typeOf(e.key) == String {
		panic(errNoCollection)
	}
	e.tx.write(edit)
}
