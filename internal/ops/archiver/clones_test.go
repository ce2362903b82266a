package archiver

import (
	"errors"
	"testing"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/ops/place"
)

// An unreadable shelf lists one manifest, and fails to read it.
type unreadable struct{ err error }

func (u unreadable) Read(string) ([]byte, error)         { return nil, u.err }
func (unreadable) Names(prefix string) ([]string, error) { return []string{prefix + "7"}, nil }
func (unreadable) Page(prefix, _ string) ([]string, bool, error) {
	return []string{prefix + "0"}, false, nil
}

// B3058. A place that merely fails must not let a clone pass.
func TestOnlyAHistoryThatIsDamagedOrColdIsPassedOver(t *testing.T) {
	for read, want := range map[error]error{nil: nil, place.ErrCold: nil, place.ErrUnavailable: place.ErrUnavailable} {
		if m, err := lastWritten(archive.Catalog{Shelf: unreadable{read}}, []archive.History{"h"}); m != nil || !errors.Is(err, want) {
			t.Errorf("a read that gives %v gave %v, %v", read, m, err)
		}
	}
}
