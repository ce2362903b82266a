package command_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/command/commandtest"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// succeeding returns a function that runs commands on one store, and gives the first integer of each reply.
func succeeding(t *testing.T) func(name string, args ...any) int64 {
	state := kv.New()
	return func(name string, args ...any) int64 {
		t.Helper()
		var r command.Reply
		commandtest.Run(state, commandtest.Batch(name, args...), 1e12, &r)
		for items := r.Cursor(); items.More(); {
			switch it := items.Next(); it.Kind {
			case reply.Error:
				t.Fatalf("%s: %s", name, it.Bytes)
			case reply.Int:
				return it.Int
			}
		}
		return 0
	}
}

func TestAReaderWithNoCountGetsWhatFits(t *testing.T) {
	do := succeeding(t)
	for range 20 {
		do("xadd", "k", "*", "result", make([]byte, 1e6))
	}
	do("xread", "streams", "k", 0)
	do("xgroup", "create", "k", "g", 0)
	for _, want := range []int64{16, 20} {
		do("xreadgroup", "group", "g", "ann", "streams", "k", ">")
		if got := do("xpending", "k", "g"); got != want {
			t.Errorf("%d have been delivered, want %d", got, want)
		}
	}
	do("xreadgroup", "group", "g", "ann", "streams", "k", 0)
}

func TestRoughTrimmingStaysWithinTheLimitOnWork(t *testing.T) {
	do := succeeding(t)
	do("xgroup", "create", "k", "g", 0, "mkstream")
	for i := range 50_000 {
		do("xadd", "k", "*", "job", i)
	}
	for range 13 {
		if got := do("xtrim", "k", "maxlen", "~", 1000, "acked"); got != 0 {
			t.Fatalf("%d entries went before they were acknowledged", got)
		}
		do("xreadgroup", "group", "g", "ann", "streams", "k", ">")
	}
	if got := do("xtrim", "k", "maxlen", "~", 1000, "delref"); got < 1000 {
		t.Errorf("only %d entries went", got)
	}
}

func TestAConsumerWithNoCountIsShownSomePendingEntryOfEachStream(t *testing.T) {
	state := kv.New()
	var r command.Reply
	do := func(name string, args ...any) { commandtest.Run(state, commandtest.Batch(name, args...), 1e12, &r) }
	for _, key := range []string{"{k}1", "{k}2"} {
		do("xgroup", "create", key, "g", 0, "mkstream")
		for range 20 {
			do("xadd", key, "*", "of "+key, make([]byte, 1e6))
			do("xreadgroup", "group", "g", "ann", "streams", key, ">")
		}
	}
	do("xreadgroup", "group", "g", "ann", "streams", "{k}1", "{k}2", 0, 0)
	shown := map[string]int{}
	for items := r.Cursor(); items.More(); {
		shown[string(items.Next().Bytes)]++
	}
	if first, second := shown["of {k}1"], shown["of {k}2"]; first != 15 || second != 1 {
		t.Errorf("it was shown %d and %d entries", first, second)
	}
}

func TestAReaderWithNoCountIsShownEachStreamThatHasRoom(t *testing.T) {
	for _, c := range []struct{ streams, entries, wantStreams int }{{2, 20, 2}, {20, 2, 16}} {
		state := kv.New()
		var r command.Reply
		do := func(name string, args ...any) { commandtest.Run(state, commandtest.Batch(name, args...), 1e12, &r) }
		var keys []any
		for i := range c.streams {
			key := fmt.Sprint("{k}", i)
			keys = append(keys, key)
			do("xgroup", "create", key, "g", 0, "mkstream")
			for range c.entries {
				do("xadd", key, "*", "job", make([]byte, 1e6))
			}
		}
		for name, args := range map[string][]any{
			"xread":      slices.Concat([]any{"streams"}, keys, slices.Repeat([]any{0}, c.streams)),
			"xreadgroup": slices.Concat([]any{"group", "g", "ann", "streams"}, keys, slices.Repeat([]any{">"}, c.streams)),
		} {
			do(name, args...)
			streams, entries := 0, 0
			for items := r.Cursor(); items.More(); {
				if text := items.Next().Bytes; string(text) == "job" {
					entries++
				} else if bytes.HasPrefix(text, []byte("{k}")) {
					streams++
				}
			}
			if streams != c.wantStreams || entries != 16 {
				t.Errorf("%s of %d streams showed %d entries of %d", name, c.streams, entries, streams)
			}
		}
	}
}

func TestAReaderWithNoCountStaysWithinTheLimitOnWork(t *testing.T) {
	for _, c := range []struct{ streams, entries, fields, nameBytes int }{{1, 12_000, 1, 1}, {10, 1200, 1, 1}, {1500, 8, 1, 1}, {1, 6000, 200, 1}, {2, 1000, 1, 3000}} {
		state := kv.New()
		var r command.Reply
		do := func(name string, args ...any) { commandtest.Run(state, commandtest.Batch(name, args...), 1e12, &r) }
		var keys []any
		name := strings.Repeat("n", c.nameBytes)
		for i := range c.streams {
			keys = append(keys, fmt.Sprint("{k}", name, i))
			do("xgroup", "create", keys[i], name, 0, "mkstream")
			for range c.entries {
				do("xadd", append([]any{keys[i], "*"}, slices.Repeat([]any{"f", "v"}, c.fields)...)...)
			}
		}
		readAll := func(from string, command string, options ...any) {
			ids, seen := slices.Repeat([]any{from}, c.streams), 0
			for before := -1; seen > before; {
				before = seen
				do(command, slices.Concat(options, []any{"streams"}, keys, ids)...)
				for items, stream := r.Cursor(), 0; items.More(); {
					switch it := items.Next(); {
					case it.Kind == reply.Error:
						t.Errorf("%+v: %s from %s got %s", c, command, from, it.Bytes)
					case bytes.HasPrefix(it.Bytes, []byte("{k}")):
						stream = slices.Index(keys, any(string(it.Bytes)))
					case bytes.Contains(it.Bytes, []byte("-")):
						if seen++; from != ">" {
							ids[stream] = string(it.Bytes)
						}
					}
				}
			}
			if seen != c.streams*c.entries {
				t.Errorf("%+v: %s from %s showed %d entries", c, command, from, seen)
			}
		}
		readAll("0", "xread")
		readAll(">", "xreadgroup", "group", name, name)
		readAll("0", "xreadgroup", "group", name, name)
	}
}

func TestAReaderWithNoCountIsShownEachOfThousandsOfStreams(t *testing.T) {
	for _, c := range []struct {
		streams       int
		command, from string
		options       []any
	}{{12_000, "xread", "+", nil}, {3000, "xreadgroup", ">", []any{"group", "g", "c"}}} {
		state := kv.New()
		var r command.Reply
		do := func(name string, args ...any) { commandtest.Run(state, commandtest.Batch(name, args...), 1e12, &r) }
		var keys []any
		for i := range c.streams {
			keys = append(keys, fmt.Sprint("{k}", i))
			do("xgroup", "create", keys[i], "g", 0, "mkstream")
			do("xadd", keys[i], "*", "f", "v")
		}
		do(c.command, slices.Concat(c.options, []any{"streams"}, keys, slices.Repeat([]any{c.from}, c.streams))...)
		shown := 0
		for items := r.Cursor(); items.More(); {
			if bytes.HasPrefix(items.Next().Bytes, []byte("{k}")) {
				shown++
			}
		}
		if shown != c.streams {
			t.Errorf("%s showed %d streams of %d", c.command, shown, c.streams)
		}
	}
}

func TestAReadOfThousandsOfStreamsThatFitsIsNotCut(t *testing.T) {
	for _, c := range []struct{ streams, busy, entries int }{{33_000, 1, 100}, {6000, 6000, 10}} {
		state := kv.New()
		var r command.Reply
		do := func(name string, args ...any) { commandtest.Run(state, commandtest.Batch(name, args...), 1e12, &r) }
		var keys []any
		for i := range c.streams {
			keys = append(keys, fmt.Sprint("{k}", i))
			do("xadd", keys[i], "1-1", "f", "v")
		}
		for _, key := range keys[c.streams-c.busy:] {
			for range c.entries {
				do("xadd", key, "*", "f", "new")
			}
		}
		do("xread", slices.Concat([]any{"streams"}, keys, slices.Repeat([]any{"1-1"}, c.streams))...)
		shown := 0
		for items := r.Cursor(); items.More(); {
			if string(items.Next().Bytes) == "new" {
				shown++
			}
		}
		if shown != c.busy*c.entries {
			t.Errorf("%+v: it showed %d entries", c, shown)
		}
	}
}
