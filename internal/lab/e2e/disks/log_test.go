package disks

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/resp"
)

// Its standard error may be a file on a disk that hangs, or a pipe to a collector that has stopped.
func TestANodeThatCannotLogStillAnswers(t *testing.T) {
	t.Parallel()
	name := filepath.Join(t.TempDir(), "pipe")
	e2e.NoError(t, syscall.Mkfifo(name, 0o600))
	pipe, err := syscall.Open(name, os.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	e2e.NoError(t, err)
	defer syscall.Close(pipe)

	c := e2e.StartCluster(t, lab.Config{Nodes: 3, Groups: 1})
	n := c.Nodes[0]
	n.Kill()
	file := n.Log
	n.Log = name
	e2e.NoError(t, n.Start())
	n.Log = file
	e2e.NoError(t, c.WaitServing(t.Context()))
	for err == nil {
		_, err = syscall.Write(pipe, []byte{'\n'})
	}

	c.Nodes[1].Kill()
	c.Nodes[2].Kill()
	time.Sleep(time.Second) // it says that it avoids leading
	ctx, cancel := context.WithTimeout(t.Context(), 5*group.Deadline)
	defer cancel()
	e2e.NoError(t, e2e.Attempt(ctx, resp.Dialer{}, n.Addr, "PING"))
}
