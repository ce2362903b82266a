package replay

import (
	"bufio"
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/ops/backup"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// read passes the contents of a piece or a base to parse, and fails unless the object is the one that its manifest lists.
func (a *Archive) read(ctx context.Context, o archive.Object, parse func(io.Reader) error) error {
	return place.ReadChecked(ctx, a.place, o.Name, o.Sum, func(r io.Reader) error { return a.keys.Unseal(r, parse) })
}

func (a *Archive) readBase(ctx context.Context, b archive.Base) (state *kv.State, err error) {
	if b.Name == "" {
		return kv.New(), nil
	}
	err = a.read(ctx, b.Object, func(r io.Reader) (err error) {
		state, err = kv.Load(bufio.NewReaderSize(r, 64<<10))
		return err
	})
	return backup.Loaded(state, err)
}

// readPiece returns the entries of each of its runs.
func (a *Archive) readPiece(ctx context.Context, p *archive.Piece) ([]archive.Entries, error) {
	var size int64
	for _, run := range p.Runs {
		size += run.Bytes
	}
	contents := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	if err := a.read(ctx, p.Object, func(r io.Reader) error {
		_, err := contents.ReadFrom(io.LimitReader(r, size+1))
		return err
	}); err != nil {
		return nil, err
	}
	return p.Split(contents.Bytes())
}

// A spill keeps runs in a temporary file. A piece has runs of many groups, but only a few groups fit in memory. With a spill,
// each piece is still fetched once. The file has no name, and is encrypted with a key that is only in memory.
type spill struct {
	file   *os.File
	cipher cipher.AEAD

	mu      sync.Mutex
	extents map[runOfPiece]extent
	end     int64
}

type runOfPiece struct {
	piece *archive.Piece
	run   int
}

type extent struct{ at, bytes int64 }

// paths has one for each of some groups.
type paths map[placement.GroupID]archive.Path

func (ps paths) steps() (all []archive.Step) {
	for _, g := range slices.Sorted(maps.Keys(ps)) {
		all = append(all, ps[g].Steps...)
	}
	return all
}

// fetch reads the runs of the steps into a new spill, which the caller must close.
func (a *Archive) fetch(ctx context.Context, steps []archive.Step) (*spill, error) {
	var pieces []*archive.Piece
	wanted := map[*archive.Piece][]int{}
	for _, s := range steps {
		if wanted[s.Piece] == nil {
			pieces = append(pieces, s.Piece)
		}
		if !slices.Contains(wanted[s.Piece], s.Run) {
			wanted[s.Piece] = append(wanted[s.Piece], s.Run)
		}
	}
	s, err := newSpill()
	if err != nil {
		return nil, err
	}
	if err := a.each(ctx, "pieces of the log", len(pieces), func(ctx context.Context, i int) error {
		runs, err := a.readPiece(ctx, pieces[i])
		for _, run := range wanted[pieces[i]] {
			if err == nil {
				err = s.add(runOfPiece{pieces[i], run}, runs[run])
			}
		}
		return err
	}); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func newSpill() (*spill, error) {
	key := make([]byte, 32)
	rand.Read(key)
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	s := &spill{extents: map[runOfPiece]extent{}}
	if s.cipher, err = cipher.NewGCMWithRandomNonce(block); err != nil {
		return nil, err
	}
	if s.file, err = os.CreateTemp("", "tappet-log"); err != nil {
		return nil, errSpill(err)
	}
	return s, os.Remove(s.file.Name())
}

func errSpill(err error) error {
	return fmt.Errorf("cannot keep the log in a temporary file: %w; set TMPDIR to a directory that has room", err)
}

func (s *spill) Close() error { return s.file.Close() }

func (s *spill) add(run runOfPiece, entries archive.Entries) error {
	sealed := s.cipher.Seal(nil, nil, s2.Encode(nil, entries), nil)
	s.mu.Lock()
	e := extent{s.end, int64(len(sealed))}
	s.extents[run], s.end = e, e.at+e.bytes
	s.mu.Unlock()
	if _, err := s.file.WriteAt(sealed, e.at); err != nil {
		return errSpill(err)
	}
	return nil
}

// entries yields those of the steps, which must have been fetched. If it cannot go on, it sets failure, and ends.
func (s *spill) entries(ctx context.Context, steps []archive.Step, failure *error) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, step := range steps {
			entries, err := s.run(step)
			if *failure = errors.Join(err, ctx.Err()); *failure != nil {
				return
			}
			for entry := range entries.After(step.After, step.Of()) {
				if !yield(entry) {
					return
				}
			}
		}
	}
}

func (s *spill) run(step archive.Step) (archive.Entries, error) {
	e := s.extents[runOfPiece{step.Piece, step.Run}]
	stored := make([]byte, e.bytes)
	_, err := s.file.ReadAt(stored, e.at)
	if err == nil {
		stored, err = s.cipher.Open(stored[:0], nil, stored, nil)
	}
	if err != nil {
		return nil, errSpill(err)
	}
	return s2.Decode(nil, stored)
}
