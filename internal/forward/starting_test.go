package forward

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/tcp/tcptest"
	"github.com/harrowgate/tappet/internal/resp"
)

// startingRig is a node that has yet to read its disk.
func startingRig(t *testing.T) *rig {
	r := newRig(t, func(attempt) string { return "+done\r\n" })
	r.cluster.Store("")
	return r
}

func TestOnlyAJobQueueWaitsForItsNodeToStart(t *testing.T) {
	t.Parallel()
	r := startingRig(t)
	var queues []user
	for _, command := range []string{"LPUSH q job", "BRPOP q 1", "EVAL return 1 q"} {
		u := r.send("SELECT 1", command)
		u.expect("OK")
		queues = append(queues, u)
	}
	r.send("SELECT 0", "INCR n").expect("OK", "NOTDONE")
	r.cluster.Store("test")
	for _, u := range queues {
		u.expect("done")
	}
}

// B1822. For a moment after it has read its disk, a node takes itself for cut off.
func TestAJobQueueWaitsUntilItsNodeHasHeardItsPeers(t *testing.T) {
	t.Parallel()
	r := newRigAt(t, new(front.Plain), nil, func(attempt) string { return "+done\r\n" })
	r.trouble.Store("CLUSTERDOWN this node is cut off")
	queue := r.send("SELECT 1")
	queue.expect("OK")
	queue.send("LPUSH q job")
	r.send("INCR n").expect("CLUSTERDOWN")
	time.Sleep(100 * time.Millisecond)
	r.trouble.Store("")
	queue.expect("done")
	r.trouble.Store("CLUSTERDOWN this node is cut off")
	queue.send("LPUSH q job").expect("CLUSTERDOWN")
}

func TestAWriteThatAwaitsTheStartIsDroppedOnceItsClientHasLeft(t *testing.T) {
	t.Parallel()
	u := startingRig(t).send("SELECT 1", "LPUSH q job")
	u.Conn.Conn.(*net.TCPConn).CloseWrite()
	u.SetDeadline(time.Now().Add(15 * time.Second))
	u.expect("OK", "NOTDONE this node is starting", "EOF")
}

func TestAWriteThatAwaitsTheStartIsNotRunByAnotherCluster(t *testing.T) {
	t.Parallel()
	r := startingRig(t)
	u := r.send("AUTH "+clusterid.Password(strings.Repeat("b", len(clusterID)), ""), "SELECT 1", "LPUSH q job")
	u.expect("OK", "OK")
	r.cluster.Store(clusterID)
	if v, err := u.Replies.Read(); v.Kind != resp.Error {
		t.Fatalf("it got %q, %v", v.Text, err)
	}
}

// B1703. The transaction's EXEC waits for the write before it, since it has keys in two slots.
func TestAStoppingForwarderFinishesThePipelinesThatItHasBegun(t *testing.T) {
	t.Parallel()
	arrived, stopped := make(chan struct{}, 100), make(chan struct{})
	r := newRig(t, func(attempt) string {
		arrived <- struct{}{}
		<-stopped
		return "+done\r\n"
	})
	whole, idle, split := r.send("INCR a", "MULTI", "INCR a", "INCR b", "EXEC"), r.send("PING"), r.send("MULTI", "INCR a")
	idle.expect("PONG")
	split.expect("OK", "QUEUED")
	<-arrived
	r.stop()
	idle.expect("EOF")
	close(stopped)
	split.send("EXEC").expect("done", "EOF")
	whole.expect("done", "OK", "QUEUED", "QUEUED", "done", "EOF")
}

// B1720.
func TestAStoppingProxyLetsAWorkerFinishItsJobAndGivesItNoOther(t *testing.T) {
	t.Parallel()
	leader, port := startLeader(t, new(leaderState), func(attempt) string { return "+done\r\n" }), tcptest.Listen(t)
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() {
		Proxy{Cluster: client.Options{Addrs: []string{leader.Addr().String()}}, Log: slog.New(slog.DiscardHandler)}.Serve(ctx, port)
	})
	t.Cleanup(serving.Wait)
	r := &rig{t: t, addr: port.Addr().String(), stop: stop}
	login := "AUTH app " + clusterid.Password(clusterID, "secret")
	worker, idle := r.send(login, "SELECT 1", "BLPOP q 5"), r.send(login, "SELECT 1")
	worker.expect("OK", "OK", "done")
	idle.expect("OK", "OK")
	r.stop()
	for err := error(nil); err == nil; { // The stop has begun once a pop is held back.
		idle.SetDeadline(time.Now().Add(100 * time.Millisecond))
		_, err = idle.send("BLPOP q 5").Replies.Read()
	}
	r.send(login, "SELECT 1", "HSET job status finished").expect("OK", "OK", "done") // RQ does each job in a new process.
	worker.asksForAJobInVain("BLPOP q 5")
}

// B1720. This is Sidekiq's poller with a backlog, so it is never quiet.
func TestAStoppingForwarderLetsAScheduledJobThatWasTakenBeQueued(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(attempt) string { return "+done\r\n" })
	u := r.send("SELECT 1", "EVAL return 1 schedule")
	u.expect("OK", "done")
	for r.stop(); ; {
		time.Sleep(10 * time.Millisecond)
		u.send("LPUSH queue job").expect("done")
		if _, err := u.send("EVAL return 1 schedule").Replies.Read(); err != nil {
			return
		}
	}
}

// An idle worker of RQ reconnects a second after its node has stopped, and exits if its heartbeat then gets an error.
func TestANumberedDatabaseWaitsForItsNodeToStartWithinItsPatience(t *testing.T) {
	t.Parallel()
	r := newRigAt(t, new(front.Plain), nil, func(attempt) string { return "+done\r\n" })
	r.cluster.Store("")
	r.send("SELECT 1", "INCR n").expect("OK", "EOF")
	u := r.send("SELECT 1", "EXPIRE worker 480")
	u.expect("OK")
	r.cluster.Store("test")
	u.expect("done")
}

// B3620. Celery sends PING on each new connection, and exits after an error.
func TestOnlyAPingInDatabaseZeroIsAHealthCheck(t *testing.T) {
	r := newRig(t, func(attempt) string { return "+OK\r\n" })
	r.trouble.Store("CLUSTERDOWN this node is starting")
	r.send("PING", "SELECT 1", "PING").expect("NOTDONE this node is starting", "OK", "PONG")
}
