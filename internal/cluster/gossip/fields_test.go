package gossip

import (
	"fmt"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/wire"
)

// It fills every field, so it also fails for a new one of a kind that cannot travel.
func TestAReportArrivesAsItWasSent(t *testing.T) {
	dice := rand.New(rand.NewSource(1))
	for range 50 {
		v, _ := quick.Value(reflect.TypeFor[news.Report](), dice)
		sent := v.Interface().(news.Report)
		got, err := seal(&sent).open()
		if err != nil || fmt.Sprint(*got) != fmt.Sprint(sent) { // Printed, an empty slice is like a nil one.
			t.Fatalf("sent %v, and got %v: %v", sent, got, err)
		}
	}
}

func TestBuildsPassOverEachOthersNewFields(t *testing.T) {
	type inner struct{ A int }
	type widerInner struct {
		A int
		B string
	}
	type earlier struct {
		List []inner
		C    bool
	}
	type later struct {
		List []widerInner
		C    bool
		D    []float32
	}
	convert := func(from, to any) {
		d := wire.NewDecoder(appendValue(nil, reflect.ValueOf(from)))
		if decodeValue(&d, reflect.ValueOf(to).Elem()); d.Err() != nil {
			t.Fatal(d.Err())
		}
	}
	var old earlier
	var back later
	convert(later{[]widerInner{{-1, "x"}, {2, "y"}}, true, []float32{3}}, &old)
	if convert(old, &back); !reflect.DeepEqual(back, later{List: []widerInner{{A: -1}, {A: 2}}, C: true}) {
		t.Errorf("it came back as %v", back)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(seal(&news.Report{Leads: []news.Claim{{Term: 1}}}).body)
	f.Fuzz(func(t *testing.T, body []byte) {
		if r, err := (sealed{body: body}).open(); err == nil {
			if _, err := seal(r).open(); err != nil {
				t.Errorf("%v cannot be opened again: %v", r, err)
			}
		}
	})
}
