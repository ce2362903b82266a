package commands

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func TestTheGoClientSendsAnyCommand(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), e2e.DialStore(t, e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6}), client.Options{})
	send := func(name, key string, args ...any) client.Reply {
		t.Helper()
		reply, err := store.Send(ctx, name, key, args...)
		e2e.NoError(t, err)
		return reply
	}
	expect := func(want string, got ...any) {
		t.Helper()
		if fmt.Sprint(got...) != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
	expect("2", send("ZADD", "{t}z", 1.5, "a", 2, []byte("b")).Int)
	score, err := send("ZSCORE", "{t}z", "a").Float()
	expect("1.5 <nil> true", score, err, send("ZSCORE", "{t}z", "c").Null)
	expect("OK", send("HMSET", "h", "a", "", "b", 2).Text)
	expect("map[a: b:2]", send("HGETALL", "h").Map())

	keys := []string{"{t}z"}
	union := store.Do(ctx, client.Command{Kind: client.Other, Keys: keys, Args: strings.Fields("ZUNION 2 {t}z {t}z WITHSCORES")})
	expect("[a 3 b 4]", union.Reply.Strings())
	both := store.Do(ctx, client.Command{Kind: client.Transaction, Keys: keys, Queued: [][]string{{"LPOP", "{t}z"}, {"ZPOPMIN", "{t}z"}}})
	e2e.NoError(t, both.Err)
	e2e.FailWith(t, both.Reply.Items[0].Err, "WRONGTYPE")
	expect("[a 1.5]", both.Reply.Items[1].Strings())

	_, err = store.Send(ctx, "SADD", "h", "a")
	expect("true", errors.As(err, new(client.CommandError)))

	_, unknown := store.Send(ctx, "PFADD", "h")
	_, crossSlot := store.Send(ctx, "BLPOP", "h", "{t}z", 1)
	_, duration := store.Send(ctx, "EXPIRE", "h", time.Second)
	_, wrongType := store.Incr(ctx, "h")
	for want, err := range map[string]error{"HyperLogLog": unknown, "CROSSSLOT": crossSlot, "time.Duration": duration, "WRONGTYPE": wrongType} {
		if !errors.Is(err, client.ErrNotDone) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want a call that is not done because of %s", err, want)
		}
	}
}
