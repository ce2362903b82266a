package torture

import (
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	timeoutShare = 0.05

	// A lossy connection hears replies only for its first moments. So a call's first
	// attempt mostly reaches the node and times out, and its retries may or may not.
	hearingMax     = 30 * time.Millisecond
	lossyAttempt   = 100 * time.Millisecond
	lossyDeadline  = 300 * time.Millisecond
	divertedFactor = 1.2 // makes up for the first attempts that are heard
)

// A losingStore takes the booking load. While losing, it sends a share of the
// calls through a client whose replies get lost.
type losingStore struct {
	sound, lossy *client.Client
	losing       atomic.Bool
	// Of the calls begun while losing:
	calls, timedOut, unknown atomic.Int64
}

func dialLossy(ctx context.Context, options client.Options) (c *client.Client, err error) {
	options.Timeout, options.AttemptTimeout = lossyDeadline, lossyAttempt
	dialer := resp.Dialer{TLS: options.TLS, Username: options.Username, Password: options.Password}
	options.TLS, options.Password = nil, "" // only the replies to commands are to be lost
	options.Dial = func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dialer.Dial(ctx, addr)
		return goingDeaf{conn, time.Now().Add(rand.N(hearingMax))}, err
	}
	for range 100 { // it loses the replies that it needs to start, too
		if c, err = client.Dial(ctx, options); err == nil {
			break
		}
	}
	return c, err
}

type goingDeaf struct {
	net.Conn
	at time.Time
}

func (c goingDeaf) Read(p []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(p); err != nil || time.Now().Before(c.at) {
			return n, err
		}
	}
}

func (s *losingStore) Go(call *client.Call) {
	if !s.losing.Load() {
		s.sound.Go(call)
		return
	}
	if s.calls.Add(1); rand.Float64() >= timeoutShare*divertedFactor {
		s.sound.Go(call)
		return
	}
	deadline := time.Now().Add(lossyAttempt/2 + rand.N(lossyDeadline-lossyAttempt/2)) // too soon for some to be retried
	s.lossy.Go(&client.Call{Command: call.Command, Caller: call.Caller, Deadline: deadline, Finished: func(diverted *client.Call) {
		if diverted.Attempts > 1 || diverted.Outcome != client.Done {
			s.timedOut.Add(1)
		}
		if diverted.Outcome == client.Unknown {
			s.unknown.Add(1)
		}
		call.Result = diverted.Result
		call.Finished(call)
	}})
}
