package importer

import (
	"context"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/resp"
)

type seat struct {
	value string
	ttl   int64
}

var absent, held, sold = seat{"", -2}, seat{"held", 600_000}, seat{"sold", -1}

// A changingSeat is a source whose only key is in the next of these states for each command, and stays in the last.
type changingSeat []seat

func (s *changingSeat) do(_ context.Context, _ string, commands ...words) (replies []resp.Value, _ error) {
	for _, c := range commands {
		switch now := (*s)[0]; {
		case c[0] == "PTTL":
			replies = append(replies, resp.Value{Kind: resp.Int, Int: now.ttl})
		case c[0] == "GET" && now == absent:
			replies = append(replies, resp.Value{Kind: resp.Null})
		default:
			replies = append(replies, resp.Value{Kind: resp.Bulk, Text: now.value})
		}
		*s = (*s)[min(1, len(*s)-1):]
	}
	return replies, nil
}

func TestAReadingGivesOnlyWhatTheSourceHad(t *testing.T) {
	states := []seat{absent, held, sold, {"offered", 60_000}, {"", -1}}
	histories := [][]seat{{held, absent, held}, {sold, absent, sold, sold, absent, sold}}
	for _, a := range states {
		for _, b := range states {
			histories = append(histories, []seat{a, b}, []seat{a, a, b})
		}
	}
	for _, history := range histories {
		r, began := reading{ctx: t.Context(), from: new(changingSeat(history)), key: "seat", kind: "string"}, nowMillis()
		var value string
		r.build = func(_ string, args ...string) error {
			value = args[0]
			return nil
		}
		err := r.read()
		wasRead := func(s seat) bool {
			return s.value == value && (s.ttl == -1 && r.latest == 0 || s.ttl > 0 && r.latest >= began+s.ttl && r.earliest <= nowMillis()+s.ttl)
		}
		isStill := !slices.ContainsFunc(history, func(s seat) bool { return s != history[0] || s == absent })
		if err == nil && !slices.ContainsFunc(history, wasRead) || err != nil && (isStill || err != errChanged) {
			t.Errorf("%v was read as %q, expiring at %d, with the error %v", history, value, r.latest, err)
		}
	}
}
