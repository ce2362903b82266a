package booking

import (
	"context"
	"testing"

	"github.com/harrowgate/tappet/client"
)

// oneExpiry is a store whose feed has so far told only that the seat {t}a has expired.
type oneExpiry struct{ others client.Reply } // This is what a read finds in any other seat.

func (s oneExpiry) Do(_ context.Context, c client.Command) client.Result {
	list := func(items ...client.Reply) client.Reply { return client.Reply{Items: items} }
	if c.Kind == client.Transaction {
		return client.Result{Reply: list(list(client.Reply{Text: "last-generated-id"}, client.Reply{Text: "0-9"}), list(s.others))}
	}
	var fields client.Reply
	for _, word := range []string{"op", "expired", "key", "{t}a", "old", "held:k3:ann", "last", "1"} {
		fields.Items = append(fields.Items, client.Reply{Text: word})
	}
	return client.Result{Reply: list(list(client.Reply{}, list(list(client.Reply{Text: "0-1"}, fields))))}
}

// B809.
func TestAPartyExpiresInOneUpdate(t *testing.T) {
	w, err := newWatcher(oneExpiry{client.Reply{Null: true}}, Train{Rows: [][]string{{"{t}a", "{t}b", "{t}c"}}})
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

// B951. Somebody has written the same value again, or has given that seat a later expiry.
func TestASeatThatStillHasAnExpiredHoldsValueIsNotShownAsFree(t *testing.T) {
	ann := client.Value{Data: "held:k3:ann", Found: true}
	w, err := newWatcher(oneExpiry{client.Reply{Text: ann.Data}}, Train{Rows: [][]string{{"{t}a", "{t}b"}}})
	if err != nil {
		t.Fatal(err)
	}
	w.values = []client.Value{ann, ann}
	if update, err := w.next(t.Context()); err != nil || len(update.Seats) != 1 || w.reader.At.N != 1 {
		t.Errorf("%+v, %v, at %v", update, err, w.reader.At)
	}
}
