package importer

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/resp"
)

// putBackWorkers keys are on their way at a time, which is few enough to leave a serving cluster to its clients.
const putBackWorkers = 256

// A PutBack writes keys from a backup or an archive into a cluster that serves. Each key appears whole or not at all.
type PutBack struct {
	Client  *client.Client
	DryRun  bool
	Replace bool // It overwrites the keys for which the cluster has other values.
	// Ahead is how far the clock that has dated the saved states is ahead of this machine's.
	Ahead time.Duration

	mu       sync.Mutex
	expected map[name]summary // This has the keys that exist, once Expect has been called.
}

// A Fate is what became of a key, or in a dry run what would.
type Fate uint8

const (
	Created      Fate = iota // The cluster lacked it.
	Replaced                 // The cluster had another value.
	Same                     // The cluster has it already.
	Differs                  // The cluster has another value, which stays.
	ChangedLater             // The cluster no longer has what was expected, so it stays as it is.
	Expired                  // It would have expired by now.
	Refused
	Fates // This is their number.
)

// Saved is some keys of a copy of a group. Using it changes the state.
type Saved struct {
	State *kv.State
	Time  time.Time // This is when the group had that state.
	Keys  []SavedKey
}

// A SavedKey names one.
type SavedKey struct {
	Slot uint16
	Name string
}

// Expect has Write touch a key only while the cluster has the value that it has here. A key that no call has named must be absent.
func (p *PutBack) Expect(ctx context.Context, s Saved) error {
	p.mu.Lock()
	if p.expected == nil {
		p.expected = map[name]summary{}
	}
	p.mu.Unlock()
	return p.each(ctx, s, func(_ SavedKey, j job) error {
		r, err := steadily(j.original(""))
		if _, refused := err.(refusal); refused { // No value matches, so the key stays.
			r.digest, err = 2, nil
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.expected[j.name] = r.summary
		return err
	})
}

// Write puts the keys back. One that expires does so when it would have.
// Each key's fate goes to tell, one at a time, with the reason for one that is Refused.
func (p *PutBack) Write(ctx context.Context, s Saved, tell func(_ SavedKey, _ Fate, why string)) error {
	return p.each(ctx, s, func(key SavedKey, j job) error {
		fate, err := Refused, errChanged
		for try := 0; try < triesMax && isWorthAnotherTry(err); try++ {
			fate, err = p.tryWriting(j)
		}
		if err == errChanged {
			err = errRestless
		}
		why, refused := err.(refusal)
		if refused {
			fate = Refused
		} else if err != nil {
			return err
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		tell(key, fate, string(why))
		return nil
	})
}

// tryWriting fails with errChanged if a client has written to the key since it was judged.
func (p *PutBack) tryWriting(j job) (_ Fate, err error) {
	var g guard
	if p.Replace && !p.DryRun {
		if g.watch, _, err = j.to.watch(j); err != nil { // A Tappet's watch needs no ending.
			return Refused, err
		}
	}
	saved, live, equal, err := j.compare()
	fate := Created
	switch {
	case err != nil:
		return Refused, err
	case !saved.exists():
		return Expired, nil
	case equal:
		return Same, nil
	case p.expected != nil && !live.hasValueOf(p.expected[j.name]):
		return ChangedLater, nil
	case live.exists() && !p.Replace:
		return Differs, nil
	case live.exists():
		fate, g.replaces = Replaced, true
	}
	if p.DryRun {
		return fate, nil
	}
	_, written, err := j.copy(g)
	if err == nil && !written {
		err = errChanged
	}
	return fate, err
}

func (p *PutBack) each(ctx context.Context, s Saved, do func(SavedKey, job) error) error {
	r := &run{places: semaphore.NewWeighted(placesMax), source: side{survey: survey{features: features{streamCounters: true, fieldsExpire: true}}}}
	r.target = side{server: Tappet{p.Client}.connect(ctx, "the cluster")}
	defer r.target.close()
	var err error
	if r.target.features, err = featuresOf(ctx, r.target.database(0)); err != nil {
		return err
	}
	from := readerOf(s, p.Ahead)
	return each(ctx, r, putBackWorkers, withoutErrors(s.Keys), func(w *worker, k SavedKey) error {
		n := name{int(placement.DatabaseOf(k.Slot)), k.Name}
		return do(k, job{w, n, savedSlot{from, k.Slot}, r.target.database(n.database)})
	})
}

// A savedReader runs the commands that read a key on a state in memory, so that a copy treats it like any other source.
type savedReader struct {
	mu      sync.Mutex
	state   *kv.State
	began   time.Time // This is when the state's log time was true.
	runner  command.Runner
	request request
	reply   command.Reply
}

// readerOf moves the state's log time on to the present, and has it serve the keys' slots, even if it was handing them over.
func readerOf(s Saved, ahead time.Duration) *savedReader {
	r := &savedReader{state: s.State, began: time.Now()}
	r.runner.WriteAt(format.Spoken.Newest)
	overlay := kv.NewOverlay(s.State)
	draft := overlay.Draft(s.State.Now() + max(r.began.Add(ahead).Sub(s.Time), 0))
	for i, k := range s.Keys {
		if i == 0 || k.Slot != s.Keys[i-1].Slot {
			draft.Tx(k.Slot).SetTenure(kv.Tenure{Stage: kv.Taken})
		}
	}
	draft.Admit()
	s.State.Apply(overlay.Seal())
	return r
}

type savedSlot struct {
	*savedReader
	slot uint16
}

func (s savedSlot) do(_ context.Context, _ string, commands ...words) (replies []resp.Value, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.state.Now() + time.Since(s.began)
	for _, c := range commands {
		s.request.encode(s.slot, []words{c})
		s.request.commands.Slot = s.slot
		s.reply.Reset()
		if s.runner.Read(s.state, &s.request.commands, now, time.Now().UnixMilli(), &s.reply); s.reply.Err != command.OK {
			return nil, refusal(s.reply.Err.String())
		}
		items := s.reply.Cursor()
		replies = append(replies, readValue(&items))
	}
	return replies, nil
}
