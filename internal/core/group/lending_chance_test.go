package group

import (
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/reply/replytest"
)

// namesKey is a script that increments the key that it names, and replies with that.
type namesKey struct {
	tellsTime
	name func(*command.Eval) string
}

func (s namesKey) Run(e *command.Eval, _ time.Duration) (time.Duration, error) {
	key := s.name(e)
	if _, err := e.Call(argsOf([]string{"incr", key})); err != nil {
		return 0, err
	}
	return 0, e.Return(reply.Item{Kind: reply.Bulk, Bytes: []byte(key)})
}

func (w *trio) nameKey(text string, name func(*command.Eval) string) reply.Item {
	b := batchOf(text)
	_ = b.Attach(namesKey{name: name})
	return w.sendBatch(b).Reply.First()
}

// B3087.
func TestADrawThatNeedsALoanHasFairOdds(t *testing.T) {
	const calls = 600
	w, far := newTrio(t), 0
	for range calls {
		if got := w.nameKey("evalsha sha 2 b c", func(e *command.Eval) string { return string(e.Keys[e.Random()%2]) }); string(got.Bytes) == "c" {
			far++
		}
	}
	w.B.expect(calls*4/10 < far && far < calls*6/10, "the other group's key has won %d times in %d", far, calls)
}

// B3091.
func TestAKeyThatIsNamedByChanceOrByTheTimeTakesOneMoreRun(t *testing.T) {
	answerTo := func(words ...string) func(*command.Eval) string {
		return func(e *command.Eval) string {
			items, _ := e.Call(argsOf(words))
			return replytest.Show(items)
		}
	}
	for by, name := range map[string]func(*command.Eval) string{
		"a number": func(e *command.Eval) string { return strconv.FormatUint(e.Random(), 10) },
		"a pop":    answerTo("spop", "b"),
		"the time": answerTo("time"),
	} {
		w, named := newTrio(t), map[string]bool{}
		for i := range 200 {
			w.send("sadd b " + strconv.Itoa(i))
		}
		for range 30 {
			tried := map[string]bool{}
			got := w.nameKey("evalsha sha 1 b", func(e *command.Eval) string {
				key := name(e)
				tried[key] = true
				return key
			})
			if key := string(got.Bytes); got.Kind != reply.Bulk || len(tried) != 1 || named[key] {
				t.Fatalf("by %s, it has tried %d keys, and ended with %s", by, len(tried), key)
			}
			named[string(got.Bytes)] = true
		}
	}
}

// The time that a script has had before it borrows must give way to a later one that the key's slot keeps.
func TestAScriptThatRunsAgainGetsNoTimeBeforeItsLenders(t *testing.T) {
	w := newTrio(t)
	for node := range w.C.walls {
		w.C.walls[node] += 20
	}
	var latest string
	for _, home := range []string{"c", "b", "c", "b"} {
		var told string
		w.nameKey("evalsha sha 1 "+home, func(e *command.Eval) string {
			items, _ := e.Call(argsOf([]string{"time"}))
			items.Next()
			seconds, micros := string(items.Next().Bytes), string(items.Next().Bytes)
			told = seconds + "000000"[len(micros):] + micros
			return "c"
		})
		w.B.expect(told > latest, "%s came after %s", told, latest)
		latest = told
	}
}

// B3665.
func TestAKeyThatIsNamedByANewStreamIDTakesOneMoreRun(t *testing.T) {
	w, last := newTrio(t), ""
	for range 20 {
		tried, b := map[string]bool{}, batchOf("evalsha sha 1 b")
		_ = b.Attach(namesKey{name: func(e *command.Eval) string {
			items, _ := e.Call(argsOf([]string{"xadd", "b", "*", "by", "ann"}))
			key := "{c}" + string(items.Next().Bytes)
			tried[key] = true
			return key
		}})
		w.keep(command.Granted)
		req := w.sendBatch(b)
		w.pass(40 * time.Millisecond)
		w.release()
		key := string(req.Reply.First().Bytes)
		w.B.expect(req.Outcome == Done && len(tried) == 1 && tried[key] && key != last, "it has tried %d keys, and ended with %s", len(tried), key)
		last = key
	}
}
