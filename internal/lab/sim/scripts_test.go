package sim

import (
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab/scripted"
	"github.com/harrowgate/tappet/internal/script"
)

// These are the runs of TestSeeds, with scripts beside the other calls. For many, raise -seeds.
func TestRandomRunsWithScripts(t *testing.T) {
	t.Parallel()
	const share = 5
	var ran atomic.Int64
	for n := range *seeds / share {
		t.Run(fmt.Sprint(*first+n), func(t *testing.T) {
			t.Parallel()
			result, err := runWith(*first+n, audience(), func(s *simulation) { s.startCalling((*simulation).writeByScript) })
			if err != nil {
				t.Error(err)
			}
			ran.Add(int64(result.Marks["script ran"]))
		})
	}
	t.Cleanup(func() {
		t.Log(ran.Load(), "scripts ran")
		if ran.Load() == 0 {
			t.Fail()
		}
	})
}

var conditionalWrite = script.New([]byte(scripted.Source), slog.New(slog.DiscardHandler))

func (s *simulation) writeByScript(g int, hint **machine) {
	if op := s.someOp(g); scriptable(op) {
		s.sendByHints(s.scriptedCall(g, op), hint)
	}
}

func scriptable(op history.Op) bool {
	return op.Kind == history.Set || op.Kind == history.Del && op.If != history.Always
}

// scriptedCall is plainCall, but by a script if there is one for the operation.
func (s *simulation) scriptedCall(g int, op history.Op) *call {
	return s.callScript(g, op, conditionalWrite, slices.Concat([]string{strconv.Itoa(len(op.Keys))}, op.Keys))
}

// undeclaredWrite declares only its first key's bare tag, which has the same slot and lets it roam.
// Its arguments begin with the number of keys, and then all of them.
var undeclaredWrite = script.New([]byte(`local n = tonumber(ARGV[1])
local KEYS, ARGV = {unpack(ARGV, 2, n + 1)}, {unpack(ARGV, n + 2)}
`+scripted.Source), slog.New(slog.DiscardHandler))

func (s *simulation) undeclaredCall(g int, op history.Op) *call {
	return s.callScript(g, op, undeclaredWrite, slices.Concat([]string{"1", string(placement.Tag([]byte(op.Keys[0]))), strconv.Itoa(len(op.Keys))}, op.Keys))
}

func (s *simulation) callScript(g int, op history.Op, write *script.Script, keys []string) *call {
	c := s.plainCall(g, op)
	if scriptable(op) {
		seededScript{write, s, oneOf(s.dice, 10*µs, 10*µs, ms, 10*ms, 60*ms)}.spell(c, keys)
	}
	return c
}

// A seededScript runs real Lua, but claims the time that the seed gave it, so that a run replays exactly.
type seededScript struct {
	*script.Script
	sim   *simulation
	takes time.Duration
}

// spell has the call use this script in place of its command.
func (s seededScript) spell(c *call, keys []string) {
	token := c.batch.Token
	c.batch = command.New("evalsha", slices.Concat([]string{s.SHA()}, keys, scripted.Args(c.Op))...)
	if err := c.batch.Attach(s); err != nil {
		s.sim.violated("%v", err)
	}
	c.batch.Token = token
}

func (s seededScript) UsualTime() time.Duration { return s.takes }

func (s seededScript) Run(e *command.Eval, allowed time.Duration) (time.Duration, error) {
	if s.sim.marks["script ran"]++; allowed == trialTime {
		s.sim.marks["script tried"]++
	}
	_, err := s.Script.Run(e, time.Hour)
	return s.takes, err
}
