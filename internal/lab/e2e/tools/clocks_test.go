package tools

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

// tokenAhead makes a token as a client would whose clock is ahead by so much.
func tokenAhead(ahead time.Duration) string {
	millis := fmt.Sprintf("%012x", time.Now().Add(ahead).UnixMilli())
	return millis[:8] + "-" + millis[8:] + uuid.Must(uuid.NewV7()).String()[13:]
}

// sell sends writes with new tokens until one runs, and returns its token.
func sell(t *testing.T, c *lab.Cluster, ahead time.Duration) (token string) {
	t.Helper()
	e2e.Eventually(t, func() error {
		token = tokenAhead(ahead)
		return e2e.IncrementOnce(t.Context(), c, token)
	})
	return token
}

func TestTokensRunWithOneNodeDownAndOneClockSlow(t *testing.T) {
	t.Parallel()
	c := startWatched(t, 3)
	c.impose(fault.Conditions{WallStep: -time.Minute}, c.Nodes[1:2])
	c.Each((*lab.Node).Kill)
	e2e.NoError(t, errors.Join(c.Nodes[0].Start(), c.Nodes[1].Start()))
	sell(t, c.Cluster, 0)
}

// The simulator follows a leap past the expiry of its records, in TestTokensRunAgainAsSoonAsALeapIsOver.
func TestALeapOfAllClocksIsShownAndNoRestoreSpreadsIt(t *testing.T) {
	t.Parallel()
	const leap = 2 * time.Hour
	c, dir := startWatched(t, 3), t.TempDir()
	before := sell(t, c.Cluster, 0)
	c.impose(fault.Conditions{WallStep: leap}, c.Nodes)
	during := sell(t, c.Cluster, leap)

	// A client whose clock is right.
	says := func(path, text string) {
		t.Helper()
		e2e.Eventually(t, func() error {
			e2e.IncrementOnce(t.Context(), c.Cluster, tokenAhead(0))
			var page []byte
			var err error
			if path == "status" {
				page, err = c.Tappet(t.Context(), "status", c.Nodes[0].Addr)
			} else {
				page, err = c.Nodes[0].Fetch(t.Context(), path)
			}
			if fails := path == "status"; fails != (err != nil) || !strings.Contains(string(page), text) {
				return fmt.Errorf("%s does not say %q: %v", path, text, err)
			}
			return nil
		})
	}
	says("status", "1 groups refuse writes that have tokens")
	says("/", "refuses writes that have tokens")
	says("/metrics", `tappet_cluster_groups{state="stopped"} 1`)
	c.shows(c.Nodes, "/readyz", true) // One client with a wrong clock looks the same, and must not take every node out of service.

	c.impose(fault.Conditions{}, c.Nodes)
	sell(t, c.Cluster, 0)
	c.shows(c.Nodes, "/readyz", true)
	_, err := c.Tappet(t.Context(), "backup", c.Nodes[0].Addr, dir)
	e2e.NoError(t, err)

	fresh := startWatched(t, 1)
	_, err = fresh.Tappet(t.Context(), "restore", fresh.Nodes[0].Addr, dir)
	e2e.NoError(t, err)
	e2e.NoError(t, e2e.IncrementOnce(t.Context(), fresh.Cluster, tokenAhead(0)))
	e2e.FailWith(t, e2e.IncrementOnce(t.Context(), fresh.Cluster, before), "UNCERTAIN")
	fresh.impose(fault.Conditions{WallStep: leap}, fresh.Nodes)
	sell(t, fresh.Cluster, leap)
	e2e.FailWith(t, e2e.IncrementOnce(t.Context(), fresh.Cluster, during), "UNCERTAIN")
}
