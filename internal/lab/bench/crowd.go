package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/lab/load"
	"github.com/harrowgate/tappet/internal/net/tcp"
	"github.com/harrowgate/tappet/internal/resp"
)

// A crowd is clients that all connect a third of the way through a run, and all hang up at two thirds.
// They are a process of their own, at the lowest priority, so that their handshakes do not delay the generator.

// A CrowdJob is what that process reads from its input. It writes how long each client took to get its first answer, and ends when its input does.
type CrowdJob struct {
	Clients int
	Addrs   []string
	Login   Login
	At      time.Time
}

// sendCrowd runs that process, whose command is argv.
func sendCrowd(ctx context.Context, argv []string, job CrowdJob, leavesAt time.Time) (arrivals load.Waits, _ error) {
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Stderr = os.Stderr
	in, inErr := cmd.StdinPipe()
	out, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, startIdle(cmd)); err != nil {
		return arrivals, err
	}
	err := json.NewEncoder(in).Encode(job)
	pause.Until(ctx, leavesAt)
	in.Close()
	if err = errors.Join(err, json.NewDecoder(out).Decode(&arrivals), cmd.Wait()); err != nil {
		return arrivals, fmt.Errorf("the crowd: %w", err)
	}
	return arrivals, nil
}

// BeCrowd is the life of that process. It leaves the connections open, so that the kernel closes them together when the process ends.
func BeCrowd(ctx context.Context, in io.Reader, out io.Writer) error {
	var job CrowdJob
	if err := json.NewDecoder(in).Decode(&job); err != nil {
		return err
	}
	access, err := job.Login.open()
	if err != nil {
		return err
	}
	var mu sync.Mutex
	var arrivals load.Waits
	conns := make([]*resp.Conn, job.Clients)
	for i := range conns {
		go func() {
			addr := job.Addrs[i%len(job.Addrs)]
			conn, err := access.Open(ctx, &lateConn{ctx: ctx, addr: addr, at: job.At}, addr)
			var said resp.Value
			if err == nil {
				said, _ = conn.Do(ctx, "PING")
			}
			mu.Lock()
			defer mu.Unlock()
			if conns[i] = conn; said.Text == "PONG" {
				arrivals.Add(time.Since(job.At))
			}
		}()
	}
	_, _ = io.Copy(io.Discard, in) // However it ends, it is time to leave.
	mu.Lock()
	defer mu.Unlock()
	arrivals.Failed = int64(len(conns)) - arrivals.Answered()
	return json.NewEncoder(out).Encode(arrivals)
}

// A lateConn connects at its first write, and not before a set time. So all the hellos of TLS are ready by then, as they would be on many machines.
type lateConn struct {
	net.Conn
	ctx  context.Context
	addr string
	at   time.Time
}

func (c *lateConn) Write(p []byte) (n int, err error) {
	if c.Conn == nil {
		pause.Until(c.ctx, c.at)
		if c.Conn, err = tcp.Dial(c.ctx, c.addr); err != nil {
			return 0, err
		}
	}
	return c.Conn.Write(p)
}

func (c *lateConn) SetDeadline(time.Time) error { return nil }

func (c *lateConn) Close() error {
	if c.Conn == nil {
		return nil
	}
	return c.Conn.Close()
}
