package queues

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// loseMajority kills one follower and pauses the other. So nobody can be elected without the leader's entries, and they must commit.
func (s site) loseMajority() (resume func()) {
	leader := s.leader()
	followers := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *lab.Node) bool { return n == leader })
	followers[0].Kill()
	followers[1].Pause()
	return followers[1].Resume
}

// eventually repeats a read until it has the given reply.
func (s site) eventually(send sender, line, want string) {
	s.t.Helper()
	e2e.Eventually(s.t, func() error {
		got, err := send(s.t.Context(), line)
		if err == nil && got != want {
			err = fmt.Errorf("%s got %q, and not %q", line, got, want)
		}
		return err
	})
}

// B1614. Each pop is logged while no follower answers, and commits once its client has left, or has been told UNCERTAIN.
func TestAPopThatCommitsTooLateGivesItsItemsBack(t *testing.T) {
	t.Parallel()
	const list, set = "RPUSH K a b c, LRANGE K 0 -1, a b c", "ZADD K -inf a 0.1 b 3 c, ZRANGE K 0 -1 WITHSCORES, a -inf b 0.1 c 3"
	kinds := map[string]string{
		"BLPOP {q}none K 0": list, "BRPOP K 0": list, "BLMPOP 0 2 {q}none K LEFT COUNT 2": list, "BLMPOP 0 1 K RIGHT COUNT 9": list,
		"BZPOPMIN K 0": set, "BZPOPMAX K 0": set, "BZMPOP 0 1 K MIN COUNT 9": set,
		"LPOP K": list, "RPOP K 2": list, "LMPOP 2 {q}none K LEFT COUNT 9": list, "ZPOPMIN K": set, "ZMPOP 1 K MAX COUNT 2": set,
	}
	for _, pause := range []time.Duration{700 * time.Millisecond, 2500 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			s := startSite(t)
			var pops, checks []func()
			impatient, hangUp := context.WithCancel(t.Context())
			for _, way := range [][2]string{{s.proxy.Addr, "1"}, {s.leader().Plain, "0"}, {s.leader().Addr, "0"}} {
				reader := s.over(s.proxy.Addr)
				s.start(reader, "SELECT "+way[1])("OK")
				for pop, kind := range kinds {
					key := strings.NewReplacer(" K ", fmt.Sprintf(" {q}%d ", len(pops)))
					steps, worker := strings.Split(key.Replace(kind), ", "), s.over(way[0])
					s.start(worker, "SELECT "+way[1])("OK")
					s.start(worker, steps[0])("3")
					pops = append(pops, func() { worker(impatient, key.Replace(pop)) })
					checks = append(checks, func() { s.eventually(reader, steps[1], steps[2]) })
				}
			}
			resume := s.loseMajority()
			for _, pop := range pops {
				go pop()
			}
			time.Sleep(pause - 300*time.Millisecond)
			hangUp()
			time.Sleep(300 * time.Millisecond)
			resume()
			s.start(s.goClient(s.Addrs()...), "SET {q}committed 1")("OK")
			for _, check := range checks {
				check()
			}
		})
	}
}

// B2044.
func TestAKeyThatIsGivenBackKeepsItsExpiry(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	reader := s.over(s.proxy.Addr)
	expectBack := func(key, count string) {
		s.eventually(reader, count, "1")
		if ttl := e2e.AskLeader(t, s.Cluster, "TTL", key).Int; ttl < 900 || ttl > 1000 {
			t.Errorf("%s has %d s to live", key, ttl)
		}
	}
	impatient, hangUp := context.WithCancel(t.Context())
	var pops, checks []func()
	for i, addr := range []string{s.proxy.Addr, s.leader().Plain, s.leader().Addr} {
		for j, kind := range [][4]string{{"RPUSH K a", "BRPOP K 0", "K a", "LLEN K"}, {"ZADD K 1 a", "BZMPOP 0 1 K MIN", "K a 1", "ZCARD K"}} {
			key, worker := strings.NewReplacer("K", fmt.Sprintf("{q}%d%d", i, j)).Replace, s.over(addr)
			fill := func() {
				s.start(worker, key(kind[0]))("1")
				s.start(worker, key("EXPIRE K 1000"))("1")
			}
			fill()
			s.start(worker, key(kind[1]))(key(kind[2]))
			fill()
			pops = append(pops, func() { worker(impatient, key(kind[1])) })
			checks = append(checks, func() { expectBack(key("K"), key(kind[3])) })
		}
	}
	waiter := s.over(s.proxy.Addr) // Its item comes only once it has blocked.
	go waiter(impatient, "BLPOP {q}late 0")
	s.awaitBlocked(1)
	pusher := s.over(s.leader().Addr)
	s.start(pusher, "MULTI")("OK")
	s.start(pusher, "RPUSH {q}late a")("QUEUED")
	s.start(pusher, "EXPIRE {q}late 1000")("QUEUED")
	pops, checks = append(pops, func() { pusher(t.Context(), "EXEC") }), append(checks, func() { expectBack("{q}late", "LLEN {q}late") })

	resume := s.loseMajority()
	for _, pop := range pops {
		go pop()
	}
	time.Sleep(2200 * time.Millisecond)
	hangUp()
	time.Sleep(300 * time.Millisecond)
	resume()
	s.start(s.goClient(s.Addrs()...), "SET {q}committed 1")("OK")
	for _, check := range checks {
		check()
	}
}

// B3016.
func TestAnItemWhoseKeyHasGotAnotherTypeIsKeptAside(t *testing.T) {
	t.Parallel()
	s := site{Cluster: e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 2, Plain: true}), t: t}
	node, item := s.Nodes[0], strings.Repeat("j", 1_000_000)
	for _, database := range []string{"0", "1"} {
		admin := s.over(node.Plain)
		s.start(admin, "SELECT "+database)("OK")
		for _, kind := range [][3]string{{"RPUSH jobs ", "BLPOP jobs 0", "LLEN tappet:undelivered:list:jobs"}, {"ZADD jobs 1 ", "BZPOPMIN jobs 0", "ZCARD tappet:undelivered:zset:jobs"}} {
			s.start(admin, kind[0]+item)("1")
			worker := s.dialNarrowly(node.Plain)
			_, err := fmt.Fprintf(worker, "SELECT %s\r\n%s\r\n", database, kind[1])
			e2e.NoError(t, err)
			s.eventually(admin, "EXISTS jobs", "0")
			s.start(admin, "SET jobs closed")("OK")
			worker.Close()
			s.eventually(admin, kind[2], "1")
			s.start(admin, "GETDEL jobs")("closed")
		}
	}
	e2e.Eventually(t, func() error {
		metrics, err := node.Fetch(t.Context(), "/metrics")
		if err == nil && !strings.Contains(string(metrics), "\ntappet_pops_undelivered_total 4\n") {
			err = errors.New("the metrics do not count four")
		}
		return err
	})
}

// B3017.
func TestAPopThatCannotBlockLosesNoItem(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	worker := s.over(s.proxy.Addr)
	s.start(worker, "RPUSH {q} job")("1")
	resume := s.loseMajority()
	if got, err := worker(t.Context(), "LPOP {q}"); !strings.Contains(fmt.Sprint(got, err), "UNCERTAIN") {
		t.Fatal("the pop got", got, err)
	}
	resume()
	s.start(s.goClient(s.Addrs()...), "SET {q}committed 1")("OK")
	s.eventually(worker, "LRANGE {q} 0 -1", "job")
}

// B3017. The replies to a pipeline's pops travel together, with those of other commands between them.
func TestThePopsOfAPipelineComeBackInTheirOrder(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	worker, err := resp.Dialer{}.Dial(t.Context(), s.proxy.Addr)
	e2e.NoError(t, err)
	defer worker.Close()
	worker.SetDeadline(time.Now().Add(time.Minute))
	expect := func(commands, want string) {
		t.Helper()
		_, err := io.WriteString(worker, strings.ReplaceAll(commands+", ", ", ", "\r\n"))
		e2e.NoError(t, err)
		for word := range strings.FieldsSeq(want) {
			v, err := worker.Replies.Read()
			if len(v.Items) == 1 {
				v = v.Items[0]
			}
			if err != nil || !strings.HasPrefix(v.Text, word) {
				t.Fatalf("%s got %v, %v in place of %s", commands, v, err, word)
			}
		}
	}
	reader := s.over(s.proxy.Addr)
	s.start(reader, "RPUSH {q} 1 2 3 a b c d")("7")
	expect("LPOP {q}, MULTI, LPOP {q}, EXEC, LPOP {q} 1", "1 OK QUEUED 2 3")
	resume := s.loseMajority()
	expect("LPOP {q}, MULTI, SET {q}seen 1, EXEC, LPOP {q} 2, RPOP {q}", "UNCERTAIN OK QUEUED UNCERTAIN UNCERTAIN UNCERTAIN")
	resume()
	s.eventually(reader, "GET {q}seen", "1")
	s.eventually(reader, "LRANGE {q} 0 -1", "a b c d")
}

// B1821. Each pop arrives together with the end of its connection's input, so the node cannot go by how long it has waited.
func TestAClientThatHangsUpAtOnceLosesNoItemAndOneThatOnlyStopsSendingGetsIt(t *testing.T) {
	t.Parallel()
	s := site{Cluster: e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Plain: true}), t: t}
	node, reader := s.Nodes[0], s.over(s.Nodes[0].Addr)
	for i, addr := range []string{node.Addr, node.Plain, node.Addr, node.Plain} {
		key, stays := fmt.Sprint("{q}", i), i >= 2
		s.start(reader, "RPUSH "+key+" a b")("2")
		worker, err := resp.Dialer{}.Dial(t.Context(), addr)
		e2e.NoError(t, err)
		defer worker.Close()
		_, err = worker.Do(t.Context(), "PING")
		e2e.NoError(t, err)
		worker.SetDeadline(time.Now().Add(time.Minute))
		socket := worker.Conn.(*net.TCPConn)
		raw, err := socket.SyscallConn()
		e2e.NoError(t, err)
		e2e.NoError(t, raw.Control(func(fd uintptr) { err = cork(fd) }))
		if err != nil {
			t.Skip("the end cannot be sent in the pop's packet:", err)
		}
		_, err = fmt.Fprintf(worker, "INCR %[1]sruns\r\nLPOP %[1]s\r\nLPOP %[1]s\r\n", key)
		e2e.NoError(t, err)
		if !stays {
			worker.Close()
			s.eventually(reader, "GET "+key+"runs", "1")
			s.eventually(reader, "LLEN "+key, "2")
			continue
		}
		socket.CloseWrite()
		if got, err := io.ReadAll(socket); string(got) != ":1\r\n$1\r\na\r\n$1\r\nb\r\n" {
			t.Errorf("the client got %q, %v", got, err)
		}
		s.start(reader, "LLEN "+key)("0")
	}
}

// cork sets Linux's TCP_CORK.
func cork(fd uintptr) error {
	const tcpCork = 3
	if runtime.GOOS != "linux" {
		return errors.ErrUnsupported
	}
	return syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpCork, 1)
}

// B1821. The proxy dies while its pop waits for a commit. That comes either before the leader's deadline, or after it.
func TestALeaderGivesBackWhatItCouldNotSendToADeadProxy(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{0, 2500 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			s := startSite(t)
			waiter, admin := s.over(s.proxy.Addr), s.over(s.leader().Addr)
			go waiter(t.Context(), "BLPOP {q} 0")
			s.awaitBlocked(1)
			resume := s.loseMajority()
			go admin(t.Context(), "RPUSH {q} job")
			time.Sleep(300 * time.Millisecond)
			s.proxy.Kill()
			time.Sleep(pause)
			resume()
			reader := s.goClient(s.Addrs()...)
			s.start(reader, "SET {q}committed 1")("OK")
			s.eventually(reader, "LRANGE {q} 0 -1", "job")
		})
	}
}

// The pop and the end of its connection arrive together, as if its client had only stopped sending.
func TestAPausedNodeGivesNoItemToAClientThatLeftMeanwhile(t *testing.T) {
	t.Parallel()
	s := site{Cluster: e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1, Plain: true}), t: t}
	node := s.Nodes[0]
	var workers []*resp.Conn
	for i, addr := range []string{node.Addr, node.Plain} {
		worker, err := resp.Dialer{}.Dial(t.Context(), addr)
		e2e.NoError(t, err)
		defer worker.Close()
		if v, err := worker.Do(t.Context(), "RPUSH", "{q}", "a"); v.Int != int64(i+1) {
			t.Fatal("the push got", v, err)
		}
		workers = append(workers, worker)
	}
	node.Pause()
	for _, worker := range workers {
		_, err := io.WriteString(worker, "BLPOP {q} 0\r\n")
		e2e.NoError(t, err)
		time.Sleep(300 * time.Millisecond)
		worker.SetDeadline(time.Now().Add(10 * time.Millisecond))
		if v, err := worker.Replies.Read(); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the node has not paused, and the pop got", v, err)
		}
		worker.Close()
	}
	node.Resume()
	time.Sleep(500 * time.Millisecond) // The pops must have had their chance.
	s.eventually(s.over(node.Addr), "LLEN {q}", "2")
}
