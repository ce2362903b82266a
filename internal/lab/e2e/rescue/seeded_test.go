package rescue

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A seed draws the faults, but the timing of real processes varies. So these stories are for hunting, and are played only when asked for.
var (
	stories    = flag.Int("stories", 0, "how many random series of recoveries to play")
	firstStory = flag.Uint64("first", 0, "the seed of the first")
)

// A cluster loses its majority three times, at random moments of splits, of merges and of the repairs after the last recovery.
// Its survivors may be stale, the command may be interrupted, and the lost nodes come back.
func TestRandomRecoveriesKeepAllThatSurvived(t *testing.T) {
	t.Parallel()
	if *stories == 0 {
		t.Skip("this needs -stories")
	}
	for i := range uint64(*stories) {
		seed := *firstStory + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := e2e.StartCluster(t, lab.Config{Groups: 3})
			s := &story{T: t, c: c, dice: rand.New(rand.NewPCG(seed, 0)), up: slices.Clone(c.Nodes)}
			s.writeAll()
			s.backUp()
			for range 3 {
				lost := s.loseMajority()
				s.recover()
				s.check()
				s.writeAll()
				bootLost(t, c, lost)
				if s.check(); s.dice.IntN(2) == 0 {
					s.backUp()
				}
			}
			e2e.AwaitStatus(t, s.up[0], e2e.SettledOn(len(s.up)))
			s.backUp()
		})
	}
}

type story struct {
	*testing.T
	c      *lab.Cluster
	dice   *rand.Rand
	up     []*lab.Node
	backup string

	// Every key is given each number in turn. These are the latest that was sent, that all keys have had, that they must have, and that the backup has.
	sent         int64
	acknowledged atomic.Int64
	floor, saved int64
}

var storyKeys = e2e.KeysOfGroups(64)

func (s *story) url() string { return s.c.URL(s.up[0].Addr) }

func (s *story) upTo(d time.Duration) time.Duration { return time.Duration(s.dice.Int64N(int64(d))) }

func (s *story) write(ctx context.Context, store *client.Client) error {
	s.sent++
	for _, key := range storyKeys {
		if _, err := store.Send(ctx, "SET", key, fmt.Sprint(s.sent)); err != nil {
			return err
		}
	}
	s.acknowledged.Store(s.sent)
	return nil
}

func (s *story) dial() *client.Client {
	store, err := client.Dial(s.Context(), client.Options{Addrs: []string{s.url()}})
	e2e.NoError(s, err)
	return store
}

func (s *story) writeAll() {
	store := s.dial()
	defer store.Close()
	e2e.Eventually(s, func() error { return s.write(s.Context(), store) })
	s.floor = s.sent
}

func (s *story) check() {
	for _, key := range storyKeys {
		if n, _ := strconv.ParseInt(e2e.AskLeader(s.T, s.c, "GET", key).Text, 10, 64); n < s.floor {
			s.Fatalf("key %s is %d, and %d had survived", key, n, s.floor)
		}
	}
}

func (s *story) backUp() {
	s.backup, s.saved = filepath.Join(s.TempDir(), "backup"), s.acknowledged.Load()
	run(s.T, s.c, "backup", s.url(), s.backup)
}

// loseMajority leaves one or two nodes, of which the first has every group.
func (s *story) loseMajority() (lost []*lab.Node) {
	ctx, stop := context.WithCancel(s.Context())
	var busy sync.WaitGroup
	defer busy.Wait()
	defer stop()
	store, url := s.dial(), s.c.URL(s.up[len(s.up)-1].Addr)
	busy.Go(func() {
		defer store.Close()
		for ctx.Err() == nil {
			_ = s.write(ctx, store) // Only what is acknowledged counts.
		}
	})
	if groups := 4 + s.dice.IntN(12); s.dice.IntN(2) == 0 {
		s.Log("it splits into", groups)
		busy.Go(func() { _, _ = s.c.Tappet(ctx, "split", url, "--groups", fmt.Sprint(groups)) }) // The loss may cut it short.
	} else {
		s.Log("it merges")
		run(s.T, s.c, "config", url, "min-groups", "off")
		run(s.T, s.c, "config", url, "merge-after", "2s")
		time.Sleep(s.upTo(6 * time.Second))
	}
	time.Sleep(s.upTo(2 * time.Second))
	copied := s.acknowledged.Load()
	version := e2e.AwaitStatus(s.T, s.up[1], func(*admin.Status) bool { return true }).Version
	e2e.AwaitStatus(s.T, s.up[0], func(its *admin.Status) bool { return its.Version >= version })
	awaitCopied(s.T, s.c, s.up[0])
	s.floor = max(s.saved, copied)

	survivors := 1 + s.dice.IntN(2)
	s.up, lost = s.up[:survivors:survivors], s.up[survivors:]
	for _, n := range s.up {
		if s.dice.IntN(3) > 0 {
			n.Kill()
			time.Sleep(s.upTo(4 * time.Second))
			s.Log(n.Name, "is stale")
		}
	}
	for _, n := range lost {
		n.Kill()
	}
	return lost
}

func (s *story) recover() {
	for _, n := range s.up {
		if !n.Running() {
			e2e.NoError(s, n.Start())
		}
	}
	var joins []string
	for len(s.up) < 5 {
		n, err := s.c.Add(s.Context())
		e2e.NoError(s, err)
		s.up, joins = append(s.up, n), append(joins, n.Addr+", joins")
	}
	args := []string{"recover", s.url(), "--backup", s.backup}
	e2e.Eventually(s, func() error {
		plan, err := s.c.Tappet(s.Context(), args...)
		if name := hiddenCopy.FindStringSubmatch(err.Error()); name != nil {
			args = append(args, "--backup", s.salvage(name[1]))
		}
		if slices.ContainsFunc(joins, func(text string) bool { return !bytes.Contains(plan, []byte(text)) }) {
			return err
		}
		s.Logf("%s", plan)
		return nil
	})
	args = append(args, "--accept-loss")
	briefly, cancel := context.WithTimeout(s.Context(), s.upTo(3*time.Second))
	defer cancel()
	if _, err := s.c.Tappet(briefly, args...); err == nil {
		return
	}
	e2e.Eventually(s, func() error {
		_, err := s.c.Tappet(s.Context(), args...)
		if s.Log("a further run ends with", err); err != nil && strings.Contains(err.Error(), "nothing to recover") {
			return nil
		}
		return err
	})
}

var hiddenCopy = regexp.MustCompile(`on (\S+), has the last copy`)

func (s *story) salvage(name string) (dir string) {
	n := s.up[slices.IndexFunc(s.up, func(n *lab.Node) bool { return n.Name == name })]
	dir = filepath.Join(s.TempDir(), "salvaged")
	n.Stop()
	run(s.T, s.c, "salvage", "--accept-loss", n.Dir, dir)
	e2e.NoError(s, n.Start())
	return dir
}
