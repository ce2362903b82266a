package backend

import (
	"context"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/resp"
)

// settleTimeMax is how long the store may take, after a run, to answer what the checker needs to know.
const settleTimeMax = 30 * time.Second

// Check judges every answer of the last run, and must come before the next. It returns how many there were, and the first
// that was wrong. An error means that there is no verdict.
func (b *Backend) Check(ctx context.Context) (answers int64, wrong, err error) {
	byTrain := make([][]*request, len(b.trains))
	var unknowns []*request
	for _, t := range b.threads {
		for r := range t.requests {
			if byTrain[r.train] = append(byTrain[r.train], r); r.isAnswered() {
				answers++
			} else if r.outcome == unknown {
				unknowns = append(unknowns, r)
			}
		}
	}
	if err := b.settle(ctx, unknowns); err != nil {
		return 0, nil, fmt.Errorf("finding out which unanswered scripts ran: %w", err)
	}
	var checking errgroup.Group
	checking.SetLimit(runtime.GOMAXPROCS(0))
	for train, requests := range byTrain {
		checking.Go(func() error { return b.models[train].check(requests) })
	}
	return answers, checking.Wait(), nil
}

// settle learns from the bookings' records which scripts of unknown outcome ran, and at which versions.
func (b *Backend) settle(ctx context.Context, unknowns []*request) error {
	if len(unknowns) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeMax)
	defer cancel()
	pause.For(ctx, b.plan.Timeout) // The last of them may still be on their way.
	reader := recordReader{backend: b, conns: map[string]*resp.Conn{}}
	defer reader.close()
	for _, r := range unknowns {
		record, err := reader.read(ctx, r)
		if err != nil {
			return err
		}
		r.outcome = notDone
		if rest, ran := strings.CutPrefix(record, states[r.action]); ran {
			version, _, _ := strings.Cut(rest, ":")
			r.outcome = changedUnanswered
			r.answer, _ = strconv.ParseUint(version, 10, 64) // The check refuses a version of 0.
		}
	}
	return nil
}

// A recordReader reads one booking's record after another, from whichever node leads.
type recordReader struct {
	backend *Backend
	conns   map[string]*resp.Conn
}

func (rr *recordReader) read(ctx context.Context, r *request) (string, error) {
	t := rr.backend.threads[0]
	for leader := t.leaderOf(r); ; {
		record, err := rr.ask(ctx, t.pools[*leader].addr, "GET", string(rr.backend.trains[r.train].booking(nil, r.number)))
		if err == nil {
			return record.Text, nil
		}
		if words := strings.Fields(record.Text); len(words) == 3 && words[0] == "MOVED" {
			*leader = t.placeOf(words[2])
		} else {
			*leader = (*leader + 1) % uint16(len(t.pools))
		}
		if !pause.For(ctx, time.Millisecond) {
			return "", err
		}
	}
}

func (rr *recordReader) ask(ctx context.Context, addr string, words ...string) (reply resp.Value, err error) {
	ctx, cancel := context.WithTimeout(ctx, rr.backend.plan.Timeout)
	defer cancel()
	conn := rr.conns[addr]
	if conn == nil {
		if conn, err = rr.backend.access.Dial(ctx, addr); err != nil {
			return reply, err
		}
	}
	rr.conns[addr] = conn
	if reply, err = conn.Do(ctx, words...); err != nil && reply.Kind != resp.Error {
		conn.Close()
		delete(rr.conns, addr)
	}
	return reply, err
}

func (rr *recordReader) close() {
	for _, conn := range rr.conns {
		conn.Close()
	}
}
