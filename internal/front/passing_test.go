package front

import (
	"io"
	"strings"
	"testing"
)

func (u user) expectBytes(want string) {
	u.t.Helper()
	got := make([]byte, len(want))
	if _, err := io.ReadFull(u.Conn.Conn, got); err != nil || string(got) != want {
		u.t.Fatalf("got %.200q and %v, want %.200q", got, err, want)
	}
}

// B1413.
func TestOnlyTheRepliesToNumberedBatchesPassOthers(t *testing.T) {
	r := newRig(t, Config{})
	_, release := r.stall("a")
	c := r.dial()
	c.send(encode("BATCH", "a", "0", packed("incr a"), "@1") + encode("BATCH", "b", "0", packed("incrby b 10")) + encode("PING") +
		encode("BATCH", "b", "0", packed("incr b"), "@4") + encode("BATCH", "b", "0", packed("incr b"), "20000", "@5"))
	c.expectBytes("@4\r\n:11\r\n@5\r\n:12\r\n")
	release()
	c.expectBytes("@1\r\n:1\r\n:10\r\n+PONG\r\n")
}

func TestAReplyThatPassesOthersDoesNotCutIntoOne(t *testing.T) {
	r := newRig(t, Config{})
	r.narrow()
	c, value := r.dial(), strings.Repeat("v", 500_000)
	writer := r.dial()
	writer.send(encode("SET", "b", value))
	writer.expect("OK")
	seen, release := r.stall("a")
	c.send(encode("BATCH", "a", "0", packed("incr a"), "@1") + encode("BATCH", "b", "0", packed("mget b b b b"), "@2"))
	c.expectBytes("@2\r\n*4\r\n")
	c.send(encode("BATCH", "b", "0", packed("exists b"), "@3"))
	await(t, "the last batch has run", func() bool { return seen() == 3 })
	c.expectBytes(strings.Repeat("$500000\r\n"+value+"\r\n", 4) + "@3\r\n:1\r\n")
	release()
	c.expectBytes("@1\r\n:1\r\n")
}
