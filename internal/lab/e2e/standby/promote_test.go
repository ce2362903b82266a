package standby

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A ledger writes new pairs of keys, each in one command across slots, and remembers those that were acknowledged.
type ledger struct {
	mu    sync.Mutex
	next  int
	acked []int
}

func keysOf(sale int) []string { return []string{fmt.Sprint("out:", sale), fmt.Sprint("back:", sale)} }

// sell goes on until the result is called.
func (l *ledger) sell(t *testing.T, store *client.Client) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var selling sync.WaitGroup
	for range 8 {
		selling.Go(func() {
			for ctx.Err() == nil {
				l.mu.Lock()
				l.next++
				sale, keys := l.next, keysOf(l.next)
				l.mu.Unlock()
				if _, err := store.Send(ctx, "MSET", keys[0], "sold", keys[1], "sold"); err == nil {
					l.mu.Lock()
					l.acked = append(l.acked, sale)
					l.mu.Unlock()
				}
			}
		})
	}
	return func() { cancel(); selling.Wait() }
}

// account fails unless each acknowledged sale is whole in the store, or else whole in the list. It forgets the latter, and counts them.
func (l *ledger) account(t *testing.T, store *client.Client, listed map[string]bool) (lost int) {
	t.Helper()
	var kept []int
	for first := 0; first < len(l.acked); first += 200 {
		sales := l.acked[first:min(first+200, len(l.acked))]
		var keys []string
		for _, sale := range sales {
			keys = append(keys, keysOf(sale)...)
		}
		values, err := store.GetAll(t.Context(), keys...)
		e2e.NoError(t, err)
		for i, sale := range sales {
			switch out, back := values[2*i].Found, values[2*i+1].Found; {
			case out != back:
				t.Fatalf("the new primary has half of sale %d", sale)
			case out:
				kept = append(kept, sale)
			case !listed[keys[2*i]] || !listed[keys[2*i+1]]:
				t.Fatalf("sale %d was acknowledged, and is neither there nor listed whole", sale)
			}
		}
	}
	lost, l.acked = len(l.acked)-len(kept), kept
	return lost
}

// rejoin returns the keys that the list of lost writes sets.
func (p *pair) rejoin() map[string]bool {
	p.Helper()
	name := filepath.Join(p.TempDir(), "lost.jsonl")
	e2e.Eventually(p, func() error { return ask(p.Context(), p.standby, p.standby.Nodes[0], "TAPPET", "site") })
	p.run("rejoin", "--lost", name, urlOf(p.primary), urlOf(p.standby))
	text, err := os.ReadFile(name)
	e2e.NoError(p, err)
	listed := map[string]bool{}
	for lines := json.NewDecoder(strings.NewReader(string(text))); ; {
		var line struct{ Op, Key string }
		if err := lines.Decode(&line); errors.Is(err, io.EOF) {
			return listed
		} else if e2e.NoError(p, err); line.Op == "set" {
			listed[line.Key] = true
		}
	}
}

func TestEveryAcknowledgedWriteIsKeptOrListedAfterAPromotion(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.start()
	store, lost := p.dial(), 0
	var sales ledger
	for round := range *rounds {
		stop := sales.sell(t, store)
		if round%4 == 1 {
			_, _ = p.primary.Tappet(timeout(t, 300*time.Millisecond), "split", "--groups", fmt.Sprint(6+round/4), urlOf(p.primary)) // It goes on by itself.
		}
		time.Sleep(time.Second + time.Duration(round)*37*time.Millisecond)
		kill(p.primary)
		p.run("promote", "--primary-is-stopped", urlOf(p.standby))
		p.swap()
		time.Sleep(300 * time.Millisecond)
		stop()
		p.restart(p.standby)
		p.wantClosed(p.standby, "is fenced")
		lost += sales.account(t, store, p.rejoin())
	}
	e2e.AwaitStatus(t, p.primary.Nodes[0], func(s *admin.Status) bool { return s.Splitting.Slots == 0 })
	if t.Logf("%d sales were kept, and %d lost and listed", len(sales.acked), lost); lost == 0 || len(sales.acked) == 0 {
		t.Fatal("the test has shown nothing")
	}
}

func TestAPromotionNeedsAWordUnlessThePrimaryStopsByItself(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	p.start()
	store := p.dial()
	p.refuses("the primary can be reached", "promote", "--primary-is-stopped", urlOf(p.standby))
	p.cutLink(true)
	e2e.NoError(t, store.Set(t.Context(), "seat", "ann", 0))
	p.refuses("--primary-is-stopped", "promote", urlOf(p.standby))
	p.cutLink(false)

	_, err := p.primary.Tappet(t.Context(), "config", urlOf(p.primary), "standby-lag", "4s")
	e2e.NoError(t, err)
	p.awaitCut()
	p.cutLink(true)
	p.run("promote", urlOf(p.standby))
	p.swap()
	p.wantClosed(p.standby, "standby-lag")
	if value, _, err := store.Get(t.Context(), "seat"); value != "ann" {
		t.Fatal("the seat is", value, err)
	}
	p.cutLink(false)
	p.wantClosed(p.standby, "is fenced")
	p.refuses("tappet standby rejoin", "start", urlOf(p.primary), urlOf(p.standby))
	p.rejoin()
	p.switchOver()
}
