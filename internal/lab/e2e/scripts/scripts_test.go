package scripts

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

const increment = `return redis.call('incr', KEYS[1])`

func TestTheNextLeaderRepeatsAScriptsReplyWithoutHavingTheScript(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	token := uuid.Must(uuid.NewV7()).String()
	e2e.AskLeader(t, c, "ONCE", "n", token, "EVAL", increment, "1", "n")
	e2e.LeaderOf(t, c, "n").Kill()
	again := e2e.AskLeader(t, c, "ONCE", "n", token, "EVALSHA", redis.NewScript(increment).Hash(), "1", "n")
	if value := e2e.AskLeader(t, c, "GET", "n").Text; again.Int != 1 || value != "1" {
		t.Errorf("the repeat got %v, and left %s", again, value)
	}
}

// Each new leader lacks the script, so calls that are in doubt meet NOSCRIPT.
func TestTheGoClientRunsAScriptOnceWhileLeadersAreKilled(t *testing.T) {
	t.Parallel()
	c := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1})
	store, script := e2e.DialStore(t, c, client.Options{Timeout: 20 * time.Second}), client.NewScript(increment)
	var callers sync.WaitGroup
	var ended atomic.Bool
	defer callers.Wait()
	defer ended.Store(true)
	for caller := range 50 {
		callers.Go(func() {
			for want := int64(1); !ended.Load(); want++ {
				if got, err := store.Eval(t.Context(), script, []string{fmt.Sprint(caller)}); got.Int != want {
					t.Errorf("call %d got %d, %v", want, got.Int, err)
					return
				}
			}
		})
	}
	for range 3 {
		time.Sleep(300 * time.Millisecond)
		leader := e2e.LeaderOf(t, c, "0")
		leader.Kill()
		e2e.NoError(t, leader.Start())
		e2e.NoError(t, c.WaitServing(t.Context()))
	}
}

func TestTheGoClientTellsAScriptsErrorFromTheStores(t *testing.T) {
	t.Parallel()
	store, keys := e2e.DialStore(t, e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1}), client.Options{}), []string{"n"}
	for _, source := range []string{`return {err='ERR sold out'}`, `return {err='TRYAGAIN'}`, `error('undone')`} {
		_, err := store.Eval(t.Context(), client.NewScript(`redis.call('incr', KEYS[1]) `+source), keys)
		if _, ofScript := errors.AsType[client.CommandError](err); !ofScript || errors.Is(err, client.ErrNotDone) {
			t.Errorf("%s: %v", source, err)
		}
	}
	deep := client.NewScript(`local t = ARGV[1] for i = 1, 12 do t = {t} end return t`)
	r := store.Do(t.Context(), client.Command{Kind: client.Transaction, Keys: keys, Queued: [][]string{{"GET", "n"}, deep.Words(keys, "deep")}})
	if r.Err != nil || r.Reply.Items[0].Text != "2" || !strings.Contains(fmt.Sprint(r.Reply), "deep") {
		t.Errorf("%+v", r)
	}
}

func TestAScriptThatIsLoadedOnceOnAPlainAddressIsThereForEverySlot(t *testing.T) {
	t.Parallel()
	const groups = 6
	c, ctx := e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: groups, Plain: true}), t.Context()
	store, script := redis.NewClient(&redis.Options{Addr: c.Nodes[0].Plain}), redis.NewScript(increment)
	defer store.Close()
	e2e.FailWith(t, script.EvalSha(ctx, store, []string{"k"}).Err(), "NOSCRIPT")
	e2e.NoError(t, script.Load(ctx, store).Err())
	for _, key := range e2e.KeysOfGroups(groups) {
		for _, pipe := range []redis.Pipeliner{store.TxPipeline(), store.Pipeline()} {
			script.EvalSha(ctx, pipe, []string{key})
			pipe.ScriptLoad(ctx, "return 1")
			script.EvalSha(ctx, pipe, []string{key})
			pipe.Eval(ctx, `return redis.call('incr', ARGV[1])`, nil, key)
			_, err := pipe.Exec(ctx)
			e2e.NoError(t, err)
		}
		if got := store.Get(ctx, key); got.Val() != "6" {
			t.Error(got)
		}
	}
}
