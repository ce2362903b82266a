package group

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
)

// A slowChain is a chain that takes a fixed time, and is stopped if it is allowed less.
type slowChain struct {
	chain
	takes time.Duration
}

func (s slowChain) Run(e *command.Eval, allowed time.Duration) (time.Duration, error) {
	if allowed < s.takes {
		return allowed, errors.New("ERR the script ran out of time, and changed nothing")
	}
	_, err := s.chain.Run(e, allowed)
	return s.takes, err
}

func TestALimitThatScriptsPassTogetherUndoesTheirWholeTransaction(t *testing.T) {
	for limit, script := range map[string]command.Script{
		"time":  slowChain{chain{commands: []string{"incr c"}}, 40 * time.Millisecond},
		"bytes": chain{commands: []string{"set c " + strings.Repeat("x", 1<<20)}},
	} {
		for _, home := range []string{"{c}n", "b"} {
			t.Run(limit+" at "+home, func(t *testing.T) {
				w, batch := newTrio(t), batchOf("incr "+home+strings.Repeat("; evalsha sha 1 c", 10))
				_ = batch.Attach(script)
				w.replied(w.sendBatch(batch), "ERR …")
				w.endsClean()
				w.play("exists c "+home, "0")
			})
		}
	}
}
