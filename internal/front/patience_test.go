package front

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/resp"
)

// B711.
func TestANodeInAMinorityKeepsOnlyTheWaitsThatCouldLoseAnItem(t *testing.T) {
	server := &Server{config: Config{Plain: &Plain{Trouble: func() string { return "CLUSTERDOWN this node is cut off" }}}}
	for line, stays := range map[string]bool{"blpop q 1": true, "bzpopmin q 0": true, "brpoplpush q q 1": false, "lpush q job": false} {
		words, k := strings.Fields(line), &call{conn: &conn{server: server, loop: &loop{server: server}, connPatience: connPatience{spelling: upperCase}}}
		k.Batch = command.New(words[0], words[1:]...)
		if k.setDeadline(); k.StaysPatient() != stays {
			t.Errorf("whether %q is kept is %v", line, !stays)
		}
	}
}

// B1621.
func TestRedisRbIsKnownInEitherProtocolAndAfterACallInUpperCase(t *testing.T) {
	for dialogue, want := range map[string]time.Duration{
		"HELLO 3, incr n":                                shortPatience,
		"GET n, incr n":                                  shortPatience,
		"GET n, incr n, INCR n":                          longPatience,
		"hello 3, incr n":                                UsualPatience,
		"HELLO 3, sadd queues mail, lpush q job":         longPatience,
		"HELLO 3, EVALSHA sha 1 retry, zadd retry 1 job": longPatience,
	} {
		c := &conn{database: 1, version: resp.V2}
		for line := range strings.SplitSeq(dialogue, ", ") {
			args := bytes.Fields([]byte(line))
			if c.noteConduct(rowOf(args), args); strings.EqualFold(line, "hello 3") {
				c.version = resp.V3
			}
		}
		if got := c.patience(new(command.Batch)); got != want {
			t.Errorf("after %q a client is given %v, and not %v", dialogue, got, want)
		}
	}
}
