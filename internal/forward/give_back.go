package forward

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/google/uuid"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/retry"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/resp"
)

// This file gives back the items of pops that no client got. Each such errand has a goroutine, and waits out any outage.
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
	// withdrawAfter lets a forwarder that is alive fetch its reply first. Its client then has the item in its turn, and nobody sees a push.
	withdrawAfter = 5 * time.Second
	// errandLabel stands for the client in SLOWLOG and `tappet top`.
	errandLabel = "give-back"
)

var errTooManyErrands = errors.New("too many are waiting to be given back")

// GiveBack is part of front.Relay.
func (s *address) GiveBack(who front.Credentials, pushes []command.Batch) {
	var own []command.Batch
	bytes := 0
	for _, push := range pushes {
		if push.Withdraws() {
			s.withdraw(who, push)
		} else {
			own, bytes = append(own, push), bytes+push.Bytes()
		}
	}
	run := func() {
		for _, push := range own {
			if err := s.pushBack(who, push); err != nil {
				s.logItems(push, err)
			}
		}
	}
	if len(own) > 0 && !startErrand(&s.logins.errandBytes, bytes, errandBytesMax, run) {
		for _, push := range own {
			s.logItems(push, errTooManyErrands)
		}
	}
}

// logItems is for a push that cannot be made. The log then has the only copy of its items.
func (s *address) logItems(push command.Batch, why error) {
	s.undelivered.Add(1)
	s.warn("a pop took items that no client got, and they could not be given back; this command would put them back", why, commandAttrs(push.Slot, push.Words()))
}

func (s *address) warn(message string, why error, attrs []slog.Attr) {
	s.log.LogAttrs(context.Background(), slog.LevelWarn, message, append(attrs, slog.Any("why", why))...)
}

func (s *address) write(who front.Credentials, b command.Batch) error {
	batch := &resp.Batch{Slot: b.Slot, Commands: b.Encoded(), Writes: true}
	if b.Transaction {
		batch.Mode = resp.AsTransaction
	}
	return s.logins.insist(who, batch)
}

// pushBack keeps the items under another key if theirs has got another type.
func (s *address) pushBack(who front.Credentials, push command.Batch) error {
	err := s.write(who, push)
	if err == nil || err.Error() != command.ErrWrongType.Error() {
		return err
	}
	aside, key := push.Aside()
	if err = s.write(who, aside); err == nil {
		s.undelivered.Add(1)
		s.warnOfAside.Do(func() {
			s.log.Warn("a pop took an item that no client got, and its key has another type now; it is kept under another", "database", placement.DatabaseOf(aside.Slot), "key", key)
		})
	}
	return err
}

// withdraw is for another forwarder's pop. If it fails, that one can still fetch the reply, so nothing is reported, and no stop waits for it.
func (s *address) withdraw(who front.Credentials, withdrawal command.Batch) {
	startErrand(&s.withdrawalBytes, withdrawal.Bytes(), errandBytesMax/2, func() {
		if pause.For(s.logins.ctx, withdrawAfter) {
			_ = s.write(who, withdrawal)
		}
	})
}

// Undelivered is part of front.Relay.
func (s *address) Undelivered() uint64 { return s.undelivered.Load() }

// asSent returns the stream's batch as its leader has it, but for its token.
func (st *stream) asSent() command.Batch {
	if len(st.Batch()) == 1 {
		return st.Queue[0].Clone()
	}
	var all []command.Batch
	for _, req := range st.Batch() {
		if st.marks(req.Request) {
			all = append(all, command.New(command.Together, strconv.Itoa(req.Len())))
		}
		all = append(all, req.Batch)
	}
	joined := command.NewTransaction(all...)
	joined.Slot, joined.Joined = st.batch.Slot, true
	return joined
}

// fetchCommand describes how an operator can repeat a lone pop whose token is awaited. It is nil for any other batch.
func fetchCommand(pop *command.Batch, b *resp.Batch) []slog.Attr {
	if pop.Joined || !retry.IsAwaited(b.Token) {
		return nil
	}
	words := pop.Words()
	once := [][]byte{[]byte("once"), pop.Rows()[0].AppendKeys(nil, words)[0], []byte(uuid.UUID(b.Token).String())}
	return commandAttrs(b.Slot, append(once, words...))
}

func commandAttrs(slot uint16, words [][]byte) []slog.Attr {
	return []slog.Attr{slog.Any("database", placement.DatabaseOf(slot)), slog.String("command", fmt.Sprintf("%q", words))}
}

// reclaim is for a stream whose batch has ended in doubt.
func (st *stream) reclaim() {
	if !slices.ContainsFunc(st.Batch(), func(req queued) bool { return req.GivesBack() }) {
		return
	}
	pops := st.asSent()
	s, b, token := st.server, &st.batch, st.batch.Doubted
	who, _ := senderOf(st.Queue[0].Request).Identity()
	fetch := &resp.Batch{Slot: b.Slot, Mode: b.Mode, Commands: st.appendCommands(nil, true), Writes: true, Spans: b.Spans, Blocks: b.Blocks, Relayed: b.Blocks, Token: token}
	about := func(name string) *resp.Batch {
		b := command.New(name, token[:])
		return &resp.Batch{Slot: fetch.Slot, Commands: b.Encoded()}
	}
	isSettled := func() bool { // Without the void, a pop that had never run would take an item now.
		void := about(command.Void)
		return s.logins.insist(*who, void) == nil && void.Reply.First().Int != 0
	}
	settle := func() {
		if !isSettled() {
			// An error that is the batch's own reply shows that it took nothing. A refusal may be of a pop that has just been withdrawn.
			if err := s.logins.insist(*who, fetch); err != nil && fetch.Reply.Len() == 0 && !isSettled() {
				s.noteLoss(err, fetchCommand(&pops, fetch))
				return
			}
			s.GiveBack(*who, pops.GiveBack(&fetch.Reply))
		}
		_ = s.logins.insist(*who, about(command.Confirm)) // The group would otherwise only keep the token's record for longer.
	}
	if !startErrand(&s.logins.errandBytes, len(fetch.Commands), errandBytesMax/2, settle) {
		s.noteLoss(errTooManyErrands, nil)
	}
}

// noteLoss is for a batch whose reply cannot be fetched. Its group may have that for hours yet, if there is a command to log.
func (s *address) noteLoss(why error, fetch []slog.Attr) {
	const message = "a pop may have taken an item that no client got, and it could not be given back"
	if s.undelivered.Add(1); fetch != nil {
		s.warn(message+"; this command shows what it took", why, fetch)
	} else {
		s.warnOfLoss.Do(func() { s.warn(message, why, nil) })
	}
}

// startErrand runs one on a goroutine of its own. It reports false if all that are counted in held would then have more than bytesMax.
func startErrand(held *atomic.Int64, bytes int, bytesMax int64, run func()) bool {
	charge := int64(errandBytes + 2*bytes) // The client has a copy.
	if held.Add(charge) > bytesMax {
		held.Add(-charge)
		return false
	}
	go func() {
		defer held.Add(-charge)
		run()
	}()
	return true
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
