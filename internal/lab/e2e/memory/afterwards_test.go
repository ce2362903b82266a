package memory

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/hostile"
	"github.com/harrowgate/tappet/internal/resp"
)

// A node that keeps something of a load refuses writes in the end. One cluster takes them all, so what it keeps adds up.
func TestAWriteSucceedsOnceEachKindOfLoadHasGone(t *testing.T) {
	const groups = 60
	c, withinBound := e2e.StartLimited(t, 64<<20, lab.Config{Nodes: 3, Groups: groups})
	after := func(name string, load func(ctx context.Context, addr string)) {
		ctx, stop := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer stop()
		load(ctx, e2e.LeaderOf(t, c, "t").Addr)
		e2e.Eventually(t, func() error {
			return e2e.Attempt(t.Context(), resp.Dialer{}, e2e.LeaderOf(t, c, "t").Addr, "SET", "{t}seat", name)
		})
		withinBound(name)
	}

	e2e.NoError(t, hostile.Target{Addr: e2e.LeaderOf(t, c, "t").Addr, Tag: "t"}.Prepare(t.Context()))
	for _, attack := range slices.Concat(hostile.Attacks, hostile.Crowding) {
		after(attack.Name, func(ctx context.Context, addr string) { attack.Run(ctx, hostile.Target{Addr: addr, Tag: "t"}, 32) })
	}
	for _, command := range [][]string{
		{"SET", "{t}large", strings.Repeat("v", 1<<20)},
		{"SCAN", "0", "COUNT", "1000", "TYPE", strings.Repeat("v", 1<<20)},
	} {
		after(command[0]+" and reset", func(ctx context.Context, addr string) { hitAndRun(ctx, addr, 8, resp.AppendCommand(nil, command...)) })
	}
	after("ever fewer arguments", func(_ context.Context, addr string) {
		for keys := 2000; keys > 1920; keys-- {
			_ = e2e.Attempt(t.Context(), resp.Dialer{}, addr, append([]string{"EXISTS"}, slices.Repeat([]string{"{t}" + strings.Repeat("k", 4000)}, keys)...)...)
		}
	})
	after("a large write to each group", func(context.Context, string) {
		for _, key := range aKeyOfEach(groups) {
			_ = e2e.Attempt(t.Context(), resp.Dialer{}, e2e.LeaderOf(t, c, key).Addr, largeWriteOfNothing(key)...)
		}
	})
}

func aKeyOfEach(groups int) (keys []string) {
	m, done := placement.EvenSlots(groups), map[placement.GroupID]bool{}
	for i := 0; len(keys) < groups; i++ {
		key := strconv.Itoa(i)
		if g := m.GroupOf(placement.Slot([]byte(key))); !done[g] {
			done[g], keys = true, append(keys, key)
		}
	}
	return keys
}

// largeWriteOfNothing has 7 MiB, and leaves the key empty.
func largeWriteOfNothing(key string) []string {
	return slices.Concat([]string{"MSET"}, slices.Repeat([]string{key, strings.Repeat("v", 1<<20)}, 7), []string{key, ""})
}
