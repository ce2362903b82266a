package cluster

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/group"
)

type vouchedStore struct {
	Store
	vouches       int
	before, after consensus.Status
}

func (s *vouchedStore) Vouch(context.Context, bool) (before, after []group.Status, err error) {
	s.vouches++
	return []group.Status{{Status: s.before}}, []group.Status{{Status: s.after}}, nil
}

func TestAVouchIsAnsweredWithWhatCameOfIt(t *testing.T) {
	sound, suspect, amnesiac := consensus.Status{}, consensus.Status{Doubted: true}, consensus.Status{Doubted: true, Amnesiac: true}
	for story, tc := range map[string]struct {
		force         bool
		before, after consensus.Status
		want          Vouched
	}{
		"no doubt":              {false, sound, sound, Vouched{}},
		"a reboot":              {false, suspect, sound, Vouched{Trusted: 1}},
		"damage":                {false, amnesiac, amnesiac, Vouched{Refused: 1}},
		"force":                 {true, amnesiac, sound, Vouched{Trusted: 1}},
		"force, and a long log": {true, amnesiac, amnesiac, Vouched{Saving: 1}},
	} {
		m := open(t, t.TempDir())
		m.store = &vouchedStore{before: tc.before, after: tc.after}
		if got, err := m.vouch(t.Context(), Vouch{m.ticket(0), tc.force}); got != tc.want {
			t.Errorf("%s: it says %+v, %v", story, got, err)
		}
	}
}

func TestAVouchCountsOnceAndInOneProcess(t *testing.T) {
	dir, store := t.TempDir(), &vouchedStore{}
	start := func() map[string]Verb {
		m := open(t, dir)
		if err := m.admit(foundWith(t, m.nonce)); err != nil {
			t.Fatal(err)
		}
		m.store = store
		close(m.running)
		return m.Verbs()
	}
	word := func(node map[string]Verb) []byte {
		ticket, _ := node["ticket"](t.Context(), nil)
		b, _ := json.Marshal(Vouch{Ticket: ticket.(string), Force: true})
		return b
	}
	expect := func(what string, node map[string]Verb, word []byte, counts bool) {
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
