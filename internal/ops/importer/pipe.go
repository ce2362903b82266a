package importer

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// silenceMax is how long a Redis may owe a reply.
const silenceMax = 30 * time.Second

// A lostError says that a connection to a Redis has failed, or that it cannot serve just now. Another try may succeed.
type lostError struct{ error }

func (e lostError) Unwrap() error { return e.error }

// isRefusal reports whether a server has answered with an error that will not pass by itself.
func isRefusal(err error) bool {
	said, answered := errors.AsType[resp.ServerError](err)
	code, _, _ := strings.Cut(string(said), " ")
	passes := slices.Contains([]string{"BUSY", "LOADING", "CLUSTERDOWN", "TRYAGAIN"}, code) || strings.HasPrefix(string(said), "ERR max number of clients")
	return answered && !passes
}

// A pipe is a connection to a Redis. The questions that many goroutines ask meanwhile go out together, as one bundle.
type pipe struct {
	conn   *resp.Conn
	of     *redis
	addr   string
	origin origin // Each bundle checks this, since a server keeps its connections when it takes over another's keys.

	hasWork chan struct{}
	places  chan struct{} // It has an item for each bundle that is unanswered.
	stopped chan struct{}

	mu        sync.Mutex
	gathering *bundle
	sent      []*bundle
	err       error
}

// bundlesMax lets the server work on one bundle while the replies to another are read.
const bundlesMax = 3

type bundle struct {
	commands [][]byte
	count    int
	replies  []resp.Value
	err      error
	answered chan struct{}
}

var originCheck = resp.AppendCommand(nil, "INFO", "replication")

func newPipe(conn *resp.Conn, of *redis, addr string, at origin) *pipe {
	p := &pipe{conn: conn, of: of, addr: addr, origin: at, hasWork: make(chan struct{}, 1), places: make(chan struct{}, bundlesMax), stopped: make(chan struct{})}
	go func() { p.fail(p.send()) }()
	go func() { p.fail(p.receive()) }()
	return p
}

func (p *pipe) do(ctx context.Context, _ string, commands ...words) ([]resp.Value, error) {
	q := []question{{commands: commands}}
	err := p.doAll(ctx, q)
	return q[0].replies, err
}

func (p *pipe) doAll(_ context.Context, questions []question) error {
	var text []byte
	count := 0
	for _, q := range questions {
		for _, c := range q.commands {
			text = resp.AppendCommand(text, c...)
		}
		if count += len(q.commands); count == len(q.commands) {
			text = slices.Grow(text, (len(questions)-1)*len(text)*5/4) // The questions are mostly alike.
		}
	}
	p.mu.Lock()
	if p.err != nil {
		defer p.mu.Unlock()
		return p.err
	}
	b := p.gathering
	if b == nil {
		b = &bundle{answered: make(chan struct{})}
		p.gathering = b
		p.hasWork <- struct{}{}
	}
	first := b.count
	b.commands, b.count = append(b.commands, text), first+count
	p.mu.Unlock()

	if <-b.answered; b.err != nil {
		return b.err
	}
	for i := range questions {
		questions[i].replies = b.replies[first:][:len(questions[i].commands)]
		first += len(questions[i].commands)
	}
	return nil
}

func (p *pipe) send() error {
	for {
		select {
		case <-p.hasWork:
		case <-p.stopped:
			return nil
		}
		select {
		case p.places <- struct{}{}:
		case <-p.stopped:
			return nil
		}
		runtime.Gosched() // Those who are about to ask join this bundle.
		p.mu.Lock()
		b := p.gathering
		if p.gathering = nil; b != nil {
			p.sent = append(p.sent, b)
			p.setDeadline()
		}
		p.mu.Unlock()
		if b == nil {
			return nil
		}
		if _, err := p.conn.Write(slices.Concat(append(b.commands, originCheck)...)); err != nil {
			return p.of.lost(p.addr, err)
		}
	}
}

// setDeadline needs the lock.
func (p *pipe) setDeadline() {
	var deadline time.Time
	if len(p.sent) > 0 {
		deadline = time.Now().Add(silenceMax)
	}
	p.conn.SetDeadline(deadline)
}

// receive reads even while nothing is owed, so that a pipe which the server has closed is replaced before it is used.
func (p *pipe) receive() error {
	for {
		reply, err := p.conn.Replies.Read()
		p.mu.Lock()
		count := -1
		if len(p.sent) > 0 {
			count = p.sent[0].count
		}
		p.mu.Unlock()
		if err == nil && count < 0 {
			err = fmt.Errorf("it said %.100q unasked", reply.Text)
		}
		replies := make([]resp.Value, 0, max(count, 0))
		for err == nil && len(replies) < count {
			replies = append(replies, reply)
			reply, err = p.conn.Replies.Read()
		}
		switch {
		case err != nil:
			return p.of.lost(p.addr, err)
		case reply.Kind == resp.Error:
			return p.of.lost(p.addr, resp.ServerError(reply.Text))
		case upstreamIn(reply.Text) != p.origin.upstream:
			return errRestarted(p.of.role)
		}
		p.mu.Lock()
		if p.err == nil {
			p.sent[0].replies = replies
			close(p.sent[0].answered)
			p.sent = p.sent[1:]
			p.setDeadline()
			<-p.places
		}
		p.mu.Unlock()
	}
}

// fail gives the error to all who wait, and to all who ask later.
func (p *pipe) fail(err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err != nil {
		return
	}
	p.err = err
	p.conn.Close()
	close(p.stopped)
	for _, b := range append(p.sent, p.gathering) {
		if b != nil {
			b.err = err
			close(b.answered)
		}
	}
	p.sent, p.gathering = nil, nil
}

func (p *pipe) isBroken() bool {
	select {
	case <-p.stopped:
		return true
	default:
		return false
	}
}

var errClosed = errors.New("it was interrupted")

// transact runs commands at one instant. It returns no replies if a watched key has changed.
func (p *pipe) transact(ctx context.Context, commands []words) ([]resp.Value, error) {
	all := append(append(append(make([]words, 0, len(commands)+2), words{"MULTI"}), commands...), words{"EXEC"})
	replies, err := p.do(ctx, "", all...)
	for _, r := range replies {
		if r.Kind == resp.Error {
			return nil, errorOf(r.Text)
		}
	}
	if err != nil {
		return nil, err
	}
	return replies[len(replies)-1].Items, nil
}
