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
	var journeys []*halves
	add := func(r *request) {
		if byTrain[r.train] = append(byTrain[r.train], r); r.outcome == unknown {
			unknowns = append(unknowns, r)
		}
	}
	for _, t := range b.threads {
		for r := range t.requests {
			if r.isAnswered() {
				answers++
			}
			if r.action != journey {
				add(r)
				continue
			}
			h := r.halves()
			journeys = append(journeys, h)
			add(&h[0])
			add(&h[1])
		}
	}
	if err := b.settle(ctx, unknowns); err != nil {
		return 0, nil, fmt.Errorf("finding out which unanswered scripts ran: %w", err)
	}
	for _, h := range journeys {
		if wrong := h.check(); wrong != nil {
			return answers, wrong, nil
		}
	}
	var checking errgroup.Group
	checking.SetLimit(runtime.GOMAXPROCS(0))
	for train, requests := range byTrain {
		checking.Go(func() error { return b.models[train].check(requests) })
	}
	if wrong = checking.Wait(); wrong == nil && b.plan.Readers > 0 {
		wrong = b.checkFeeds(ctx, byTrain)
	}
	return answers, wrong, nil
}

// settle learns from the bookings' records which scripts of unknown outcome ran, and at which versions.
func (b *Backend) settle(ctx context.Context, unknowns []*request) error {
	if len(unknowns) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeMax)
	defer cancel()
	pause.For(ctx, b.plan.Timeout) // The last of them may still be on their way.
	asker := b.newAsker()
	defer asker.close()
	for _, r := range unknowns {
		keys := &b.trains[r.train]
		record, err := asker.askLeader(ctx, keys.slot, "GET", string(keys.booking(nil, r.number)))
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

// An asker sends one command after another, outside the load.
type asker struct {
	backend *Backend
	conns   map[string]*resp.Conn
}

func (b *Backend) newAsker() *asker { return &asker{b, map[string]*resp.Conn{}} }

// askLeader tries until a slot's leader has answered, or has refused for good. No thread may be running.
func (a *asker) askLeader(ctx context.Context, slot uint16, words ...string) (string, error) {
	t := a.backend.threads[0]
	for place, addr := int(t.leaders[slot]), t.pools[t.leaders[slot]].addr; ; {
		reply, err := a.ask(ctx, addr, words...)
		switch said := strings.Fields(reply.Text + " . . ."); {
		case err == nil || said[0] == "ERR" || said[0] == "OOM" || said[0] == "NOPERM":
			return reply.Text, err
		case said[0] == "MOVED":
			addr = said[2]
		default:
			place = (place + 1) % len(t.pools)
			addr = t.pools[place].addr
		}
		if !pause.For(ctx, time.Millisecond) {
			return "", err
		}
	}
}

func (a *asker) ask(ctx context.Context, addr string, words ...string) (reply resp.Value, err error) {
	ctx, cancel := context.WithTimeout(ctx, a.backend.plan.Timeout)
	defer cancel()
	conn := a.conns[addr]
	if conn == nil {
		if conn, err = a.backend.access.Dial(ctx, addr); err != nil {
			return reply, err
		}
	}
	a.conns[addr] = conn
	if reply, err = conn.Do(ctx, words...); err != nil && reply.Kind != resp.Error {
		conn.Close()
		delete(a.conns, addr)
	}
	return reply, err
}

func (a *asker) close() {
	for _, conn := range a.conns {
		conn.Close()
	}
}
