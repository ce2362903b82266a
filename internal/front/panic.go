package front

import (
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harrowgate/tappet/internal/core/command"
)

// A client whose node has died takes its request to the next one, so no request may end a process. See command.SurvivePanics.

const errTaskPanicked command.Failure = "UNCERTAIN this request met a bug in Tappet, and may have done a part of its work; please report it, with the node's log"

// panicLog keeps a request that is sent again and again from filling the disk.
var panicLog = rate.Sometimes{First: 10, Interval: 10 * time.Second}

// latestServer has the log of this process, if that serves clients.
var latestServer atomic.Pointer[Server]

func init() {
	command.SurvivePanics(func(fault any) {
		if latestServer.Load() == nil {
			panic(fault)
		}
		latestServer.Load().reportPanic(fault)
	})
}

// reportPanic must run on the stack that has panicked.
func (s *Server) reportPanic(fault any) {
	panicLog.Do(func() { s.config.Log.Error("a request met a bug", "panic", fault, "stack", string(debug.Stack())) })
}

// closeIfPanicked is deferred in a connection's go, after which there is no telling which replies it is owed.
func (c *conn) closeIfPanicked() {
	if fault := recover(); fault != nil {
		if c.server.reportPanic(fault); c.phase != closed {
			c.end(dropped)
		}
	}
}

func (t task) run(cmd *row, args [][]byte) (text []byte, err error) {
	defer func() {
		if fault := recover(); fault != nil {
			t.reportPanic(fault)
			err = errTaskPanicked
		}
	}()
	if err := t.authorizeUse(cmd, args); err != nil {
		return nil, err
	}
	return cmd.slow(t, args)
}
