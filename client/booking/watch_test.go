package booking

import (
	"context"
	"testing"

	"github.com/harrowgate/tappet/client"
)

// oneExpiry is a store whose feed has so far told only that the seat {t}a has expired.
type oneExpiry struct{}

func (oneExpiry) Do(context.Context, client.Command) client.Result {
	list := func(items ...client.Reply) client.Reply { return client.Reply{Items: items} }
	var fields client.Reply
	for _, word := range []string{"op", "expired", "key", "{t}a", "old", "held:k3:ann", "last", "1"} {
		fields.Items = append(fields.Items, client.Reply{Text: word})
	}
	return client.Result{Reply: list(list(client.Reply{}, list(list(client.Reply{Text: "0-1"}, fields))))}
}

// B809.
func TestAPartyExpiresInOneUpdate(t *testing.T) {
	w, err := newWatcher(oneExpiry{}, Train{Rows: [][]string{{"{t}a", "{t}b", "{t}c"}}})
	if err != nil {
		t.Fatal(err)
	}
	ann, bob := client.Value{Data: "held:k3:ann", Found: true}, client.Value{Data: "held:m8:bob", Found: true}
	w.values = []client.Value{ann, bob, ann}
	update, err := w.next(t.Context())
	if err != nil || len(update.Seats) != 2 || update.Seats[1] != (SeatChange{Place: 2, Was: SeatOf(ann), Expired: true}) {
		t.Errorf("%+v, %v", update, err)
	}
}
