package importer

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/resp"
)

// B3075 and B3223.
func TestAKeyHasAWriterOnceItIsNamedMoreOftenThanItsExpiriesExplain(t *testing.T) {
	ended := &timedFields{ends: map[uint64]fieldEnd{1: {1, 2}, 2: {1, 2}, 3: {1 << 60, 1 << 60}}}
	for what, c := range map[string]struct {
		entries []entry
		names   int
	}{
		"it is in no database":     {nil, 1},
		"it expires in three":      {[]entry{{expires: 1}, {expires: 1}, {expires: 1}, {met: true}}, 3},
		"two of its fields expire": {[]entry{{written: summary{fields: ended}}}, 3},
	} {
		for _, names := range []int{c.names, c.names + 1} {
			f := &follower{run: new(run), askedAt: time.Now(), databases: map[int]bool{}, lookout: lookout{named: map[string]int{}}}
			for database := range 8 {
				f.databases[database] = true
			}
			for database, e := range c.entries {
				f.ledger.edit(name{database, "k"}, func(entry) entry { return e })
			}
			if err := f.noteRepeats(t.Context(), map[string]int{"k": names}, time.Now()); err != nil || (f.lastWrite.key == "k") != (names > c.names) {
				t.Errorf("%s: after %d names, the last write is %+v, and the error %v", what, names, f.lastWrite, err)
			}
		}
	}
}

// A heldSeat is either side, with a hash whose one field expires in an hour. It cannot be watched.
type heldSeat struct{}

func (heldSeat) do(_ context.Context, _ string, commands ...words) (replies []resp.Value, _ error) {
	for _, c := range commands {
		replies = append(replies, map[string]resp.Value{
			"TYPE":  {Text: "hash"},
			"PTTL":  {Int: -1},
			"HSCAN": {Items: []resp.Value{{Text: "0"}, {Items: []resp.Value{{Text: "14C"}, {Text: "ann"}}}}},
			"HPTTL": {Items: []resp.Value{{Int: 3_600_000 - nowMillis()}}},
		}[c[0]])
	}
	return replies, nil
}

func (heldSeat) watch(job) (store, func(), error) { return nil, nil, errors.New("it was watched") }

// B3223.
func TestAHashWhoseFieldHasOnlyExpiredIsNotWrittenAgain(t *testing.T) {
	j := job{&worker{run: new(run), ctx: t.Context()}, name{key: "train"}, heldSeat{}, heldSeat{}}
	j.source.fieldsExpire, j.target.fieldsExpire = true, true
	j.ledger.note(j.name, summary{digest: 1, fields: &timedFields{ends: map[uint64]fieldEnd{1: {1, 2}}}})
	if original, _, err := j.replace(); err != nil || !original.exists() {
		t.Errorf("it has read %+v, with the error %v", original.summary, err)
	}
}
