package archiver

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/ops/place"
)

type shelf struct {
	archive.Shelf
	objects map[string][]byte
}

func (s shelf) Read(name string) ([]byte, error) {
	if s.objects[name] == nil {
		return nil, fs.ErrNotExist
	}
	return s.objects[name], nil
}

func (s shelf) list(prefix string) (all []place.Object, _ error) {
	for _, name := range slices.Sorted(maps.Keys(s.objects)) {
		if strings.HasPrefix(name, prefix) {
			all = append(all, place.Object{Name: name, Bytes: int64(len(s.objects[name]))})
		}
	}
	return all, nil
}

// B3064, and B3643 for an object of another size.
func TestAnAuditFindsWhatLaterCutsWouldLack(t *testing.T) {
	const h, from, last = archive.History("h"), 120, 400
	key, whole := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), map[string][]byte{}
	object := func(n archive.Number, kind string) string { return fmt.Sprint(h.Folder(n).Data(), kind, n) }
	var newest *archive.Manifest
	for n := archive.Number(1); n <= last; n++ {
		newest = &archive.Manifest{Cluster: "c", History: h, Number: n, From: min(n, from),
			Pieces: []archive.Piece{{Object: archive.Object{Name: object(n, "piece")}}},
			Bases:  []archive.Base{{Object: archive.Object{Name: object(n-1, "base")}, From: n - 1}, {From: n}},
		}
		whole[h.Manifest(n)], whole[object(n, "piece")], whole[object(n-1, "base")] = newest.Sign(key), nil, nil
	}
	const never = 30
	for lost, wantSteps := range map[string]int{
		h.Manifest(last): 1, h.Manifest(from): 1, h.Manifest(200): 6, object(290, "piece"): 1, object(140, "piece"): 2, object(from, "base"): 1,
		h.Manifest(from - 1): never, object(from-1, "base"): never, object(last, "piece"): never,
	} {
		for _, isGone := range []bool{true, false} {
			s := shelf{objects: maps.Clone(whole)}
			if s.objects[lost] = []byte("?"); isGone {
				delete(s.objects, lost)
			}
			var a audit
			var err error
			steps := 0
			for ; err == nil && steps < never; steps++ {
				err = a.step(archive.Catalog{Shelf: s, Label: archive.LabelOf("c", key)}, s.list, newest)
			}
			if steps != wantSteps || errors.Is(err, errLost) != (steps < never) {
				t.Errorf("with %s spoilt (gone: %v), step %d gave %v", lost, isGone, steps, err)
			}
		}
	}
}
