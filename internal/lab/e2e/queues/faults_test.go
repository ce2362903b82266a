package queues

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

// faults are the ways to lose a leader. Each returns a function that brings it back.
var faults = map[string]func(site, *lab.Node) (heal func()){
	"killed": func(s site, n *lab.Node) func() {
		n.Kill()
		return func() { e2e.NoError(s.t, n.Start()) }
	},
	"stopped": func(s site, n *lab.Node) func() {
		n.Stop()
		return func() { e2e.NoError(s.t, n.Start()) }
	},
	"paused": func(_ site, n *lab.Node) func() {
		n.Pause()
		return n.Resume
	},
	"cut off": func(s site, n *lab.Node) func() {
		e2e.NoError(s.t, s.Isolate(n))
		for !n.Felt(fault.Obeyed) { // The node takes a moment to read its faults, and much longer to notice that it is alone.
			time.Sleep(time.Millisecond)
		}
		return func() { e2e.Cut(s.t, s.Nodes, nil) }
	},
}

// The forwarders have no other traffic from which to learn of the fault.
func TestNobodyIsLeftWaitingAtALostLeader(t *testing.T) {
	t.Parallel()
	for name, fail := range faults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t)
			leader, write := s.leader(), s.goClient(s.Addrs()...)
			var pops, reads []func(string)
			for _, connect := range []func() sender{func() sender { return s.over(s.proxy.Addr) }, func() sender { return s.goClient(s.Addrs()...) }} {
				pops = append(pops, s.start(connect(), "BLPOP {q}l 0"))
				reads = append(reads, s.start(connect(), "XREAD BLOCK 0 STREAMS {q}s $"))
			}
			atLeader := s.over(leader.Addr)
			direct := s.start(func(ctx context.Context, line string) (string, error) {
				_, err := atLeader(ctx, line)
				return fmt.Sprint("failed: ", err != nil), nil
			}, "BLPOP {q}l 0")
			s.awaitBlocked(5)

			heal := fail(s, leader)
			s.start(write, "XADD {q}s 1 f v")("1-0")
			s.start(write, "RPUSH {q}l a a a")("3")
			for i := range pops {
				pops[i]("{q}l a")
				reads[i]("{q}s 1-0 f v")
			}
			if name == "paused" {
				heal()
			}
			direct("failed: true")
			s.start(write, "LLEN {q}l")("1")
		})
	}
}

// No item is popped twice, none goes missing unless a pop was uncertain, and each reader sees every entry in the same order.
func TestEveryItemIsTakenOnceThroughFaults(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	connect := func(i int) sender {
		if i%2 == 0 {
			return s.over(s.proxy.Addr)
		}
		return s.goClient(s.Addrs()...)
	}
	var producers, consumers sync.WaitGroup
	producing, stopProducing := context.WithCancel(t.Context())
	consuming, stopConsuming := context.WithCancel(t.Context())
	pushed, popped, read := make([][]string, 4), make([][]string, 16), make([][]string, 2)
	for i := range pushed {
		send := s.goClient(s.Addrs()...)
		producers.Go(func() { pushed[i] = s.produce(producing, send, i) })
	}
	for i := range popped {
		send := connect(i)
		consumers.Go(func() { popped[i] = s.consume(consuming, send, []string{"0.01", "0.3", "2"}[i%3]) })
	}
	for i := range read {
		send := connect(i)
		consumers.Go(func() { read[i] = s.follow(consuming, send) })
	}
	for _, fail := range faults {
		time.Sleep(time.Second)
		heal := fail(s, s.leader())
		time.Sleep(3 * time.Second)
		heal()
		e2e.AwaitPreferredLeaders(t, s.Cluster)
	}
	stopProducing()
	producers.Wait()
	stopConsuming()
	consumers.Wait()

	want := sorted(pushed...)
	t.Log(len(want), "items were pushed")
	checkPops(t, want, sorted(popped...))
	if !slices.Equal(sorted(read[0]), want) || !slices.Equal(read[0], read[1]) {
		t.Errorf("the readers saw %d and %d of %d entries", len(read[0]), len(read[1]), len(want))
	}
}

func sorted(lists ...[]string) []string { return slices.Sorted(slices.Values(slices.Concat(lists...))) }

// uncertain stands for a pop that got that error. A proxy gives it if it finds no leader in time for a command's first attempt.
const uncertain = "UNCERTAIN"

func checkPops(t *testing.T, pushed, popped []string) {
	taken := slices.DeleteFunc(slices.Clone(popped), func(item string) bool { return item == uncertain })
	t.Log(len(popped)-len(taken), "pops were uncertain, and", len(pushed)-len(taken), "items are missing")
	for i, item := range taken {
		if _, found := slices.BinarySearch(pushed, item); !found || i > 0 && taken[i-1] == item {
			t.Errorf("%s was popped twice, or never pushed", item)
		}
	}
	if len(popped) < len(pushed) || len(taken) < 100 {
		t.Errorf("of %d items, at most %d were popped", len(pushed), len(popped))
	}
}

// produce adds each item to a list and a stream together.
func (s site) produce(until context.Context, send sender, number int) (items []string) {
	const script = "redis.call('rpush',KEYS[1],ARGV[1]);redis.call('xadd',KEYS[2],'*','item',ARGV[1])"
	for until.Err() == nil {
		item := fmt.Sprint(number, ":", len(items))
		if _, err := send(s.t.Context(), "EVAL "+script+" 2 {q}l {q}s "+item); err != nil {
			s.t.Error(err)
			break
		}
		items = append(items, item)
	}
	return items
}

// drain repeats a command until one that was sent after the given context had ended finds nothing.
func (s site) drain(until context.Context, send sender, line func() string, got func(words []string, err error)) {
	for s.t.Context().Err() == nil {
		last := until.Err() != nil
		reply, err := send(s.t.Context(), line())
		if reply != "" || err != nil {
			got(strings.Fields(reply), err)
		} else if last {
			return
		}
	}
}

func (s site) consume(until context.Context, send sender, timeout string) (items []string) {
	s.drain(until, send, func() string { return "BLPOP {q}l " + timeout }, func(words []string, err error) {
		if err == nil {
			items = append(items, words[1])
		} else if strings.HasPrefix(err.Error(), uncertain) {
			items = append(items, uncertain)
		}
	})
	return items
}

func (s site) follow(until context.Context, send sender) (items []string) {
	position := "0"
	s.drain(until, send, func() string { return "XREAD COUNT 100 BLOCK 1000 STREAMS {q}s " + position }, func(words []string, err error) {
		for i := 1; i < len(words) && err == nil; i += 3 {
			position, items = words[i], append(items, words[i+2])
		}
	})
	return items
}

func TestNoClockMakesIDsGoBackAndOneWrongClockDatesNone(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	var last [2]int64
	add := func() time.Time {
		var id [2]int64
		_, err := fmt.Sscanf(s.ask("XADD {q}s MAXLEN 0 * f v"), "%d-%d", &id[0], &id[1])
		if err != nil || slices.Compare(id[:], last[:]) <= 0 {
			t.Fatalf("%v follows %v: %v", id, last, err)
		}
		last = id
		return time.UnixMilli(id[0])
	}
	step := func(by time.Duration, nodes ...*lab.Node) {
		for _, n := range nodes {
			e2e.NoError(t, n.Suffer(fault.Conditions{WallStep: by}))
		}
		time.Sleep(time.Second)
	}
	add()
	step(24*time.Hour, s.leader())
	if at := add(); time.Until(at) > time.Minute {
		t.Errorf("an entry is dated %v", at)
	}
	step(-time.Hour, s.Nodes...)
	add()
	s.leader().Kill()
	add()
}

func TestNobodyIsLeftWaitingForASlotThatHasMoved(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	var forwarded, direct []func(string)
	const keys = 16
	for i := range keys {
		forwarded = append(forwarded, s.start(s.over(s.proxy.Addr), fmt.Sprintf("XREAD BLOCK 0 STREAMS {%d}s $", i)))
		pop, atLeader := fmt.Sprintf("BLPOP {%d}l 0", i), s.over(s.leader().Addr)
		direct = append(direct, s.start(func(ctx context.Context, line string) (string, error) {
			got, err := atLeader(ctx, line)
			if err != nil && (strings.HasPrefix(err.Error(), "MOVED") || strings.HasPrefix(err.Error(), "TRYAGAIN")) {
				return s.over(s.proxy.Addr)(ctx, line)
			}
			return got, err
		}, pop))
	}
	s.awaitBlocked(2 * keys)
	_, err := s.Tappet(t.Context(), "split", "--groups", "4", s.Nodes[0].Addr)
	e2e.NoError(t, err)
	for i := range keys {
		s.ask(fmt.Sprintf("XADD {%d}s 1 f v", i))
		s.ask(fmt.Sprintf("RPUSH {%d}l a", i))
		forwarded[i](fmt.Sprintf("{%d}s 1-0 f v", i))
		direct[i](fmt.Sprintf("{%d}l a", i))
	}
}
