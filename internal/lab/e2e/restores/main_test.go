// Package restores tests what can be restored from the continuous archive, on real processes.
package restores

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/place"
	"github.com/harrowgate/tappet/internal/ops/replay"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// An archived is a cluster whose archive is on.
type archived struct {
	*lab.Cluster
	t          *testing.T
	url, place string
	store      *client.Client
}

// startArchived returns once the archive has its first cut. The key may be empty.
func startArchived(t *testing.T, config lab.Config, where, key string) *archived {
	c := &archived{Cluster: e2e.StartCluster(t, config), t: t, place: where}
	c.url, c.store = c.URL(c.Nodes[0].Addr), e2e.DialStore(t, c.Cluster, client.Options{})
	if key != "" {
		c.run("config", c.url, "archive-key", key)
	}
	c.run("config", c.url, "archive", where)
	c.awaitArchived()
	return c
}

func (c *archived) run(args ...string) string {
	c.t.Helper()
	out, err := c.Tappet(c.t.Context(), args...)
	if e2e.ExceptLoose(err) != nil {
		c.t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

// says requires that a command succeeds, and prints all of these.
func (c *archived) says(args []string, wanted ...string) {
	c.t.Helper()
	out := strings.Join(strings.Fields(c.run(args...)), " ")
	for _, want := range wanted {
		if !strings.Contains(out, want) {
			c.t.Fatalf("%q does not say %q:\n%.2000s", args, want, out[max(0, len(out)-2000):])
		}
	}
}

func (c *archived) open(keys place.SecretKeys) (*replay.Archive, error) {
	p, err := place.Open(c.place)
	if err != nil {
		return nil, err
	}
	return replay.Open(c.t.Context(), p, keys, func(string) {})
}

// awaitArchived waits for a cut with all that has been acknowledged, and returns its time, which has passed by then.
func (c *archived) awaitArchived() (at string) {
	c.t.Helper()
	now := time.Now().Add(50 * time.Millisecond) // The cluster's agreed time is not exactly this process's.
	e2e.Eventually(c.t, func() error {
		a, err := c.open(place.SecretKeys{})
		if err != nil {
			return err
		}
		cut, err := a.Latest(c.t.Context())
		if err == nil && !cut.Time.After(now) {
			return fmt.Errorf("the archive ends at %v", cut.Time)
		} else if err == nil {
			at = replay.FormatTime(cut.Until)
		}
		return err
	})
	return at
}

// stringsOf returns all of a cluster's keys with their values, which must be strings.
func stringsOf(t *testing.T, c *lab.Cluster, pattern string) map[string]string {
	t.Helper()
	store, err := client.Dial(t.Context(), c.ClientOptions())
	e2e.NoError(t, err)
	defer store.Close()
	var keys []string
	for key, err := range store.Scan(t.Context(), pattern) {
		e2e.NoError(t, err)
		keys = append(keys, key)
	}
	all := map[string]string{}
	for i, r := range doEach(t, store, len(keys), func(i int) client.Command { return client.Command{Kind: client.Get, Keys: keys[i : i+1]} }) {
		all[keys[i]] = r.Saw[0].Data
	}
	return all
}

// doEach runs n commands, many at a time, and requires that all are done.
func doEach(t *testing.T, store *client.Client, n int, command func(i int) client.Command) []client.Result {
	t.Helper()
	const atOnce = 200
	results, done := make([]client.Result, n), make(chan struct{})
	for first := range atOnce {
		go func() {
			for i := first; i < n; i += atOnce {
				results[i] = store.Do(t.Context(), command(i))
			}
			done <- struct{}{}
		}()
	}
	for range atOnce {
		<-done
	}
	for _, r := range results {
		e2e.NoError(t, r.Err)
	}
	return results
}

func parse(t *testing.T, text string) time.Time {
	t.Helper()
	at, err := replay.ParseTime(text)
	e2e.NoError(t, err)
	return at
}
