package restores

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/place/placetest"
)

// B1952. The history begins after the collections were made, so it sees no type.
func TestAHistoryNamesElementsAsCommandsDo(t *testing.T) {
	t.Parallel()
	c := startArchived(t, lab.Config{Nodes: 1, Groups: 1}, filepath.Join(t.TempDir(), "archive"), "")
	send := func(commands string) {
		for command := range strings.SplitSeq(commands, "; ") {
			e2e.AskLeader(t, c.Cluster, strings.Fields(command)...)
		}
	}
	send("HSET h kept 1; SADD s kept; ZADD z 1 kept; RPUSH l kept; XADD x 1-1 kept 1")
	from := c.awaitArchived()
	send("HSET h buyer 12345678; HDEL h buyer; SADD s ann; SREM s ann; ZADD z 2.5 kept; ZADD z -3 ann; ZREM z ann; COPY z copy; LPUSH l ann; LPOP l")
	send("XADD x 2-1 a b; XGROUP CREATE x mail 1-1; XREADGROUP GROUP mail ann STREAMS x >; XACK x mail 2-1; XDEL x 2-1")
	c.awaitArchived()
	for key, want := range map[string]string{
		"h":    `"buyer" set to "12345678"; "buyer" removed`,
		"s":    `"ann" added; "ann" removed`,
		"z":    `"kept" given the score 2.5; "ann" given the score -3; "ann" removed`,
		"copy": `created as a zset; "kept" given the score 2.5`,
		"l":    `item "ann" stored; an item removed`,
		"x":    `entry 2-1 added; consumer group "mail" changed; consumer group "mail" changed; entry 2-1 is no longer pending; entry 2-1 removed`,
	} {
		var changes []string
		for line := range strings.Lines(c.run("archive", "history", "--from", from, c.place, key)) {
			changes = append(changes, strings.Join(strings.Fields(line)[1:], " "))
		}
		if got := strings.Join(changes, "; "); got != want {
			t.Errorf("%s has the history\n%s\nand not\n%s", key, got, want)
		}
	}
}

// B1953.
func TestAPastedSecretKeyIsReadFromAFileAndNeverPrinted(t *testing.T) {
	t.Parallel()
	public, file := placetest.NewKeys(t)
	c := startArchived(t, lab.Config{Nodes: 1, Groups: 1}, filepath.Join(t.TempDir(), "archive"), public)
	text, err := os.ReadFile(file)
	e2e.NoError(t, err)
	secret := strings.TrimSpace(string(text))
	for _, args := range [][]string{{"restore", "--verify", "--key-file", secret, c.place}, {"backup", "--encrypt-to", secret, c.url, t.TempDir()}} {
		if _, err := c.Tappet(t.Context(), args...); err == nil || strings.Contains(err.Error(), secret[len(secret)-20:]) || !strings.Contains(err.Error(), "secret key") {
			t.Errorf("%s says %v", args[0], err)
		}
	}
	e2e.NoError(t, os.WriteFile(file, []byte("  "+secret+" \r\n \r\n"), 0o600))
	c.says([]string{"restore", "--verify", "--key-file", file, c.place}, "Verified")
}
