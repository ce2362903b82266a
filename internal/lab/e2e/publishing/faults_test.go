package publishing

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

// A broadcast has a publisher for each channel, which sends rising numbers, and subscribers that note what they get.
type broadcast struct {
	t        *testing.T
	channels []string

	mu        sync.Mutex
	published map[string]int          // This is the latest number that was sent on each channel.
	heard     map[[2]string]int       // This is the latest that each subscription has got there.
	confirmed map[string]map[int]bool // These are the numbers whose publishers have been told of success.
	missed    map[string][]int        // These are the numbers that some subscription has not got, though it has got a later one.
	got       int
}

func startBroadcast(t *testing.T, addrs ...string) *broadcast {
	b := &broadcast{t: t, published: map[string]int{}, heard: map[[2]string]int{}, confirmed: map[string]map[int]bool{}, missed: map[string][]int{}}
	for i := range 12 {
		b.channels = append(b.channels, fmt.Sprint("news:", i))
		b.confirmed[b.channels[i]] = map[int]bool{}
	}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	defer t.Cleanup(stop)
	for _, addr := range addrs {
		for _, words := range [][]string{append([]string{"SUBSCRIBE"}, b.channels...), {"PSUBSCRIBE", "news:*"}} {
			s, name := connect(t, addr).send(strings.Join(words, " ")), words[0]+" at "+addr
			for range words[1:] {
				s.read()
			}
			for _, channel := range b.channels {
				b.mu.Lock()
				b.heard[[2]string{name, channel}] = 0
				b.mu.Unlock()
			}
			running.Go(func() { b.listen(ctx, s, name) })
		}
	}
	for i, channel := range b.channels {
		s := connect(t, addrs[i%len(addrs)])
		running.Go(func() { b.publish(ctx, s, channel, i%3 > 0 && i%2 == 0) })
	}
	return b
}

// publish goes on after any error, but never repeats a number.
func (b *broadcast) publish(ctx context.Context, s session, channel string, scripted bool) {
	for n := 1; ctx.Err() == nil; n++ {
		b.mu.Lock()
		b.published[channel] = n
		b.mu.Unlock()
		words := []string{"PUBLISH", channel, strconv.Itoa(n)}
		if scripted {
			words = []string{"EVAL", "redis.call('INCR', KEYS[1]) redis.call('PUBLISH', ARGV[1], ARGV[2])", "1", "count:" + channel, channel, words[2]}
		}
		if _, err := s.Do(ctx, words...); err == nil {
			b.mu.Lock()
			b.confirmed[channel][n] = true
			b.mu.Unlock()
		} else if ctx.Err() == nil {
			if _, answered := err.(resp.ServerError); !answered {
				b.t.Errorf("the publisher of %s lost its connection: %v", channel, err)
				return
			}
		}
		time.Sleep(2 * time.Millisecond)
	}
}

func (b *broadcast) listen(ctx context.Context, s session, name string) {
	s.SetReadDeadline(time.Time{})
	for {
		v, err := s.Replies.Read()
		if err != nil {
			if ctx.Err() == nil {
				b.t.Errorf("%s has ended: %v", name, err)
			}
			return
		}
		channel := v.Items[len(v.Items)-2].Text
		n, _ := strconv.Atoi(v.Items[len(v.Items)-1].Text)
		b.mu.Lock()
		last := b.heard[[2]string{name, channel}]
		if n <= last {
			b.t.Errorf("%s got %d after %d on %s", name, n, last, channel)
		}
		for skipped := last + 1; skipped < n; skipped++ {
			b.missed[channel] = append(b.missed[channel], skipped)
		}
		b.heard[[2]string{name, channel}], b.got = n, b.got+1
		b.mu.Unlock()
	}
}

// awaitFlow waits until every subscription has got something on every channel that is published from now on.
func (b *broadcast) awaitFlow(after string) {
	b.t.Helper()
	began := time.Now()
	b.mu.Lock()
	wanted := map[string]int{}
	for channel, n := range b.published {
		wanted[channel] = n
	}
	b.mu.Unlock()
	e2e.Eventually(b.t, func() error {
		b.mu.Lock()
		defer b.mu.Unlock()
		for key, n := range b.heard {
			if n <= wanted[key[1]] {
				return fmt.Errorf("after %s, %s gets nothing on %s", after, key[0], key[1])
			}
		}
		for channel, numbers := range b.missed { // B812.
			if lost := slices.DeleteFunc(numbers, func(n int) bool { return !b.confirmed[channel][n] }); len(lost) > 0 {
				b.t.Errorf("after %s, subscribers of %s are still connected, and have missed %v", after, channel, lost)
			}
		}
		clear(b.missed)
		b.t.Logf("after %s, all flowed within %v; so far %d messages have come", after, time.Since(began).Round(time.Millisecond), b.got)
		return nil
	})
}

func TestSubscriptionsOutlastFailuresAndMoves(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Nodes: 3, Groups: 6, Prepare: e2e.WithFaults})
	home := s.Nodes[0]
	b := startBroadcast(t, home.Addr, home.Plain, s.proxy.Addr)
	b.awaitFlow("the start")
	faults := []struct {
		name string
		do   func(*lab.Node) (undo func())
	}{
		{"a kill", func(n *lab.Node) func() { n.Kill(); return func() { e2e.NoError(t, n.Start()) } }},
		{"a pause", func(n *lab.Node) func() { n.Pause(); return n.Resume }},
		{"a cut", func(n *lab.Node) func() {
			e2e.Cut(t, s.Nodes, []*lab.Node{n})
			e2e.Cut(t, []*lab.Node{n}, s.Nodes)
			return func() { e2e.Cut(t, s.Nodes, nil) }
		}},
		{"a stop", func(n *lab.Node) func() { n.Stop(); return func() { e2e.NoError(t, n.Start()) } }},
	}
	for _, fault := range faults {
		undo := fault.do(s.victim(t, b.channels))
		b.awaitFlow(fault.name)
		undo()
		e2e.NoError(t, s.WaitServing(t.Context()))
		b.awaitFlow("the end of " + fault.name)
	}
	_, err := s.Tappet(t.Context(), "split", "--groups", "12", home.Addr)
	e2e.NoError(t, err)
	b.awaitFlow("a split")
}

// victim returns a node other than the first that leads one of the channels.
func (s site) victim(t *testing.T, channels []string) (n *lab.Node) {
	e2e.Eventually(t, func() error {
		for _, channel := range channels {
			if n = e2e.LeaderOf(t, s.Cluster, channel); n != s.Nodes[0] {
				return nil
			}
		}
		return fmt.Errorf("%s leads every channel", n.Name)
	})
	return n
}

// The publisher and the subscriber are at different nodes, and the channel's leader may be a third.
func TestAMessageThatFollowsTheConfirmationArrives(t *testing.T) {
	t.Parallel()
	s := startSite(t, lab.Config{Nodes: 3, Groups: 6})
	terms := func() (sum uint64) {
		o, err := admin.Admin{}.Overview(t.Context(), s.Nodes[0].Addr)
		e2e.NoError(t, err)
		for _, g := range o.Groups {
			sum += g.Term
		}
		return sum
	}
	addrs := []string{s.Nodes[0].Addr, s.Nodes[1].Plain, s.Nodes[2].Addr, s.proxy.Addr}
	before := terms()
	for i := range 60 {
		channel, kind := fmt.Sprintf("{%d}x", i), []string{"", "s", "p", "p", "p"}[i%5]
		topic := []string{channel, channel, channel[:len(channel)-1] + "*", "*" + channel, "?" + channel[1:]}[i%5]
		sub := connect(t, addrs[i%4]).send(kind + "subscribe " + topic).expect(kind + "subscribe " + topic + " 1")
		publish, from := "PUBLISH ", addrs[(i+1)%4]
		if kind == "s" {
			publish, from = "SPUBLISH ", s.Nodes[0].Plain
		}
		reply := show(connect(t, from).send(publish + channel + " hello").read())
		e2e.NoError(t, sub.SetReadDeadline(time.Now().Add(10*time.Second)))
		message, err := sub.Replies.Read()
		if arrived := err == nil && strings.HasSuffix(show(message), channel+" hello"); (!arrived || reply != "1") && terms() == before {
			t.Fatalf("no leader has changed, but %s%s got %s, and %s got %q and %v", publish, channel, reply, topic, show(message), err)
		}
		sub.Close()
	}
}
