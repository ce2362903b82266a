package archiving

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/core/placement"
)

type shelf map[string][]byte

func (s shelf) Read(name string) ([]byte, error) { return s[name], nil }

func (s shelf) Names(prefix string) ([]string, error) {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

func (s shelf) Page(prefix, after string) ([]string, bool, error) {
	names, err := s.Names(prefix)
	return slices.DeleteFunc(names, func(name string) bool { return name <= after }), false, err
}

// B3056. Each of five histories has a day's cuts, and ends on the given day.
func TestShortHistoriesExpireTogether(t *testing.T) {
	const day = 24 * time.Hour
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for name, c := range map[string]struct {
		days []time.Duration
		want string
	}{
		"a key that changes daily":   {[]time.Duration{1, 2, 3, 4, 5}, "[{h1 0} {h0 0}]"},
		"a clock that leaps ahead":   {[]time.Duration{1, 2, 3, 4, 900}, "[{h1 0} {h0 0}]"},
		"a clock that has gone back": {[]time.Duration{1, 2, 3, 4, 2}, "[]"},
	} {
		objects := shelf{}
		var newest *archive.Manifest
		for i, end := range c.days {
			plan := placement.Map{Archive: placement.Archive{Count: uint32(i + 1)}}
			newest = &archive.Manifest{Cluster: "c", History: archive.History(fmt.Sprint("h", i)), Number: 1, Floor: 1, LatestIn: 1,
				Latest: archive.Moment{Mark: plan.FirstMark() + placement.Mark(day/cutGapMin), Until: time.Unix(0, 0).Add(end * day)}}
			objects[newest.History.Folder(1).Index()], objects[newest.History.Manifest(1)] = nil, newest.Sign(key)
		}
		garbage, err := FindGarbage(archive.Catalog{Shelf: objects, Label: archive.LabelOf("c", key)}, newest, 3*day)
		if got := fmt.Sprint(garbage); err != nil || got != c.want {
			t.Errorf("%s: got %s, %v; want %s", name, got, err, c.want)
		}
	}
}
