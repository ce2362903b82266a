package check

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
)

func TestWideOperationsDoNotOutlastTheTimeLimit(t *testing.T) {
	const width = 200_000
	keys := make([]string, width)
	for i := range keys {
		keys[i] = fmt.Sprint("seat:", i)
	}
	values := slices.Repeat([]string{"1"}, width)
	saw := append(slices.Repeat([]history.Value{history.Some("1")}, width-1), history.Value{})
	read := history.Op{Kind: history.Get, Keys: keys, Saw: saw, Call: 5e9, Return: 6e9, Outcome: history.OK}
	for name, write := range map[string]history.Op{
		"set":   {Kind: history.Set, Values: values},
		"lease": {Kind: history.Set, Values: values, TTL: time.Millisecond},
		"lost":  {Kind: history.Set, Values: values, Outcome: history.Unknown},
		"txn":   {Kind: history.Txn, Steps: slices.Repeat([]history.Step{{Kind: history.Set, Value: "1"}}, width)},
	} {
		t.Run(name, func(t *testing.T) {
			write.Keys, write.Call, write.Return = keys, 1, 2
			if name != "lost" {
				write.Outcome = history.OK
			}
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			ended := make(chan error, 1)
			var result Result
			go func() {
				var err error
				result, err = Ops(ctx, []history.Op{write, read}, Options{})
				ended <- err
			}()
			select {
			case err := <-ended:
				if err != nil || result.Verdict == Valid {
					t.Errorf("the verdict is %v, and the error %v", result.Verdict, err)
				}
			case <-time.After(time.Minute):
				t.Fatal("the check is still running")
			}
		})
	}
}
