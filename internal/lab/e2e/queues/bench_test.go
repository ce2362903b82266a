package queues

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// eachServer runs a benchmark on Valkey, which syncs every write, on a single node, and on a proxy before that node.
func eachServer(b *testing.B, run func(b *testing.B, addr string)) {
	b.Run("valkey", func(b *testing.B) {
		run(b, e2e.StartRedisAs(b, "/opt/valkey/bin/valkey-server", "--appendonly", "yes", "--appendfsync", "always", "--maxclients", "11000"))
	})
	b.Run("node", func(b *testing.B) { run(b, e2e.StartCluster(b, lab.Config{Nodes: 1, Groups: 1}).Nodes[0].Addr) })
	b.Run("proxy", func(b *testing.B) {
		p, err := e2e.StartCluster(b, lab.Config{Nodes: 1, Groups: 1}).StartProxy(b.Context())
		e2e.NoError(b, err)
		defer p.Stop()
		run(b, p.Addr)
	})
}

type benchConn struct {
	*resp.Conn
	b *testing.B
}

func dial(b *testing.B, addr string) benchConn {
	conn, err := resp.Dialer{}.Dial(b.Context(), addr)
	e2e.NoError(b, err)
	b.Cleanup(func() { conn.Close() })
	return benchConn{conn, b}
}

func (c benchConn) send(line string) benchConn {
	_, err := c.Write([]byte(line + "\r\n"))
	e2e.NoError(c.b, err)
	return c
}

func (c benchConn) receive() string {
	v, err := c.Replies.Read()
	if err != nil || v.Kind == resp.Error {
		c.b.Fatal(v.Text, err)
	}
	return v.Text
}

// usage returns the server's processor time in seconds, and its resident bytes.
func (c benchConn) usage() (seconds, bytes float64) {
	info := c.send("INFO").receive()
	field := func(name string) (value float64) {
		_, rest, _ := strings.Cut(info, name+":")
		_, err := fmt.Sscan(rest, &value)
		e2e.NoError(c.b, err)
		return value
	}
	return field("used_cpu_sys") + field("used_cpu_user"), field("used_memory_rss")
}

// BenchmarkWaking times an XADD until the last of its blocked readers has the entry. It also reports what they cost while they wait.
func BenchmarkWaking(b *testing.B) {
	for _, n := range []int{1, 3000, 10_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) { eachServer(b, func(b *testing.B, addr string) { wake(b, addr, n) }) })
	}
}

func wake(b *testing.B, addr string, n int) {
	const read, idle = "XREAD BLOCK 0 STREAMS s ", 10 * time.Second
	writer, readers := dial(b, addr), make([]benchConn, n)
	_, empty := writer.usage()
	for i := range readers {
		readers[i] = dial(b, addr)
		readers[i].send("PING\r\n" + read + "0").receive()
	}
	time.Sleep(2 * time.Second)
	before, _ := writer.usage()
	time.Sleep(idle)
	after, resident := writer.usage()
	var waits []time.Duration
	for b.Loop() {
		began := time.Now()
		writer.send("XADD s * seat 4 state sold")
		for _, r := range readers {
			r.receive()
		}
		waits = append(waits, time.Since(began))
		id := writer.receive()
		for _, r := range readers {
			r.send(read + id)
		}
		time.Sleep(20*time.Millisecond + time.Duration(n)*400*time.Microsecond) // All must have blocked again.
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
	b.ReportMetric((after-before)/idle.Seconds()*100, "idle-cpu-%")
	b.ReportMetric((resident-empty)/1e6, "MB")
}
