package booking

import (
	"context"
	"testing"

	"github.com/harrowgate/tappet/client"
)

// oneExpiry is a store whose feed first tells only that the seat {t}a has expired. Its second and last entry sets a key.
type oneExpiry struct {
	key, value string
	seats      map[string]string // This is what a read finds.
}

func (s oneExpiry) Do(_ context.Context, c client.Command) client.Result {
	list := func(items ...client.Reply) client.Reply { return client.Reply{Items: items} }
	texts := func(words ...string) (all client.Reply) {
		for _, word := range words {
			all.Items = append(all.Items, client.Reply{Text: word, Null: word == ""})
		}
		return all
	}
	if c.Kind == client.Transaction {
		var values []string
		for _, key := range c.Keys[1:] {
			values = append(values, s.seats[key])
		}
		return client.Result{Reply: list(texts("last-generated-id", "0-2"), texts(values...))}
	}
	entry := list(client.Reply{Text: "0-1"}, texts("op", "expired", "key", "{t}a", "old", "held:k3:ann", "last", "1"))
	if c.Args[len(c.Args)-1] == "0-1" {
		entry = list(client.Reply{Text: "0-2"}, texts("op", "set", "key", s.key, "value", s.value, "last", "1"))
	}
	return client.Result{Reply: list(list(client.Reply{}, list(entry)))}
}

// B809.
func TestAPartyExpiresInOneUpdate(t *testing.T) {
	w, err := newWatcher(oneExpiry{"{t}other", "1", map[string]string{"{t}b": "held:m8:bob"}}, Train{Rows: [][]string{{"{t}a", "{t}b", "{t}c"}}})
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

// B951. Somebody has given the other seat a later expiry, and may then have bought it.
func TestASeatThatOutlivesItsPartyIsNotShownAsFree(t *testing.T) {
	ann := client.Value{Data: "held:k3:ann", Found: true}
	for value, changes := range map[string]int{ann.Data: 1, "sold:k3:ann": 2} {
		w, err := newWatcher(oneExpiry{"{t}b", value, map[string]string{"{t}b": value}}, Train{Rows: [][]string{{"{t}a", "{t}b"}}})
		if err != nil {
			t.Fatal(err)
		}
		w.values = []client.Value{ann, ann}
		if update, err := w.next(t.Context()); err != nil || len(update.Seats) != changes || w.values[1].Data != value {
			t.Errorf("with %s: %+v, %v", value, update, err)
		}
	}
}
