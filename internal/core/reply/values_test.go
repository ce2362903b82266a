package reply

import (
	"bytes"
	"reflect"
	"testing"
)

// An allowance is a Budget of so many bytes.
type allowance int

func (a *allowance) Spend(bytes int) bool {
	if bytes > int(*a) {
		return false
	}
	*a -= allowance(bytes)
	return true
}

func itemsOf(v *Values) (items []Item) {
	for c := v.Cursor(); c.More(); {
		items = append(items, c.Next())
	}
	return items
}

func TestAReplyPaysForAllPastItsFreeBytesAndStopsAtTheFirstRefusal(t *testing.T) {
	budget := allowance(FreeBytes)
	r := Values{Budget: &budget}
	value := make([]byte, FreeBytes/2-itemBytes)
	for _, b := range [][]byte{value, value, value, make([]byte, FreeBytes), nil} {
		r.Bulk(b)
	}
	if r.Len() != 3 || !r.Withheld || budget != FreeBytes/2 {
		t.Errorf("it took %d values, and left %d bytes", r.Len(), budget)
	}
	if r.Reset(); r.HeldBytes() > 0 {
		t.Errorf("it keeps %d bytes that nobody pays for", r.HeldBytes())
	}
	r.Bulk(value)
	r.Bulk(value)
	if r.Reset(); r.HeldBytes() == 0 {
		t.Error("it does not keep its free bytes")
	}
}

func TestEveryKindSurvivesBeingStored(t *testing.T) {
	apart, other := bytes.Repeat([]byte("a"), 5000), []byte("other")
	var v, loaded Values
	v.Array(4)
	v.Share(apart)
	v.Share(other)
	v.Add(Item{Kind: Map, Int: 3})
	for _, kind := range []Kind{Status, Error, Bulk, Double, BigNumber, Verbatim} {
		v.Add(Item{Kind: kind, Bytes: []byte("text")})
	}
	for _, it := range []Item{{Kind: Set, Int: 4}, {Kind: Null}, {Kind: NullArray}, {Kind: Int, Int: -1 << 63}, {Kind: Bool, Int: 1}} {
		v.Add(it)
	}
	stored, uses, fits := v.Store(nil, apart, 100)
	if !uses || !fits || !loaded.Load(stored, apart) || !reflect.DeepEqual(itemsOf(&loaded), itemsOf(&v)) {
		t.Errorf("it was stored as %q", stored)
	}
	if _, _, fits := v.Store(nil, bytes.Clone(apart), 100); fits {
		t.Error("a large string that nobody keeps was left out")
	}
	for n := range stored {
		if new(Values).Load(stored[:n], apart) {
			t.Errorf("the first %d bytes pass for all", n)
		}
	}
	if new(Values).Load(stored, nil) || new(Values).Load(append(stored, byte(Null)), apart) {
		t.Error("it was loaded without its large string, or with a second value")
	}
}

func TestCuttingBackUndoesEvenALimit(t *testing.T) {
	v := Values{Budget: new(allowance)}
	v.Int(1)
	mark := v.Mark()
	v.Share(make([]byte, FreeBytes))
	v.Share(make([]byte, BytesMax))
	if !v.Withheld || !v.TooLarge() {
		t.Fatal("it has passed no limit")
	}
	v.Cut(mark)
	v.Null()
	if got := itemsOf(&v); v.Withheld || v.TooLarge() || len(got) != 2 {
		t.Errorf("it has %v", got)
	}
}
