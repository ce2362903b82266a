// Package imports tests `tappet import` on real Redis and Valkey servers.
package imports

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

const valkey, redis8 = "/opt/valkey/bin/valkey-server", "/opt/redis8/bin/redis-server"

func TestMain(m *testing.M) { e2e.Main(m) }

// A side is a connection to the source, or to the target's plain address.
type side struct {
	*resp.Conn
	t *testing.T
}

func connect(t *testing.T, as resp.Dialer, addr string) side {
	conn, err := as.Dial(t.Context(), addr)
	e2e.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return side{conn, t}
}

func startTarget(t *testing.T, config lab.Config) (*lab.Cluster, side) {
	config.Groups, config.Plain = 4, true
	c := e2e.StartCluster(t, config)
	return c, connect(t, resp.Dialer(c.Login), c.Nodes[0].Plain)
}

// do sends a command again if the target turns it away during an election. All of the tests' writes may be repeated.
func (s side) do(words ...string) (v resp.Value) {
	s.t.Helper()
	var err error
	e2e.Eventually(s.t, func() error {
		v, err = s.Do(s.t.Context(), words...)
		if code, _, _ := strings.Cut(v.Text, " "); err != nil && slices.Contains([]string{"CLUSTERDOWN", "TRYAGAIN", "UNCERTAIN"}, code) {
			return err
		}
		return nil
	})
	if err != nil {
		s.t.Fatalf("%.80q: %v", words, err)
	}
	return v
}

func (s side) run(script string) {
	s.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		s.do(strings.Fields(line)...)
	}
}

func imports(t *testing.T, c *lab.Cluster, source string, flags ...string) (string, error) {
	out, err := c.Tappet(t.Context(), append([]string{"import", source, c.URL(c.Nodes[0].Addr)}, flags...)...)
	return string(out), err
}

func mustImport(t *testing.T, c *lab.Cluster, source, want string, flags ...string) {
	t.Helper()
	if out, err := imports(t, c, source, flags...); err != nil || !strings.Contains(out, want) {
		t.Fatalf("want %q, got %v:\n%s", want, err, out)
	}
}

// dump describes each key of the selected database. It reads them whole, with other commands than the importer uses.
func (s side) dump() map[string]string {
	all := map[string]string{}
	for _, key := range s.do("KEYS", "*").Items {
		k := key.Text
		kind := s.do("TYPE", k).Text
		var parts []string
		switch kind {
		case "string":
			parts = flatten(s.do("GET", k))
		case "list":
			parts = flatten(s.do("LRANGE", k, "0", "-1"))
		case "set":
			parts = slices.Sorted(slices.Values(flatten(s.do("SMEMBERS", k))))
		case "hash":
			for pair := range slices.Chunk(flatten(s.do("HGETALL", k)), 2) {
				if pair[1] == "held" { // To ask about every field would be slow, and not every source can be asked.
					pair = append(pair, fmt.Sprint((s.do("HTTL", k, "FIELDS", "1", pair[0]).Items[0].Int+3600)/3600))
				}
				parts = append(parts, fmt.Sprintf("%q", pair))
			}
			slices.Sort(parts)
		case "zset":
			for pair := range slices.Chunk(flatten(s.do("ZRANGE", k, "0", "-1", "WITHSCORES")), 2) {
				score, _ := strconv.ParseFloat(pair[1], 64)
				parts = append(parts, fmt.Sprint(pair[0], " ", score))
			}
		case "stream":
			parts = s.dumpStream(k)
		}
		// The tests' expiries are half an hour from any whole hour.
		all[k] = fmt.Sprintf("%s for %d hours: %q", kind, (s.do("TTL", k).Int+3600)/3600, parts)
	}
	return all
}

func (s side) dumpStream(k string) []string {
	parts := flatten(s.do("XRANGE", k, "-", "+"))
	for field := range slices.Chunk(s.do("XINFO", "STREAM", k).Items, 2) {
		if slices.Contains([]string{"last-generated-id", "max-deleted-entry-id", "entries-added"}, field[0].Text) {
			parts = append(parts, flatten(field[1])...)
		}
	}
	for _, group := range s.do("XINFO", "GROUPS", k).Items {
		name := group.Items[1].Text
		parts = append(parts, flatten(group)[:10]...) // The lag is worked out from these.
		for _, consumer := range s.do("XINFO", "CONSUMERS", k, name).Items {
			parts = append(parts, flatten(consumer)[:4]...)
		}
		for _, p := range s.do("XPENDING", k, name, "-", "+", "100000").Items {
			parts = append(parts, fmt.Sprint(p.Items[0].Text, p.Items[1].Text, p.Items[2].Int/3600e3, p.Items[3].Int))
		}
	}
	return parts
}

func flatten(v resp.Value) (words []string) {
	switch v.Kind {
	case resp.Array:
		for _, item := range v.Items {
			words = append(words, flatten(item)...)
		}
		return words
	case resp.Int:
		return []string{fmt.Sprint(v.Int)}
	}
	return []string{v.Text}
}

func wantSame(t *testing.T, source, target map[string]string) {
	t.Helper()
	if len(source) == 0 || len(source) != len(target) {
		t.Errorf("%d keys at the source, and %d at the target", len(source), len(target))
	}
	for key, want := range source {
		if got := target[key]; got != want {
			t.Fatalf("%.50q:\n got %.600s\nwant %.600s", key, got, want)
		}
	}
}
