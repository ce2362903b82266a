package inside

import (
	"crypto/sha1"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// slowScript takes over 10 ms on any machine, or else its limit. Either makes it slow.
const slowScript = "local n = 0 for i = 1, 1e6 do n = n + i % 7 end return redis.call('exists', KEYS[1])"

func TestTopNamesTheCulpritsBehindAProxy(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6})
	proxy := startProxy(t, c)
	connect := func() *resp.Conn { return dial(t, resp.Dialer{}, proxy) }
	began, greedy, reporter := time.Now(), connect(), connect()
	repeat(t, greedy, "scraper", 20*time.Millisecond, 200, func(i int) []string { return []string{"GET", fmt.Sprintf("{train:%d}:seat:1", 100+i%1000)} })
	repeat(t, reporter, "reports", 2*time.Second, 1, func(int) []string { return []string{"EVAL", slowScript, "1", "{report}:x"} })
	for i := range 4 {
		repeat(t, connect(), fmt.Sprint("till-", i), 20*time.Millisecond, 5, func(int) []string { return []string{"SET", "{train:12}:seat:4", "held", "NX"} })
	}
	asked := c.Nodes[0]
	top := func() (string, error) {
		out, err := c.Tappet(t.Context(), "top", c.URL(asked.Addr))
		return string(out), err
	}
	sha := fmt.Sprintf("%x", sha1.Sum([]byte(slowScript)))
	culprits := []string{
		`HOTTEST TAGS.*\n\{train:12\} .* \{train:12\}:seat:4 `,
		`BUSIEST CLIENTS.*\n(reports .*\n)?scraper default@127.0.0.1 .* ` + greedy.LocalAddr().String() + ` +127.0.0.1\n`,
		`SLOWEST COMMANDS.*\nscript ` + sha[:12] + ` .* \{report\}:x +reports default@`,
	}
	text := awaitText(t, top, culprits...)
	t.Logf("after %v:\n%s", time.Since(began), text)

	for _, n := range c.Nodes {
		if text := awaitText(t, page(t, "http://"+n.HTTP), `(?s)Hottest trains.*>\{train:12\}<`); strings.Contains(text, ":seat:") {
			t.Error("the status page shows a key")
		}
	}
	operator := connect()
	awaitText(t, answer(t, operator, "SLOWLOG", "GET"), sha+`.*\{report\}:x.*`+regexp.QuoteMeta(reporter.LocalAddr().String())+".*reports")

	e2e.LeaderOf(t, c, "{train:12}").Kill()
	asked = c.Nodes[slices.IndexFunc(c.Nodes, (*lab.Node).Running)]
	awaitText(t, top, append(culprits, `This leaves out n\d, which did not answer`)...)
	awaitText(t, answer(t, operator, "SLOWLOG", "GET"), sha)
	awaitText(t, answer(t, operator, "INFO"), `groups_counted:6/6`, `db0:keys=1,`)

	if killed, err := operator.Do(t.Context(), "CLIENT", "KILL", "NAME", "scraper"); killed.Int != 1 {
		t.Fatal(killed, err)
	}
	awaitText(t, top, `BUSIEST CLIENTS.*\n((reports|till-\d) .*\n){5}`)
}

func TestTopNamesTheLargestKeys(t *testing.T) {
	t.Parallel()
	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 6})
	conn := dial(t, resp.Dialer{}, startProxy(t, c))
	top := func() (string, error) {
		out, err := c.Tappet(t.Context(), "top", c.URL(c.Nodes[0].Addr))
		return string(out), err
	}
	awaitText(t, answer(t, conn, "SET", "small", "x"), "OK")
	awaitText(t, top, `No key takes 4.0 KiB or more`)
	awaitText(t, answer(t, conn, "SET", "plan\x1b", strings.Repeat("x", 200<<10)), "OK")
	awaitText(t, answer(t, conn, "SELECT", "2"), "OK")
	for range 5 {
		awaitText(t, answer(t, conn, "RPUSH", "jobs", strings.Repeat("x", 100<<10)), `\d`)
	}
	awaitText(t, top, `LARGEST KEYS.*\ndb2 jobs +list +50\d KiB\nplan\\x1b +string +20\d KiB\n$`)
	awaitText(t, answer(t, conn, "DEL", "jobs"), `1`)
	awaitText(t, top, `LARGEST KEYS.*\nplan\\x1b .*\n$`)
}
