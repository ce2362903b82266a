package replay

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
)

// Remains are what `tappet recover` can use of an archive (F14 of spec/recover.md): the last cut, which has every slot,
// and each group's log to its end, which has later copies of most. The recovery takes them for two backups.
type Remains struct {
	cut, ends *backup.Image
	journeys  *journeys
	groups    []placement.GroupID        // These are the cut's.
	followed  map[placement.GroupID]bool // A node has shipped its log from the cut on, with no hole.
}

// settling is how long after the last cut the surviving groups' logs are sure to reach past the loss, if the archive keeps up.
// The cut may be 2 s older than the loss, and those entries take as long again to be stored.
const settling = 3 * archive.Reach

// errRefilling marks a cut from the middle of a recovery.
var errRefilling = errors.New("it was being filled by a recovery")

// Remains reads the latest history. If an unfinished recovery has begun that, it reads the one that the recovery has used.
// It asks for the pieces that no manifest lists, once the nodes have had time to store them.
func (a *Archive) Remains(ctx context.Context, ask func() []archive.Unlisted) (r *Remains, err error) {
	all := a.withCuts()
	if len(all) == 0 || a.histories[len(a.histories)-1].newest == nil { // An earlier history could be any age.
		return nil, cmp.Or(a.Flaws(), a.errEmpty())
	}
	if wait := min(time.Until(all[len(all)-1].Latest.Until.Add(settling)), settling); wait > 0 {
		a.progress("waiting for the nodes to store their last entries")
		pause.For(ctx, wait)
		if a, err = Open(ctx, a.place, a.keys, a.progress); err != nil {
			return nil, err
		}
	}
	unlisted := ask()
	err = a.errEmpty()
	for _, newest := range slices.Backward(a.withCuts()) {
		if r, err = a.remainsOf(ctx, newest, unlisted); !errors.Is(err, errRefilling) {
			break
		}
	}
	return r, err
}

// Sources returns the backups for the recovery.
func (r *Remains) Sources() []backup.Source { return []backup.Source{opened{r.cut}, opened{r.ends}} }

// opened is an image that its owner closes.
type opened struct{ image *backup.Image }

func (o opened) Open(context.Context) (*backup.Image, error) {
	image := *o.image
	image.Close = func() error { return nil }
	return &image, nil
}

// Close removes the temporary files.
func (r *Remains) Close() error { return errors.Join(r.cut.Close(), r.ends.Close()) }

func (a *Archive) remainsOf(ctx context.Context, newest *archive.Manifest, unlisted []archive.Unlisted) (*Remains, error) {
	cut, err := a.find(ctx, newest, newest.Latest.Until)
	if err != nil {
		return nil, err
	}
	r := &Remains{journeys: newJourneys(), groups: cut.Groups}
	if r.cut, err = cut.Open(ctx); err != nil {
		return nil, err
	}
	if err = r.readLedgers(ctx, a.progress); err == nil {
		err = r.openEnds(ctx, cut, newest, unlisted)
	}
	if err != nil {
		return nil, errors.Join(err, r.cut.Close())
	}
	return r, nil
}

// readLedgers notes the writes across groups that are under way in the cut.
func (r *Remains) readLedgers(ctx context.Context, progress func(string)) error {
	var mu sync.Mutex
	ledgers, noting := backup.Ledgers{}, *r.cut
	noting.Load = func(ctx context.Context, g placement.GroupID) (*kv.State, error) {
		state, err := r.cut.Load(ctx, g)
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			ledgers[g] = state.Ledger()
		}
		return state, err
	}
	_, err := backup.Verify(ctx, opened{&noting}, progress)
	r.journeys.begin(ledgers)
	return err
}

func (r *Remains) openEnds(ctx context.Context, cut *Cut, newest *archive.Manifest, unlisted []archive.Unlisted) error {
	a := cut.archive
	manifests, err := a.manifests(ctx, newest.History, cut.listedIn.From, newest.Number)
	if err != nil {
		return err
	}
	for _, u := range unlisted {
		if u.History == newest.History {
			manifests = append(manifests, &archive.Manifest{Pieces: u.Pieces})
		}
	}
	contents, groups := contentsOf(manifests), slices.Clone(cut.Groups)
	for _, log := range newest.Logs { // A group may have been founded since.
		groups = append(groups, log.Group)
	}
	ends, onward := paths{}, paths{}
	for _, g := range groups {
		if ends[g], err = contents.PathToEnd(g); err != nil { // It is too new to have a base.
			delete(ends, g)
		} else if toCut, err := contents.PathTo(g, cut.Mark); err == nil {
			onward[g] = contents.PathFrom(toCut.Base, ^placement.Mark(0))
		} else {
			onward[g] = ends[g]
		}
	}
	r.followed = followed(newest.History, unlisted, onward)
	log, err := a.fetch(ctx, slices.Concat(ends.steps(), onward.steps()))
	if err != nil {
		return err
	}
	if err := r.journeys.follow(ctx, log, onward, cut.Mark); err != nil {
		return errors.Join(err, log.Close())
	}
	m := r.cut.Manifest
	m.Groups = int(slices.Max(slices.Collect(maps.Keys(ends))))
	m.Terms = make([]uint64, m.Groups)
	for g, path := range ends {
		if len(path.Steps) > 0 {
			m.Terms[g-1] = path.Steps[len(path.Steps)-1].Of().Term
		}
	}
	// No cut is sealed while a group is stopped. So the id is the same in a later run, although the other groups' logs have grown.
	r.ends = &backup.Image{Manifest: m, Name: r.cut.Name, ID: idOf(r.cut.ID, "ends"), Forgotten: r.journeys.unreturned(), Close: log.Close}
	r.ends.Check = func(int64) error { return nil }
	r.ends.Load = func(ctx context.Context, g placement.GroupID) (*kv.State, error) {
		state, err := a.readBase(ctx, ends[g].Base)
		if err != nil {
			return nil, a.explain(err)
		}
		for entry := range log.entries(ctx, ends[g].Steps, &err) {
			state.Apply(entry)
		}
		return backup.Loaded(state, err)
	}
	return nil
}

func followed(h archive.History, unlisted []archive.Unlisted, onward paths) map[placement.GroupID]bool {
	is := map[placement.GroupID]bool{}
	note := func(g placement.GroupID, joins bool) {
		was, noted := is[g]
		is[g] = joins && (was || !noted)
	}
	for _, u := range unlisted {
		if u.History != h {
			continue
		}
		for _, g := range u.Led { // It may have had nothing to ship.
			note(g, true)
		}
		for _, piece := range u.Pieces {
			for _, run := range piece.Runs {
				note(run.Group, run.After <= onward[run.Group].End())
			}
		}
	}
	return is
}

// Unread returns the surviving groups whose logs the archive may lack since its last manifest. Torn cannot list their halves then.
func (r *Remains) Unread(lost map[placement.GroupID]bool) []placement.GroupID {
	return slices.DeleteFunc(slices.Clone(r.groups), func(g placement.GroupID) bool {
		_, isLost := lost[g]
		return isLost || r.followed[g]
	})
}
