package forward

import (
	"errors"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file gives back the items of blocking pops that no client got. Each such errand has a goroutine, and waits out any outage.
// The rules are in spec/giving_back.md.

const (
	// Errands may hold so much. Pops that are only in doubt get half, since most of them have taken nothing.
	errandBytesMax = 128 << 20
	// errandBytes is about what one takes beside its commands.
	errandBytes = 8 << 10
	// lastErrandsTime is how long a forwarder that is stopping waits for them.
	lastErrandsTime = 3 * time.Second
	// errandRest is the pause after a refusal that may pass, as from a node that is full.
	errandRest = 200 * time.Millisecond
	// errandLabel stands for the client in SLOWLOG and `tappet top`.
	errandLabel = "give-back"
)

var errTooManyErrands = errors.New("too many are waiting to be given back")

// GiveBack is part of front.Relay.
func (s *address) GiveBack(who front.Credentials, pushes []command.Batch) {
	bytes := 0
	for _, push := range pushes {
		bytes += push.Bytes()
	}
	s.startErrand(bytes, errandBytesMax, func() error {
		for _, push := range pushes {
			if err := s.pushBack(who, push); err != nil {
				return err
			}
		}
		return nil
	})
}

// pushBack keeps the items under another key if theirs has got another type.
func (s *address) pushBack(who front.Credentials, push command.Batch) error {
	run := func(b command.Batch) error {
		return s.logins.insist(who, &resp.Batch{Slot: b.Slot, Commands: b.Encoded(), Writes: true})
	}
	err := run(push)
	if err == nil || err.Error() != command.ErrWrongType.Error() {
		return err
	}
	aside, key := push.Aside()
	if err = run(aside); err == nil {
		s.undelivered.Add(1)
		s.warnOfAside.Do(func() {
			s.log.Warn("a blocking pop took an item that no client got, and its key has another type now; it is kept under another", "database", placement.DatabaseOf(aside.Slot), "key", key)
		})
	}
	return err
}

// Undelivered is part of front.Relay.
func (s *address) Undelivered() uint64 { return s.undelivered.Load() }

// reclaim is for a stream whose batch is a pop that has ended in doubt.
func (st *stream) reclaim() {
	s, head, token := st.server, st.Queue[0], st.batch.Doubted
	who, _ := senderOf(head.Request).Identity()
	pop, fetch := head.Clone(), &resp.Batch{Slot: head.Slot, Mode: st.batch.Mode, Writes: true, Blocks: true, Relayed: true, Token: token}
	fetch.Commands = pop.Encoded()
	about := func(name string) *resp.Batch {
		b := command.New(name, token[:])
		return &resp.Batch{Slot: pop.Slot, Commands: b.Encoded()}
	}
	s.startErrand(pop.Bytes(), errandBytesMax/2, func() error {
		// Without the void, a pop that had never run would take an item now.
		if void := about(command.Void); s.logins.insist(*who, void) != nil || void.Reply.First().Int != 1 {
			if err := s.logins.insist(*who, fetch); err != nil {
				return err
			}
			s.GiveBack(*who, pop.GiveBack(&fetch.Reply))
		}
		_ = s.logins.insist(*who, about(command.Confirm)) // The group would otherwise only keep the token's record for longer.
		return nil
	})
}

// startErrand runs one on a goroutine of its own, unless all would then hold more than bytesMax.
func (s *address) startErrand(bytes int, bytesMax int64, run func() error) {
	held, charge := &s.logins.errandBytes, int64(errandBytes+2*bytes) // The client has a copy.
	end := func(err error) {
		if err != nil {
			s.undelivered.Add(1)
			s.warnOfLoss.Do(func() {
				s.log.Warn("a blocking pop may have taken an item that no client got, and it could not be given back", "why", err)
			})
		}
		held.Add(-charge)
	}
	if held.Add(charge) > bytesMax {
		end(errTooManyErrands)
		return
	}
	go func() { end(run()) }()
}

// awaitErrands returns once there are none, or after lastErrandsTime.
func (l *Logins) awaitErrands() {
	for end := time.Now().Add(lastErrandsTime); l.errandBytes.Load() > 0 && time.Now().Before(end); {
		time.Sleep(retry.RestMin)
	}
}

// insist sends a batch until it has a reply that is no error, or there is no use in trying again.
func (l *Logins) insist(who front.Credentials, b *resp.Batch) error {
	b.Label, b.Waiting = errandLabel, retry.Waiting{Sender: retry.Tireless{}, OutTrouble: true}
	for {
		result := l.call(who, &dispatch.Call{Batch: b, Caller: 1, Deadline: time.Now().Add(patience)})
		if result.Outcome == dispatch.Done {
			return errorIn(&b.Reply)
		}
		why, fate := explain(result)
		mayPass := fate == retry.NotDone && !errors.Is(result.Err, dispatch.ErrDenied) || strings.HasPrefix(why, "OOM")
		if !mayPass || !pause.For(l.ctx, errandRest) {
			return result.Err
		}
	}
}

func errorIn(values *reply.Values) error {
	if first := values.First(); first.Kind == reply.Error {
		return resp.ServerError(first.Bytes)
	}
	return nil
}
