package importer

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A pipe is a connection to a shard, on which the commands of many goroutines are pipelined.
type pipe struct {
	asked  chan *question
	broken context.Context // Its cause says why.
	close  func()
	// If origin is set, each question checks it, since a server keeps its connections when it takes over another's keys.
	origin origin
}

type question struct {
	commands []words
	replies  []resp.Value
	answered chan struct{}
}

func (s Source) open(ctx context.Context, at shard) (*pipe, error) {
	dialing, cancel := context.WithTimeout(ctx, sourcePatience)
	defer cancel()
	conn, err := resp.Dialer{TLS: s.TLS}.Dial(dialing, at.addr)
	if err != nil {
		return nil, fmt.Errorf("cannot reach the source at %s: %w", at.addr, err)
	}
	if s.Password != "" {
		_, err = conn.Do(dialing, slices.DeleteFunc(words{"AUTH", s.Username, s.Password}, func(w string) bool { return w == "" })...)
	}
	if err == nil && at.origin.process != "" { // A later restart breaks the connection.
		var info resp.Value
		if info, err = conn.Do(dialing, "INFO"); err == nil && originIn(info.Text) != at.origin {
			conn.Close()
			return nil, errRestarted
		}
	}
	if err == nil && at.database != 0 {
		_, err = conn.Do(dialing, "SELECT", strconv.Itoa(at.database))
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("the source at %s: %w", at.addr, err)
	}
	conn.Replies.StringBytesMax = command.ValueBytesMax + 1 // That is enough to refuse its key.
	broken, breakOff := context.WithCancelCause(ctx)
	context.AfterFunc(broken, func() { conn.Close() })
	p := &pipe{make(chan *question, workers), broken, func() { breakOff(net.ErrClosed) }, at.origin}
	sent := make(chan *question, workers+1) // Each worker, and the scan, asks one question at a time.
	for _, half := range []func(*resp.Conn, chan *question) error{p.send, p.receive} {
		go func() { breakOff(fmt.Errorf("lost the source at %s: %w", at.addr, half(conn, sent))) }()
	}
	return p, nil
}

func (p *pipe) send(conn *resp.Conn, sent chan *question) error {
	for out := bufio.NewWriter(conn); ; {
		select {
		case q := <-p.asked:
			sent <- q
			for _, command := range q.commands {
				out.Write(resp.AppendCommand(out.AvailableBuffer(), command...))
			}
		case <-p.broken.Done():
			return p.broken.Err()
		}
		if len(p.asked) == 0 {
			if err := out.Flush(); err != nil {
				return err
			}
		}
	}
}

func (p *pipe) receive(conn *resp.Conn, sent chan *question) error {
	for {
		select {
		case q := <-sent:
			conn.SetReadDeadline(time.Now().Add(sourcePatience))
			for range q.commands {
				reply, err := conn.Replies.Read()
				if err != nil {
					return err
				}
				q.replies = append(q.replies, reply)
			}
			close(q.answered)
		case <-p.broken.Done():
			return p.broken.Err()
		}
	}
}

func (p *pipe) do(_ context.Context, _ string, commands ...words) ([]resp.Value, error) {
	if p.origin.process == "" {
		return p.ask(commands)
	}
	n := len(commands)
	replies, err := p.ask(append(commands[:n:n], words{"INFO", "replication"}))
	if err != nil {
		return nil, err
	}
	if upstreamIn(replies[n].Text) != p.origin.upstream {
		return nil, errRestarted
	}
	return replies[:n], nil
}

func (p *pipe) ask(commands []words) ([]resp.Value, error) {
	q := &question{commands, make([]resp.Value, 0, len(commands)), make(chan struct{})}
	select {
	case p.asked <- q:
	case <-p.broken.Done():
	}
	select {
	case <-q.answered:
		return q.replies, nil
	case <-p.broken.Done():
		return nil, context.Cause(p.broken)
	}
}

// A router is a database of the source, for keys that no scan of it has found. It connects to each key's master when it must.
type router struct {
	ctx      context.Context
	source   Source
	survey   survey
	database int

	mu    sync.Mutex
	pipes map[string]*pipe
}

func (r *router) do(ctx context.Context, key string, commands ...words) ([]resp.Value, error) {
	p, err := r.pipeFor(key)
	// The source may have no such database, or have no keys in it and forbid SELECT. Either answers TYPE.
	said, _ := errors.AsType[resp.ServerError](err)
	isEmpty := !slices.ContainsFunc(r.survey.shards, func(s shard) bool { return s.database == r.database })
	if r.database != 0 && isEmpty && (strings.HasPrefix(string(said), "ERR") || strings.HasPrefix(string(said), "NOPERM")) {
		return []resp.Value{{Kind: resp.Status, Text: "none"}}, nil
	}
	if err != nil {
		return nil, err
	}
	return p.do(ctx, key, commands...)
}

func (r *router) pipeFor(key string) (p *pipe, err error) {
	addr, slot := r.source.Addr, int64(placement.Slot([]byte(key)))
	if i := slices.IndexFunc(r.survey.slots, func(s slotRange) bool { return s.first <= slot && slot <= s.last }); i >= 0 {
		addr = r.survey.slots[i].master
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if p = r.pipes[addr]; p == nil {
		if p, err = r.source.open(r.ctx, shard{addr: addr, database: r.database, origin: r.survey.origins[addr]}); err == nil {
			r.pipes[addr] = p
		}
	}
	return p, err
}

func (r *router) close() {
	for _, p := range r.pipes {
		p.close()
	}
}
