package group

import (
	"fmt"
	"testing"
)

// The replies are those of Valkey.
func TestAWriteThatLeavesAKeyAsItWasBreaksAWatch(t *testing.T) {
	for _, c := range []struct{ first, again, want string }{
		{"hset c f 1", "hset c f 1", "nil"},
		{"hset c f 1", "hmset c f 1", "nil"},
		{"hset c f 1", "hincrby c f 0", "nil"},
		{"hset c f 1", "hincrbyfloat c f 0", "nil"},
		{"set c 1", "incrby c 0", "nil"},
		{"set c 1", "setrange c 0 1", "nil"},
		{"set c 1 pxat 4000000000000", "getex c pxat 4000000000000", "nil"},
		{"set c 1", "getex c persist", "[1]"},
		{"rpush c x", "lset c 0 x", "nil"},
		{"rpush c x", "ltrim c 0 -1", "nil"},
		{"rpush c x", "lmove c c left right", "nil"},
		{"hset c f 1", "hsetnx c f 1", "[1]"},
		{"sadd c x", "sadd c x", "[1]"},
		{"zadd c 1 x", "zadd c 1 x", "[1]"},
	} {
		for _, before := range []string{"", "exists b; "} {
			w := newTrio(t)
			w.send(c.first)
			ticket := w.send("watchticket c").Reply.First().Bytes
			w.send(before + c.again)
			if got := shown(&w.send(fmt.Sprintf("watchsince %s c; exists c", ticket)).Reply); got != c.want {
				t.Errorf("after %q, the transaction got %s", before+c.again, got)
			}
		}
	}
}
