package script

import (
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestAScanGetsPastALongMember(t *testing.T) {
	newStore().play(t, `
		return redis.call("sadd", "k", ("a"):rep(1e6), ("a"):rep(250) .. "b") -> 2
		return #redis.call("sscan", "k", 0, "match", "*" .. ("x"):rep(60) .. "*")[2] -> 0
		return #redis.call("sscan", "k", 0, "match", "*" .. ("a"):rep(250) .. "c")[2] -> 0`)
}

func TestSlowNumeralsCountAsWork(t *testing.T) {
	newStore().play(t, `
		local t = {} for i = 1, 1e4 do t[i] = "5e-324" end return redis.call("rpush", "k", unpack(t)) -> 10000
		return #redis.call("sort_ro", "k") -> -ERR this request would read or change too many elements…
		local t = {} for i = 1, 1e4 do t[i] = "1.5" end return redis.call("rpush", "{k}2", unpack(t)) -> 10000
		return #redis.call("sort_ro", "{k}2") -> 10000`)
}

// This is what BullMQ does with the surplus of finished jobs. It takes many times what it is allowed.
func TestAScriptClearsABacklogInSlices(t *testing.T) {
	st := newStore()
	st.play(t, strings.Repeat(`local n = redis.call("llen", "k") for i = n + 1, n + 5000 do redis.call("rpush", "k", i) redis.call("hset", "{k}" .. i, "f", i) end return 1 -> 1`+"\n", 8))
	st.allowed = placement.ScriptTimeDefault
	b := st.batch(load(`
		for i = 1, redis.call("llen", "k") do
			redis.call("del", "{k}" .. redis.call("lpop", "k"))
		end`))
	var runner command.Runner
	var r command.Reply
	overlay := kv.NewOverlay(st.state)
	draft := overlay.Draft(st.state.Now())
	if runner.Run(draft, &b, command.Clocks{}, &r); !runner.NeedsSlices() {
		t.Fatalf("in one piece it replied %q", r.First().Bytes)
	}
	draft.Discard()
	slices := 0
	draft = overlay.Draft(st.state.Now())
	runner.RunInSlices(draft, &b, command.Clocks{}, &r, func(time.Duration) bool { slices++; return true })
	draft.Admit()
	if st.state.Apply(overlay.Seal()); st.state.Count() != 0 || slices < 7 {
		t.Fatalf("after %d slices it replied %q, and %d keys are left", slices, r.First().Bytes, st.state.Count())
	}
}
