package backup

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// A lateRefusal reads all of an upload before it fails, as a bucket does with one of a single part.
type lateRefusal struct{ place.Place }

var errSlowDown = errors.New("slow down")

func (lateRefusal) Put(_ context.Context, _ string, r io.Reader) error {
	_, err := io.Copy(io.Discard, r)
	return errors.Join(err, errSlowDown)
}

// B3059.
func TestAGroupCanBeSavedAgainAfterItsUploadHasFailed(t *testing.T) {
	err := Write(t.Context(), At(t.TempDir()), &Manifest{Cluster: "c", Groups: 1}, func(w *Writer) error {
		working := w.place
		w.place = lateRefusal{working}
		if err := w.Add(1, kv.New(), 0); !errors.Is(err, errSlowDown) {
			t.Errorf("the first upload gave %v", err)
		}
		w.place = working
		return w.Add(1, kv.New(), 0)
	})
	if err != nil {
		t.Error(err)
	}
}
