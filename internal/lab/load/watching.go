package load

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/harrowgate/tappet/client"
)

// A Transactor watches some keys, reads them, and runs as a transaction the commands that decide returns, if there are any.
// Its errors are those of [client.Client.Transact].
type Transactor func(ctx context.Context, keys []string, decide func([]client.Value) [][]string) error

// TransactBy returns the Go client's Transactor.
func TransactBy(store *client.Client) Transactor {
	return func(ctx context.Context, keys []string, decide func([]client.Value) [][]string) error {
		watch, err := store.Watch(ctx, keys...)
		if err != nil {
			return err
		}
		saw, err := store.GetAll(ctx, keys...)
		if err != nil {
			return err
		}
		if commands := decide(saw); commands != nil {
			_, err = store.Transact(ctx, watch, commands...)
		}
		return err
	}
}

// GoWatching is a Store's Go for a write that has a condition, but it sends no condition. It watches the keys, reads them,
// tests them itself, and writes in a transaction. So the audit and the history's checker judge WATCH as they do a condition.
func GoWatching(store Transactor, call *client.Call) {
	go func() {
		ctx, cancel := context.WithDeadline(context.Background(), call.Deadline)
		defer cancel()
		call.Result = tryWatching(ctx, store, call.Command)
		for errors.Is(call.Err, client.ErrAborted) {
			call.Result = tryWatching(ctx, store, call.Command)
		}
		call.Finished(call)
	}()
}

func tryWatching(ctx context.Context, transact Transactor, write client.Command) client.Result {
	var refused bool
	err := transact(ctx, write.Keys, func(saw []client.Value) [][]string {
		if refused = slices.ContainsFunc(saw, func(v client.Value) bool { return !meets(v, &write) }); refused {
			return nil
		}
		return spell(&write)
	})
	if err != nil {
		return failure(err)
	}
	return client.Result{Outcome: client.Done, Refused: refused}
}

// spell returns a command with no condition for each key of a Set or a Del.
func spell(write *client.Command) (commands [][]string) {
	for i, key := range write.Keys {
		switch {
		case write.Kind == client.Del:
			commands = append(commands, []string{"DEL", key})
		case write.TTL > 0:
			commands = append(commands, []string{"SET", key, write.Values[i], "PX", strconv.FormatInt(write.TTL.Milliseconds(), 10)})
		default:
			commands = append(commands, []string{"SET", key, write.Values[i]})
		}
	}
	return commands
}

func meets(v client.Value, write *client.Command) bool {
	equal := v.Found && v.Data == write.Expect
	return [...]bool{client.Always: true, client.IfAbsent: !v.Found, client.IfPresent: v.Found, client.IfEquals: equal, client.IfDiffers: !equal}[write.If]
}

func failure(err error) client.Result {
	if errors.Is(err, client.ErrNotDone) {
		return client.Result{Outcome: client.NotDone, Err: err}
	}
	return client.Result{Outcome: client.Unknown, Err: err}
}
