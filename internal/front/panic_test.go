package front

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/command"
)

// plant changes a part of a command until the test ends.
func plant[T any](t *testing.T, part *T, faulty T) {
	sound := *part
	*part = faulty
	t.Cleanup(func() { *part = sound })
}

func TestACommandThatPanicsIsUndoneWithItsRequest(t *testing.T) {
	for _, name := range []string{"incr", "strlen", "echo"} {
		row := command.Lookup([]byte(name))
		run := row.Run
		plant(t, &row.Run, func(c *command.Call, args [][]byte) error {
			run(c, args)
			panic("planted")
		})
	}
	const failed = "ERR this request met a bug…"
	u := newRig(t, Config{}).dial()
	u.send("SET k 1\r\nINCR k\r\nSTRLEN k\r\nMULTI\r\nSET k 5\r\nINCR k\r\nEXEC\r\n")
	u.expect("OK", failed, failed, "OK", "QUEUED", "QUEUED", failed)
	u.send(encode("EVAL", `redis.call("set", "k", 7) return pcall(redis.pcall, "incr", "k")`, "1", "k") + encode("EVAL", `return redis.call("echo", "a")`, "0"))
	u.expect(failed, failed)
	u.send(encode("EVAL", `return redis.call("decr", "k")`, "1", "k"))
	u.expect("0")
}

func TestAPanicOutsideTheStoreCostsOnlyItsConnection(t *testing.T) {
	plant(t, &command.Lookup([]byte("xread")).FindKeys, func(_, _ [][]byte) [][]byte { panic("planted") })
	plant(t, &commands["scan"].slow, func(task, [][]byte) ([]byte, error) { panic("planted") })
	r := newRig(t, Config{})
	u, other := r.dial(), r.dial()
	u.play("SCAN 0 -> UNCERTAIN this request met a bug…")
	u.play("XREAD STREAMS k 0 -> EOF")
	other.play("GET k -> nil")
}
