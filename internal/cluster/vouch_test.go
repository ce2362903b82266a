package cluster

import (
	"encoding/json"
	"testing"

	"github.com/harrowgate/tappet/internal/core/engine"
)

type vouchedStore struct {
	Store
	vouches int
}

func (s *vouchedStore) Status() *engine.Status { return &engine.Status{} }
func (s *vouchedStore) Vouch(bool)             { s.vouches++ }

func TestAVouchCountsOnceAndInOneProcess(t *testing.T) {
	dir, store := t.TempDir(), &vouchedStore{}
	start := func() map[string]verb {
		m := open(t, dir)
		if err := m.admit(foundWith(t, m.nonce)); err != nil {
			t.Fatal(err)
		}
		m.store = store
		close(m.running)
		return m.Verbs()
	}
	word := func(node map[string]verb) []byte {
		ticket, _ := node["ticket"](t.Context(), nil)
		b, _ := json.Marshal(Vouch{Ticket: ticket.(string), Force: true})
		return b
	}
	expect := func(what string, node map[string]verb, word []byte, counts bool) {
		before := store.vouches
		if _, err := node["vouch"](t.Context(), word); (err == nil) != counts || (store.vouches > before) != counts {
			t.Errorf("%s was taken %d times, with the error %v", what, store.vouches-before, err)
		}
	}
	node := start()
	first := word(node)
	expect("a vouch", node, first, true)
	expect("its copy", node, first, false)
	expect("a second vouch", node, word(node), true)
	node = start()
	expect("a copy after a restart", node, first, false)
	expect("an earlier version's vouch", node, []byte("true"), false)
}
