package changes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/feed"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// twoFeeds is a store with the feeds a and b, each of which has one entry.
type twoFeeds struct {
	unlisted error
	tallies  map[uint16]client.FeedTally
}

func (s twoFeeds) FeedCensus(context.Context) (client.FeedCensus, error) {
	feeds := []client.Feed{{Stream: "a", LastID: "7-1"}, {Stream: "b", LastID: "7-1"}}
	if s.unlisted != nil {
		feeds = feeds[:1]
	}
	return client.FeedCensus{Feeds: feeds, Tallies: s.tallies}, s.unlisted
}

func (twoFeeds) Do(_ context.Context, c client.Command) client.Result {
	list := func(items ...client.Reply) client.Reply { return client.Reply{Items: items} }
	text := func(s string) client.Reply { return client.Reply{Text: s} }
	entries := list(list(text("7-1"), list(text("op"), text("set"), text("last"), text("1"))))
	return client.Result{Outcome: client.Done, Reply: map[string]client.Reply{
		"XINFO": list(text("last-generated-id"), text("7-1")), "XRANGE": entries, "XREAD": list(list(text(c.Keys[0]), entries)),
	}[c.Args[0]]}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

// oneRound lists the feeds and reads them once.
func oneRound(t *testing.T, store Store, cursor string, out writerFunc) error {
	ctx, stop := context.WithCancel(t.Context())
	stop()
	return (&Follower{Store: store, Out: out, Sync: func() error { return nil }, Cursor: cursor}).Run(ctx)
}

// B800.
func TestNothingIsJoinedToALineThatWasCutShort(t *testing.T) {
	var out []byte
	err := oneRound(t, twoFeeds{}, filepath.Join(t.TempDir(), "cursor"), func(b []byte) (int, error) {
		if len(out) == 0 && len(b) > 0 {
			out = append(out, b[:5]...)
			return 5, syscall.ENOSPC
		}
		out = append(out, b...)
		return len(b), nil
	})
	if !errors.Is(err, syscall.ENOSPC) || len(out) != 5 {
		t.Errorf("%v, after %s", err, out)
	}
}

// B801.
func TestTheCursorHasAFeedBeforeTheOutputDoes(t *testing.T) {
	cursor, lines := filepath.Join(t.TempDir(), "cursor"), 0
	err := oneRound(t, twoFeeds{}, cursor, func(b []byte) (int, error) {
		lines += bytes.Count(b, []byte("\n"))
		saved, err := readCursor(cursor)
		for _, name := range []string{"a", "b"} {
			if _, has := saved.Feeds[source{stream: name}]; !has && bytes.Contains(b, fmt.Appendf(nil, `"feed":%q`, name)) {
				t.Errorf("a crash now would forget the feed %s", name)
			}
		}
		return len(b), err
	})
	if err != nil || lines != 2 {
		t.Errorf("%v, after %d lines", err, lines)
	}
}

// B815.
func TestAGroupThatDoesNotAnswerNeitherStopsTheOthersNorMakesAGap(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cursor")
	if err := writeCursor(path, cursor{Begun: true, Feeds: map[source]feed.ID{{stream: "b"}: {Era: 7}}}); err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	if err := oneRound(t, twoFeeds{unlisted: client.ErrNotDone}, path, out.Write); err != nil || !bytes.Contains(out.Bytes(), []byte("7-1@a")) {
		t.Errorf("%v, after %q", err, &out)
	}
}

// B860. The feed a is new, and is not the only one that its slot has had since the last run.
func TestAFeedThatCameAndWentIsAGap(t *testing.T) {
	slot := placement.Slot([]byte("a"))
	// The ledger has seen the eras 4 and 5, and finds a feed of era 7. A restore may have taken the slot back to before either (B1422).
	for declared, want := range map[uint64]error{4 + 5 + 7: nil, 4 + 5 + 6 + 7: feed.ErrGap, 4 + 6 + 7: feed.ErrGap, 6 + 7: feed.ErrGap, 7: nil} {
		path := filepath.Join(t.TempDir(), "cursor")
		if err := writeCursor(path, cursor{true, map[source]feed.ID{}, map[uint16]client.FeedTally{slot: {Era: 5, Declared: 4 + 5}}, nil}); err != nil {
			t.Fatal(err)
		}
		for range 2 { // Neither answer changes with another run.
			store := twoFeeds{tallies: map[uint16]client.FeedTally{slot: {Era: 7, Declared: declared}}}
			if err := oneRound(t, store, path, new(bytes.Buffer).Write); !errors.Is(err, want) {
				t.Errorf("with a sum of %d: %v", declared, err)
			}
		}
	}
}

// trimmedFeed is a store in which slot 0 cannot be listed, and whose feeds have lost their first entry.
type trimmedFeed struct{ census client.FeedCensus }

func (s trimmedFeed) FeedCensus(context.Context) (client.FeedCensus, error) {
	s.census.Unlisted = []uint16{0}
	return s.census, client.ErrNotDone
}

func (trimmedFeed) Do(ctx context.Context, c client.Command) client.Result {
	if c.Args[0] == "XINFO" {
		return twoFeeds{}.Do(ctx, c)
	}
	return client.Result{Outcome: client.Done}
}

// B957.
func TestAGroupThatIsDownFromTheStartHidesNoGapInTheOthers(t *testing.T) {
	tallies := map[uint16]client.FeedTally{placement.Slot([]byte("a")): {Era: 7, Declared: 7}}
	for what, feeds := range map[string][]client.Feed{"trimmed": {{Stream: "a", LastID: "7-1"}}, "deleted": nil} {
		dir, out, later := t.TempDir(), new(bytes.Buffer).Write, trimmedFeed{client.FeedCensus{Feeds: feeds, Tallies: tallies}}
		if err := errors.Join(oneRound(t, later, filepath.Join(dir, "late"), out), oneRound(t, trimmedFeed{}, filepath.Join(dir, "early"), out)); err != nil {
			t.Fatalf("a first run got %v", err)
		}
		if err := oneRound(t, later, filepath.Join(dir, "early"), out); !errors.Is(err, feed.ErrGap) {
			t.Errorf("a new feed was %s, and it got %v", what, err)
		}
	}
}
