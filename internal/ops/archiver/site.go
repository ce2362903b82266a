package archiver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/place"
)

const (
	// callTimeout limits a small call to the place. One that hangs is usually quick when it is tried again.
	callTimeout = 5 * time.Second
	// slowestBytesPerSecond lengthens that for a larger object.
	slowestBytesPerSecond = 256 << 10
	// stallTimeout ends a base of which the place has taken nothing for so long. A bucket takes 16 MiB at a time.
	stallTimeout = time.Minute
	retryPause   = time.Second
)

// A site is the place of this cluster's archive.
type site struct {
	where  string
	signer ed25519.PrivateKey
	label  archive.Label
	place  place.Place
	key    place.PublicKey
	err    error // This is why this node can seal or sign nothing. Every write then fails with it.
}

func historyOf(m *placement.Map) archive.History { return archive.History(m.Archive.History) }

// openSite returns the place as the node reaches it by itself, and has failed told of that way's failures.
func openSite(m *placement.Map, failed func(error)) *site {
	s := &site{where: m.Settings.Archive, place: openDirect(m.Settings.Archive, failed)}
	seed, err := hex.DecodeString(m.Archive.Signer)
	if err != nil || len(seed) != ed25519.SeedSize {
		s.err = errors.New("the cluster has no key to sign its archive with; set 'archive' again")
		return s
	}
	s.signer = ed25519.NewKeyFromSeed(seed)
	s.label = archive.LabelOf(m.Cluster, s.signer)
	if m.Settings.ArchiveKey != "" {
		s.key, s.err = place.ParsePublicKey(m.Settings.ArchiveKey)
	}
	return s
}

func newSeed() string {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return hex.EncodeToString(seed)
}

func (s *site) catalog(ctx context.Context) archive.Catalog {
	return archive.Catalog{Shelf: place.Shelf{Context: ctx, Place: s.place}, Label: s.label}
}

var errStalled = fmt.Errorf("it has taken nothing for %v", stallTimeout)

// errNoLabel is about a place that this node can reach.
var errNoLabel = errors.New("the archive's label is not there")

// check fails unless the place has this cluster's label. It comes before every write, since a directory whose file system is
// not mounted takes writes too, and a manifest would then list objects that no reader can find.
func (s *site) check(ctx context.Context) error {
	if s.err != nil {
		return s.err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	text, err := place.Read(ctx, s.place, archive.LabelName)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; every node must see the same %s, and if that has lost it, set 'archive' again", errNoLabel, s.where)
	} else if err != nil {
		return err
	}
	switch label, err := archive.DecodeLabel(text); {
	case err != nil:
		return fmt.Errorf("%s: %w", s.where, err)
	case label.Cluster != s.label.Cluster:
		return fmt.Errorf("%s holds the archive of another cluster, %s; name another place", s.where, label.Cluster)
	case label != s.label:
		return fmt.Errorf("%w in %s, because a clone of it has written there or its disks have gone back; set 'archive' to another place, or to off", errGivenUp, s.where)
	}
	return nil
}

// try does what writing and pruning will need.
func (s *site) try(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := s.check(ctx); err != nil {
		return err
	}
	name := "trial-" + rand.Text()
	if err := s.place.Create(ctx, name, nil); err != nil {
		return err
	}
	again := s.place.Create(ctx, name, nil)
	if again == nil {
		again = fmt.Errorf("%s overwrites an object that is to be written only if it is absent, and the archive relies on that", s.where)
	} else if errors.Is(again, fs.ErrExist) {
		again = nil
	}
	return cmp.Or(again, s.place.Delete(ctx, name))
}

// newName is never used twice, so a write that has timed out cannot land on one that a manifest lists.
func newName(f archive.Folder, kind string) string { return f.Data() + kind + "-" + rand.Text() }

func (s *site) put(ctx context.Context, name string, data []byte) (archive.Object, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout+time.Duration(len(data))*time.Second/slowestBytesPerSecond)
	defer cancel()
	return archive.Object{Name: name, Bytes: int64(len(data)), Sum: archive.SumOf(data)}, s.place.Put(ctx, name, bytes.NewReader(data))
}

// stream seals and stores what fill writes. If the place stalls, fill's writes fail.
func (s *site) stream(ctx context.Context, name string, fill func(io.Writer) error) (archive.Object, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer stalled.Stop()
	r, w := io.Pipe()
	context.AfterFunc(ctx, func() { r.CloseWithError(context.Cause(ctx)) })
	put := make(chan error, 1)
	go func() {
		err := s.place.Put(ctx, name, r)
		cancel(err)
		put <- err
	}()
	o, hash := archive.Object{Name: name}, sha256.New()
	counted := writerFunc(func(b []byte) (int, error) {
		stalled.Reset(stallTimeout)
		o.Bytes += int64(len(b))
		return io.MultiWriter(hash, w).Write(b)
	})
	fillErr := s.key.Seal(counted, fill)
	w.CloseWithError(fillErr)
	if err := <-put; err != nil || fillErr != nil {
		return o, cmp.Or(fillErr, err)
	}
	o.Sum = hex.EncodeToString(hash.Sum(nil))
	return o, nil
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

// create writes a manifest. If another node has written one of that number, its error is fs.ErrExist.
func (s *site) create(ctx context.Context, m *archive.Manifest) error {
	stored := m.Sign(s.signer)
	ctx, cancel := context.WithTimeout(ctx, callTimeout+time.Duration(len(stored))*time.Second/slowestBytesPerSecond)
	defer cancel()
	if folder := m.History.Folder(m.Number); m.Number == max(folder.First, 1) {
		// A bucket's rule on old objects would otherwise take the label, while all else that a restore needs is young.
		if err := s.place.Put(ctx, archive.LabelName, bytes.NewReader(s.label.Encode())); err != nil {
			return err
		}
		if err := s.place.Put(ctx, folder.Index(), bytes.NewReader(nil)); err != nil {
			return err
		}
	}
	return s.place.Create(ctx, m.History.Manifest(m.Number), stored)
}
