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
)

// twoFeeds is a store with the feeds a and b, each of which has one entry.
type twoFeeds struct{ unlisted error }

func (s twoFeeds) Feeds(context.Context) ([]client.Feed, error) {
	feeds := []client.Feed{{Stream: "a", LastID: "7-1"}, {Stream: "b", LastID: "7-1"}}
	if s.unlisted != nil {
		feeds = feeds[:1]
	}
	return feeds, s.unlisted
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
		saved, _, err := readCursor(cursor)
		for _, name := range []string{"a", "b"} {
			if _, has := saved[source{stream: name}]; !has && bytes.Contains(b, fmt.Appendf(nil, `"feed":%q`, name)) {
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
	cursor := filepath.Join(t.TempDir(), "cursor")
	if err := writeCursor(cursor, map[source]feed.ID{{stream: "b"}: {Era: 7}}, true); err != nil {
		t.Fatal(err)
	}
	var out bytes.Buffer
	if err := oneRound(t, twoFeeds{unlisted: client.ErrNotDone}, cursor, out.Write); err != nil || !bytes.Contains(out.Bytes(), []byte("7-1@a")) {
		t.Errorf("%v, after %q", err, &out)
	}
}
