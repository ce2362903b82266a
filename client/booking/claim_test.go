package booking

import (
	"reflect"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
)

// The desk meets real nodes, and late requests, in internal/lab/e2e.

// Users keep this text in their databases, so it may not change.
func TestTheTextOfAHoldAndOfASale(t *testing.T) {
	hold := Hold{claim{"held:K3:ann \"\xff", []string{"{t}:1", "{t} 2"}}, 10 * time.Minute}
	holdText, _ := hold.MarshalText()
	saleText, _ := hold.sale().MarshalText()
	if string(holdText) != `10m0s "held:K3:ann \"\xff" "{t}:1" "{t} 2"` || string(saleText) != `"sold:K3:ann \"\xff" "{t}:1" "{t} 2"` {
		t.Fatalf("%s\n%s", holdText, saleText)
	}
	var h Hold
	var s Sale
	if h.UnmarshalText(holdText) != nil || s.UnmarshalText(saleText) != nil || !reflect.DeepEqual(h, hold) || !reflect.DeepEqual(s, hold.sale()) {
		t.Fatalf("read back as %+v and %+v", h, s)
	}
}

func TestTextThatIsNeitherIsRefused(t *testing.T) {
	for _, text := range []string{
		``, `1m`, `1m "held:K3:ann"`, `"sold:K3:ann"`,
		`1m "sold:K3:ann" "a"`, `"held:K3:ann" "a"`, `0s "held:K3:ann" "a"`,
		`1m "held:K3:ann" "a" "a"`, `1m "held:K3:ann" "a" "b`, `"sold:K3:ann" "a" `,
	} {
		if new(Hold).UnmarshalText([]byte(text)) == nil || new(Sale).UnmarshalText([]byte(text)) == nil {
			t.Errorf("accepted %s", text)
		}
	}
}

func TestSeatOf(t *testing.T) {
	for value, want := range map[client.Value]Seat{
		{}: {State: Free},
		{Data: "held:K3:sold:K4:bob", Found: true}: {Held, "K3", "sold:K4:bob"},
		{Data: "sold:K3:", Found: true}:            {Sold, "K3", ""},
		{Data: "sold:ann", Found: true}:            {State: Foreign},
		{Data: "", Found: true}:                    {State: Foreign},
	} {
		if got := SeatOf(value); got != want {
			t.Errorf("%+v is %+v, want %+v", value, got, want)
		}
	}
}
