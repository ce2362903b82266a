package check_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

func TestEveryKindOfOperationIsRecordedAndFollowedLive(t *testing.T) {
	for _, loses := range []bool{false, true} {
		in, out := io.Pipe()
		rec := history.NewRecorder(history.NewWriter(out))
		var mu sync.Mutex
		var store world
		ctx, stop := context.WithCancel(t.Context())
		var clients sync.WaitGroup
		for client := range 4 {
			clients.Go(func() {
				for i := 0; ctx.Err() == nil && (loses || i < 700); i++ {
					text := []string{fmt.Sprintf("%d.%d ", client, i)}
					rec.Do([]history.Op{
						{Kind: history.Set, Keys: []string{"a"}, Values: text, If: history.IfAbsent, TTL: time.Hour},
						{Kind: history.Append, Keys: []string{"a"}, Values: text},
						{Kind: history.Expire, Keys: []string{"a"}},
						{Kind: history.Incr, Keys: []string{"b"}},
						{Kind: history.Get, Keys: []string{"a", "b"}},
						{Kind: history.Txn, Keys: []string{"b", "c"}, Steps: []history.Step{{Kind: history.Get}, {Kind: history.Set, Value: text[0]}}},
						{Kind: history.Del, Keys: []string{"a", "c"}},
					}[i%7], func(op *history.Op) error {
						mu.Lock()
						defer mu.Unlock()
						after, answered := store.run(*op)
						if *op = answered; !loses || i != 101 {
							store = after
						}
						return map[bool]error{true: context.DeadlineExceeded}[i%100 == 99]
					})
					time.Sleep(time.Duration(min(i/700, 1)) * ms)
				}
			})
		}
		closed := make(chan error)
		go func() {
			clients.Wait()
			closed <- errors.Join(rec.Close(), out.Close())
		}()
		// A store that loses writes is used until it is caught, so that has to happen while the stream is open.
		result, err := check.Follow(t.Context(), "stream", in, unhurried)
		stop()
		if err = errors.Join(err, <-closed); err != nil || result.Verdict != map[bool]check.Verdict{false: check.Valid, true: check.Invalid}[loses] {
			t.Errorf("%v\n%s", err, result)
		}
	}
}

func TestARecorderDoesNotTakeAnAnswerForNone(t *testing.T) {
	notFound := errors.New("not found")
	for err, reported := range map[error]bool{notFound: true, context.DeadlineExceeded: false, errors.Join(io.EOF, history.ErrNoAnswer): false} {
		var rec history.Recorder
		rec.Get("k", func() (string, bool, error) { return "", false, err })
		if ops, got := rec.Ops(); errors.Is(got, err) != reported || len(ops) != 1 || ops[0].Outcome != history.Unknown {
			t.Errorf("after %v: %v, %+v", err, got, ops)
		}
	}
}

func TestARecorderThatIsClosedKeepsWhatIsInFlight(t *testing.T) {
	var lines strings.Builder
	rec := history.NewRecorder(history.NewWriter(&lines))
	end := rec.Begin(history.Op{Kind: history.Set, Keys: oneKey, Values: []string{"x"}})
	rec.Get("a", func() (string, bool, error) { return "x", true, nil })
	if err := rec.Close(); err != nil {
		t.Fatal(err)
	}
	end(history.Op{})
	result, err := check.Follow(t.Context(), "stream", strings.NewReader(lines.String()), unhurried)
	if result.Verdict != check.Valid || !strings.HasSuffix(lines.String(), strconv.Itoa(history.End)+`,"ops":2}`+"\n") {
		t.Errorf("%v\n%s\n%s", err, result, &lines)
	}
}
