package slow

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// Other programs have nearly all of the node's core. Each request comes on a new connection, as from pools whose others all wait.
func TestAStarvedNodeAnswersARushOfConnectionsInTime(t *testing.T) {
	known.Sometimes(t, 119, `\d+ requests had no answer`)
	const requests, pace, patience = 12_000, 600 * time.Microsecond, 3 * time.Second
	e2e.RequireTool(t, "taskset")
	var allowed unix.CPUSet
	e2e.NoError(t, unix.SchedGetaffinity(0, &allowed))
	core := 0
	for ; allowed.Count() > 1 || !allowed.IsSet(core); core++ { // It takes the last, as package strangers may have taken the first few.
		allowed.Clear(core)
	}
	n := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1}).Nodes[0]
	_ = exec.Command("taskset", "-acp", fmt.Sprint(core), fmt.Sprint(n.PID())).Run() // a thread may end meanwhile
	e2e.NoError(t, unix.Setpriority(unix.PRIO_PGRP, n.PID(), 19))
	for range 3 {
		hog := &lab.Process{Log: filepath.Join(t.TempDir(), "log"), Argv: []string{"taskset", "-c", fmt.Sprint(core), "sh", "-c", "while :; do :; done"}}
		e2e.NoError(t, hog.Start())
		defer hog.Kill()
	}

	var all sync.WaitGroup
	var late atomic.Int64
	for i, start := 0, time.Now(); i < requests && late.Load() == 0; i++ {
		time.Sleep(time.Until(start.Add(time.Duration(i) * pace)))
		all.Go(func() {
			conn, err := net.DialTimeout("tcp", n.Addr, time.Second)
			if err != nil {
				return
			}
			defer conn.Close()
			conn.(*net.TCPConn).SetLinger(0)
			conn.SetDeadline(time.Now().Add(patience))
			io.WriteString(conn, "GET seat\r\n")
			if _, err := conn.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
				late.Add(1)
			}
		})
	}
	if all.Wait(); late.Load() > 0 {
		t.Errorf("%d requests had no answer within %v, not even an error", late.Load(), patience)
	}
}
