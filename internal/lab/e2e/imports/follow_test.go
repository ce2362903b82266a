package imports

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// A follower is a running `tappet import --follow`.
type follower struct {
	t     testing.TB
	cmd   *exec.Cmd
	input io.Writer
	ended chan struct{} // It is closed once all of the output has been read.

	mu  sync.Mutex
	out strings.Builder
}

// follow returns once the import has begun to follow.
func follow(t *testing.T, c *lab.Cluster, source string, flags ...string) *follower {
	f := startFollower(t, c, source, flags...)
	f.await("s behind")
	return f
}

func startFollower(t testing.TB, c *lab.Cluster, source string, flags ...string) *follower {
	return startFollowerAt(t, c.URL(c.Nodes[0].Addr), source, flags...)
}

func startFollowerAt(t testing.TB, target, source string, flags ...string) *follower {
	f := &follower{t: t, ended: make(chan struct{})}
	f.cmd = exec.CommandContext(t.Context(), e2e.Binary, append([]string{"import", "--follow", source, target}, flags...)...)
	output, err := f.cmd.StdoutPipe()
	e2e.NoError(t, err)
	f.cmd.Stderr = f.cmd.Stdout
	f.input, err = f.cmd.StdinPipe()
	e2e.NoError(t, err)
	e2e.NoError(t, f.cmd.Start())
	go func() {
		defer close(f.ended)
		for lines := bufio.NewScanner(output); lines.Scan(); {
			f.mu.Lock()
			fmt.Fprintln(&f.out, lines.Text())
			f.mu.Unlock()
		}
	}()
	return f
}

func (f *follower) said() string {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.out.String()
}

func (f *follower) await(text string) {
	f.t.Helper()
	e2e.Eventually(f.t, func() error {
		if out := f.said(); !strings.Contains(out, text) {
			return fmt.Errorf("it has not said %q:\n%s", text, out)
		}
		return nil
	})
}

func (f *follower) finish() error {
	_ = f.cmd.Process.Signal(syscall.SIGUSR1) // It may have failed already.
	return f.wait()
}

func (f *follower) wait() error {
	<-f.ended
	if err := f.cmd.Wait(); err != nil {
		return fmt.Errorf("%w:\n%s", err, f.said())
	}
	return nil
}

func (s side) await(want string, words ...string) {
	s.t.Helper()
	e2e.Eventually(s.t, func() error {
		if got := strings.Join(flatten(s.do(words...)), " "); got != want {
			return fmt.Errorf("%q gives %q, and not %q", words, got, want)
		}
		return nil
	})
}

func wantSameIn(t *testing.T, source, target side, databases ...string) {
	t.Helper()
	for _, db := range databases {
		source.do("SELECT", db)
		target.do("SELECT", db)
		wantSame(t, source.dump(), target.dump())
	}
}

// churn changes keys of every type, and the groups of a stream.
const churn = `
	local i = tonumber(ARGV[1])
	redis.call('set', 'seat:' .. i % 300, i, 'ex', 5400) redis.call('del', 'seat:' .. i * 7 % 300) redis.call('incr', 'sold')
	redis.call('hset', 'big:hash', i % 4000, i) redis.call('sadd', 'party:' .. i % 50, i) redis.call('zincrby', 'zset', 1, i % 9)
	redis.call('lmove', 'big:list', 'big:list', 'left', 'right')
	local id = redis.call('xadd', 'orders', 'maxlen', 200, '*', 'n', i)
	redis.call('xreadgroup', 'group', 'g', 'c' .. i % 3, 'streams', 'orders', '>')
	if i % 10 > 0 then redis.call('xack', 'orders', 'g', id) end`

func TestABusyValkeyMovesInAndOutAgain(t *testing.T) {
	t.Parallel()
	const jobs = "../queues/testdata/"
	if _, err := os.Stat(jobs + "node_modules"); err != nil {
		e2e.Missing(t, fmt.Errorf("%w; run npm install there", err))
	}
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 3})
	source.run("SELECT 2" + everyType + "\nSELECT 0" + everyType + "\nXGROUP CREATE orders g 0 MKSTREAM")
	source.do("EVAL", large, "0")
	stopQueue := e2e.StartProgram(t, "node", "testdata/queue.mjs", "work", "redis://"+addr)
	var stopped atomic.Bool
	var writing sync.WaitGroup
	defer writing.Wait()
	defer stopped.Store(true)
	writer := connect(t, resp.Dialer{}, addr)
	writing.Go(func() {
		for i := 0; !stopped.Load(); i++ {
			if _, err := writer.Do(t.Context(), "EVAL", churn, "0", fmt.Sprint(i)); err != nil {
				t.Error(err)
				return
			}
			time.Sleep(time.Millisecond)
		}
	})
	source.await("1", "EXISTS", "bull:mail:completed")

	f := follow(t, c, addr, "--into", "bull:*=1")
	f.await(`"big:list" is large and busy`)
	c.Nodes[1].Kill()
	target.do("SELECT", "1")
	target.await("1", "EXISTS", fmt.Sprint("bull:mail:job", source.do("ZCARD", "bull:mail:completed").Int+200))
	added := strings.TrimSpace(stopQueue())
	stopped.Store(true)
	writing.Wait()
	fmt.Fprintln(f.input)
	e2e.NoError(t, f.wait())
	t.Log(f.said())
	for _, s := range []side{source, target} { // These last for 2 s at most, and would expire in the middle of a dump.
		s.await("", "KEYS", "bull:mail:*:lock")
		s.await("0", "EXISTS", "bull:mail:stalled-check")
	}
	want, got := source.dump(), target.dump()
	target.do("SELECT", "0")
	for key, value := range target.dump() {
		if got[key] = value; strings.HasPrefix(key, "bull:") {
			t.Fatalf("%q is in database 0", key)
		}
	}
	wantSame(t, want, got)
	wantSameIn(t, source, target, "2")

	outAddr := e2e.StartRedisAs(t, valkey)
	mustExport(t, c, outAddr, "and 0 could not be copied", "--into", "1/bull:*=0")
	wantSameIn(t, source, connect(t, resp.Dialer{}, outAddr), "0", "2")

	// The jobs that were waiting or active at the switch run on Tappet.
	if fmt.Sprint(source.do("ZCARD", "bull:mail:completed").Int) == added {
		t.Error("no job was left waiting")
	}
	if ran := strings.TrimSpace(e2e.StartProgram(t, "node", "testdata/queue.mjs", "drain", "redis://"+c.Nodes[0].Plain+"/1")()); ran != added {
		t.Errorf("%s jobs were added, and %s have completed", added, ran)
	}
}

// Each of these changes is the last, so only the comparison at the end can find it.
func TestChangesThatTheSourceDoesNotNameAreFollowed(t *testing.T) {
	t.Parallel()
	for name, program := range map[string]string{"Redis 7": "redis-server", "Redis 8": redis8, "Valkey": valkey} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			addr := e2e.StartRedisAs(t, program)
			source := connect(t, resp.Dialer{}, addr)
			c, target := startTarget(t, lab.Config{Nodes: 1})
			source.run("SELECT 1\nSET other v\nSELECT 0" + everyType + "\nXADD bare 1-1 f v")
			source.run("ACL SETUSER mover on >secret ~* +@read +info +select +client|id +client|tracking +subscribe +ping &__redis__:invalidate")
			for _, change := range []string{
				"XACK jobs mail 3-1", "XREADGROUP GROUP late dan STREAMS jobs >", "XCLAIM jobs mail eve 0 5-1", "XAUTOCLAIM jobs late fay 0 0",
				"XGROUP SETID jobs late 0", "XGROUP CREATECONSUMER empty g gus", "XGROUP DELCONSUMER jobs mail ann", "XGROUP DESTROY jobs late",
				"XSETID bare 9-9", "XGROUP CREATE bare g 0", "SWAPDB 0 1",
			} {
				f := follow(t, c, "redis://mover:secret@"+addr)
				source.run(change)
				e2e.NoError(t, f.finish())
				t.Log(change)
				wantSameIn(t, source, target, "1", "0")
			}
		})
	}
}

func TestAFollowerMakesUpForWhatItHasMissed(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run(everyType)
	f := follow(t, c, addr)
	for i, loss := range []string{"CLIENT KILL TYPE pubsub", "CLIENT KILL TYPE normal", "FLUSHALL"} {
		source.run(fmt.Sprintf("MULTI\n%s\nSET seat %d\nDEL hash\nRPUSH list %[2]d\nEXEC", loss, i))
		target.await(fmt.Sprint(i), "GET", "seat")
	}
	source.run("SELECT 7\nSET seat far\nSET brief v PX 1\nSET moved v\nMOVE moved 0")
	e2e.NoError(t, f.finish())
	wantSameIn(t, source, target, "0", "7")
	for _, want := range []string{"names its changes was lost", "has flushed a database", "4 keys are verified to be equal"} {
		f.await(want)
	}
}

func TestAFollowerFailsAndKeepsItsCopiesIfItsSourceMayHaveLostKeys(t *testing.T) {
	t.Parallel()
	host, port, _ := net.SplitHostPort(e2e.StartRedisAs(t, valkey, "--repl-diskless-sync-delay", "0"))
	for want, harm := range map[string]string{
		"has evicted keys":               "CONFIG SET maxmemory 1",
		"has restarted or been replaced": "DEBUG CRASH-AND-RECOVER",
		"its master has restarted":       "REPLICAOF " + host + " " + port,
	} {
		t.Run(harm[:5], func(t *testing.T) {
			t.Parallel()
			addr := e2e.StartRedisAs(t, valkey, "--maxmemory-policy", "volatile-lru", "--enable-debug-command", "yes")
			source := connect(t, resp.Dialer{}, addr)
			c, target := startTarget(t, lab.Config{Nodes: 1})
			source.run("SET hold ann EX 5400")
			f := follow(t, c, addr)
			_, _ = source.Do(t.Context(), strings.Fields(harm)...) // A crash does not answer.
			e2e.FailWith(t, f.finish(), want)
			target.await("ann", "GET", "hold")
		})
	}
}

func TestAFollowerHearsEveryShardAndFailsIfASlotMoves(t *testing.T) {
	t.Parallel()
	nodes, addrs := startShards(t)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	f := follow(t, c, "redis://:p%40ss@"+addrs[0])
	nodes[0].run("SET {b}seat bob")
	nodes[1].run("DEL {a}queue")
	target.await("bob", "GET", "{b}seat")
	target.await("0", "EXISTS", "{a}queue")
	nodes[0].do("CLUSTER", "SETSLOT", "1", "MIGRATING", nodes[1].do("CLUSTER", "MYID").Text)
	e2e.FailWith(t, f.finish(), "slots have moved")
}

func TestAFollowerListsWhatItCannotCopyOrMustNotOverwrite(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("HSET train 4A sold 4B held\nHSET held a 1\nHSET mended a 1\nHEXPIRE mended 900 FIELDS 1 a\nSET seat free\nSET refund sold\nSET same v")
	target.run("SET same v")
	f := follow(t, c, addr)
	target.run("SET seat sold\nSET refund resold")
	source.do("HSET", "train", "4C", strings.Repeat("v", 1<<20+1))
	source.run("HEXPIRE held 900 FIELDS 1 a\nHPERSIST mended FIELDS 1 a\nSET seat held\nDEL refund\nSET same newer")
	f.await(`cannot copy db0 "train": it has a value`)
	err := f.finish()
	for _, want := range []string{"\ndb0 \"train\": it has", "\ndb0 \"seat\": the target has another", "\ndb0 \"refund\": the source has deleted", "3 keys are verified to be equal, and 3 could not"} {
		e2e.FailWith(t, err, want)
	}
	target.await("sold resold newer", "MGET", "seat", "refund", "same")
}

func TestAFollowerDoesNotFinishWhileAWriterIsLeft(t *testing.T) {
	t.Parallel()
	addr := e2e.StartRedisAs(t, valkey)
	source := connect(t, resp.Dialer{}, addr)
	c, target := startTarget(t, lab.Config{Nodes: 1})
	source.run("SET forgotten 0")
	// The write comes in each round, so no pause of this test can make the source seem still.
	var stopped atomic.Bool
	writer := connect(t, resp.Dialer{}, addr)
	f := follow(t, c, stepping(t, addr, func(_ int, args []string) {
		if args[0] == "PING" && !stopped.Load() {
			_, _ = writer.Do(t.Context(), "INCR", "forgotten") // The comparison below shows whether it ran.
		}
	}))
	fmt.Fprintln(f.input)
	f.await(`still being written to, as at "forgotten"`)
	stopped.Store(true)
	e2e.NoError(t, f.wait())
	wantSame(t, source.dump(), target.dump())
}
