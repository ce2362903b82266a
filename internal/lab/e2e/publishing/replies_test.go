package publishing

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// A dialogue has a subscriber S and a publisher P. Each step names one of them, how many values it is to read, and what it sends first.
const dialogue = `
S 1 UNSUBSCRIBE
S 1 PUNSUBSCRIBE
S 1 SUNSUBSCRIBE
S 2 UNSUBSCRIBE a b
S 1 SUBSCRIBE
S 1 PSUBSCRIBE
S 1 SSUBSCRIBE
P 1 PUBLISH a
P 1 PUBLISH a nobody
S 4 SUBSCRIBE a b a ""
S 2 PSUBSCRIBE a* {t}[a-c]?
S 2 SSUBSCRIBE {t}s {t}a
S 1 PING
S 1 PING hello
S 1 PING too many
S 1 GET k
P 1 PUBSUB NUMSUB a b c {t}s
P 1 PUBSUB NUMSUB
P 1 PUBSUB SHARDNUMSUB {t}s {t}x
P 1 PUBSUB NUMPAT
P 1 PUBSUB CHANNELS b*
P 1 PUBSUB CHANNELS x*
P 1 PUBSUB SHARDCHANNELS *s
P 1 PUBSUB CHANNELS a b
P 1 PUBSUB NUMPAT x
P 1 PUBSUB WHAT
P 1 PUBLISH a "\x00\r\n"
S 2
P 1 PUBLISH "" ""
S 1
P 1 PUBLISH {t}bx tagged
S 1
P 1 PUBLISH {t}s unsharded
P 1 SPUBLISH a sharded
P 1 SPUBLISH {t}s sharded
S 1
P 1 MULTI
P 1 SET k v
P 1 PUBLISH b first
P 1 INCR k
P 1 PUBLISH b second
P 1 EXEC
S 2
P 1 MULTI
P 1 PUBLISH b discarded
P 1 DISCARD
P 1 MULTI
P 1 PUBLISH b alone
P 1 EXEC
S 1
P 1 EVAL "redis.call('SET', KEYS[1], 1) return redis.call('PUBLISH', 'b', 'scripted')" 1 k
S 1
P 1 EVAL "return redis.call('PUBLISH', 'b', 'keyless')" 0
S 1
P 1 EVAL "return redis.call('SPUBLISH', KEYS[1], 'scripted')" 1 {t}a
S 1
P 1 DEL k
S 3 UNSUBSCRIBE a "" x
P 1 PUBLISH a pattern
S 1
S 1 UNSUBSCRIBE
S 1 PUNSUBSCRIBE a*
S 1 PUNSUBSCRIBE
S 1 SUNSUBSCRIBE {t}a
S 1 PING
S 1 SUNSUBSCRIBE
S 1 PING
P 1 PUBLISH b nobody
P 1 PUBSUB CHANNELS
S 1 SUBSCRIBE a
S 1 RESET
S 1 GET k
S 1 SUBSCRIBE b
P 1 PUBSUB NUMSUB b
S 1 QUIT`

// converse returns the bytes that each step reads.
func converse(t *testing.T, addr, version string) (heard []string) {
	var raw bytes.Buffer
	parties := map[string]session{"S": connect(t, addr), "P": connect(t, addr)}
	for _, s := range parties {
		s.send("HELLO " + version).read()
		s.Replies = resp.NewReader(io.TeeReader(s.Conn, &raw))
	}
	for step := range strings.Lines(dialogue[1:]) {
		s := parties[step[:1]]
		if line := strings.TrimSpace(step[3:]); line != "" {
			s.send(line)
		}
		for range step[2] - '0' {
			s.read()
		}
		heard = append(heard, step+raw.String())
		raw.Reset()
	}
	return heard
}

func TestRepliesAreThoseOfValkey(t *testing.T) {
	t.Parallel()
	valkey, s := e2e.StartRedisAs(t, "/opt/valkey/bin/valkey-server"), startSite(t, lab.Config{})
	for _, version := range []string{"2", "3"} {
		want := converse(t, valkey, version)
		for kind, addr := range s.addresses() {
			for i, got := range converse(t, addr, version) {
				if got != want[i] {
					t.Errorf("RESP%s at the %s address has %q, and Valkey %q", version, kind, got, want[i])
				}
			}
			connect(t, s.proxy.Addr).await("PUBSUB NUMSUB a b", "a 0 b 0")
		}
	}
}
