package front

import (
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/core/group"
)

// mostTogether sends a pipeline in one write, and returns how many of its requests were at the store together.
func mostTogether(t *testing.T, pipeline string) int {
	r := newRig(t, Config{})
	u := r.dial()
	u.send(strings.ReplaceAll(pipeline, ", ", "\r\n") + "\r\n")
	for range strings.Count(pipeline, ", ") + 1 {
		u.reply()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.turnMax
}

func TestARequestAcrossSlotsIsNeverAtTheStoreWithAnotherOnItsSlots(t *testing.T) {
	for _, pipeline := range []string{
		"MSET a 1 b 1, GET b",
		"SET b 1, MGET a b",
		"MSET a 1 b 1, MGET c b",
		"MULTI, INCR a, INCR b, EXEC, GET b",
		"GET b, MULTI, INCR a, INCR b, EXEC",
		"MSET a 1 b 1, MULTI, INCR b, EXEC",
		`EVAL "redis.call('incr',ARGV[1])" 1 a b, GET b`,
		`EVAL "redis.call('incr',ARGV[1])" 0 a, GET b`,
		`EVAL "redis.call('incr',ARGV[1])" 1 a b, GET b, EVAL "redis.call('incr',ARGV[1])" 1 a b`,
		`MULTI, EVAL "redis.call('incr',ARGV[1])" 1 a b, EXEC, GET b`,
		"GET a, MULTI, INCR a, ONCE b " + uuid.Must(uuid.NewV7()).String() + " EXEC",
	} {
		if together := mostTogether(t, pipeline); together != 1 {
			t.Errorf("%s: %d requests went together", pipeline, together)
		}
	}
	await(t, "requests on different slots go together", func() bool { return mostTogether(t, "GET c, MSET a 1 b 1, MGET d e, GET c") == 4 })
	for _, eval := range []string{`EVAL "redis.call('incr',KEYS[1])" 1 a`, `EVAL "redis.call('incr',ARGV[1])" 1 {t}a {t}b`} {
		await(t, "a script that keeps to its slot goes with others", func() bool { return mostTogether(t, eval+", GET b, "+eval+", GET c") >= 3 })
	}
}

func TestARequestAcrossSlotsThatIsTurnedAwayTakesTheRestOfItsPipelineWithIt(t *testing.T) {
	r := newRig(t, Config{})
	for _, pipeline := range []string{"MSET a 1 b 1\r\nSET b 2\r\n", "SET b 1\r\nMSET a 2 b 2\r\nSET a 3\r\n"} {
		u, first := r.dial(), true
		r.setIntercept(func(req *group.Request) (answered bool) {
			if answered, first = first, false; answered {
				req.Answer(group.Contended, 0)
			} else if answered = req.EndIfBarred(); answered {
				req.Deliver()
			}
			return answered
		})
		u.send(pipeline)
		for range strings.Count(pipeline, "\n") {
			u.expect("TRYAGAIN…")
		}
	}
}
