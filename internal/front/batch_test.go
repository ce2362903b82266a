package front

import (
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
	"github.com/harrowgate/tappet/internal/wire"
)

func packed(commands ...string) string {
	var b []byte
	for _, command := range commands {
		words := strings.Fields(command)
		b = wire.AppendUints(b, uint64(len(words)))
		for _, word := range words {
			b = wire.AppendBytes(b, []byte(word))
		}
	}
	return string(b)
}

// Any client can send BATCH, so it must open no way round a check.
func TestABatchIsCheckedAsItsCommandsWouldBe(t *testing.T) {
	var users security.Users
	reader := resp.Dialer{Username: "r", Password: users.Add("r", security.ReadOnly)}
	c := newRig(t, Config{Users: func() *security.Users { return &users }}).dialWith(reader)
	for _, test := range []struct{ mode, commands, want string }{
		{"0", packed("exists k"), "0"},
		{"1", packed("exists k", "ping"), "[0 PONG]"},
		{"1", packed("get k", "set k v"), "NOPERM"},
		{"1", packed("get k", "get other"), "[nil nil]"},
		{"0", packed("xread BLOCK 1 STREAMS k other 0 0"), "CROSSSLOT"},
		{"0", packed("get"), "ERR wrong number"},
		{"0", packed("get k", "get k"), "ERR BATCH"},
		{"0", packed("group-freeze"), "ERR BATCH"},
		{"0", packed("slots-flush 16383"), "NOPERM this command needs a user who is admin"},
		{"1", packed("multi"), "ERR BATCH"},
		{"1", packed("batch k 0 x"), "ERR BATCH"},
		{"0", packed(""), "ERR BATCH"},
		{"0", packed("get k")[:5], "ERR BATCH"},
		{"99", packed("get k"), "ERR syntax"},
	} {
		c.send(encode("BATCH", "k", test.mode, test.commands))
		if got := c.reply(); !strings.HasPrefix(got, test.want) {
			t.Errorf("%s %q: got %s, want %s", test.mode, test.commands, got, test.want)
		}
	}
}
