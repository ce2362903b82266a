package archive

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

var signer = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func fails(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestOnlyTheClustersOwnManifestsVerify(t *testing.T) {
	label, err := DecodeLabel(LabelOf("ours", signer).Encode())
	if err != nil {
		t.Fatal(err)
	}
	m := &Manifest{Cluster: "ours", History: "h", Number: 1234}
	name, stored := m.History.Manifest(m.Number), m.Sign(signer)
	if got, err := label.Verify(name, stored); err != nil || got.Number != m.Number {
		t.Fatalf("got %+v, %v", got, err)
	}
	_, err = label.Verify(m.History.Manifest(1235), stored)
	fails(t, err, "out of place")
	other := ed25519.NewKeyFromSeed([]byte(strings.Repeat("x", ed25519.SeedSize)))
	for _, wrong := range [][]byte{nil, stored[:len(stored)-2], m.Sign(other)} {
		_, err = label.Verify(name, wrong)
		fails(t, err, "signature is wrong")
	}
	_, err = DecodeLabel([]byte(`{"format":1,"cluster":"ours","signer":"00"}`))
	fails(t, err, "damaged")
	_, err = DecodeLabel([]byte(`{"format":2}`))
	fails(t, err, "format 2")
}

func TestAPieceMustMatchItsRuns(t *testing.T) {
	first, second := Entries(nil).Append([]byte("a")).Append(nil).Append([]byte("c")), Entries(nil).Append([]byte("d"))
	p := &Piece{Runs: []Run{{After: 4, Last: 7, Bytes: int64(len(first))}, {Group: 2, After: 1, Last: 2, Bytes: int64(len(second))}}}
	contents := slices.Concat(first, second)
	runs, err := p.Split(contents)
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprintf("%q", slices.Collect(runs[0].After(5, p.Runs[0]))); got != `["" "c"]` {
		t.Errorf("got %s", got)
	}
	for _, wrong := range [][]byte{contents[:len(contents)-1], append(slices.Clone(contents), 0)} {
		_, err = p.Split(wrong)
		fails(t, err, "does not have the entries")
	}
}

func TestAPathSkipsOverlapsAndStopsAtAHole(t *testing.T) {
	var c Contents
	c.Add(&Manifest{
		Bases: []Base{{Group: 1, Index: 10, Mark: 3}, {Group: 1, Index: 50, Mark: 9}},
		Pieces: []Piece{
			{Runs: []Run{{Group: 1, After: 15, Last: 30, Mark: 6}}},
			{Runs: []Run{{Group: 1, After: 5, Last: 20, Mark: 4}, {Group: 1, After: 40, Last: 60, Mark: 11}}},
		},
	})
	for mark, want := range map[placement.Mark]string{3: "none", 4: "10 10-20", 6: "10 10-20 20-30", 7: "none", 9: "none", 10: "50 50-60", 12: "none"} {
		got := "none"
		if p, err := c.PathTo(1, mark); err == nil {
			got = fmt.Sprint(p.Base.Index)
			for _, s := range p.Steps {
				got += fmt.Sprintf(" %d-%d", s.After, s.Of().Last)
			}
		}
		if got != want {
			t.Errorf("cut %d: got %s, want %s", mark, got, want)
		}
	}
}

type shelf map[string][]byte

func (s shelf) Read(name string) ([]byte, error) {
	if s[name] == nil {
		return nil, errors.New("missing")
	}
	return s[name], nil
}

func (s shelf) Page(prefix, after string) (names []string, more bool, _ error) {
	const pageNames = 3
	names, _ = s.Names(prefix)
	names = slices.DeleteFunc(names, func(name string) bool { return name <= after })
	return names[:min(len(names), pageNames)], len(names) > pageNames, nil
}

func (s shelf) Names(prefix string) ([]string, error) {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(name string) bool { return !strings.HasPrefix(name, prefix) }), nil
}

func TestFindingTheCutOfATime(t *testing.T) {
	at := func(second int) time.Time { return time.Unix(int64(1000+second), 0).UTC() }
	c, last := Catalog{shelf{}, LabelOf("ours", signer)}, Manifest{Cluster: "ours", History: "h", Number: 997, Floor: 998}
	for _, seconds := range [][]int{nil, {1, 2}, {3}, nil, {20, 21}, nil} {
		last.Number, last.Cuts = last.Number+1, nil
		for _, s := range seconds {
			if !last.Latest.Serves(at(s)) {
				last.Since, last.Earlier = at(s), last.LatestIn
			}
			last.Latest, last.LatestIn = Moment{Mark: placement.Mark(s), Time: at(s), Until: at(s)}, last.Number
			last.Cuts = append(last.Cuts, Cut{Moment: last.Latest})
		}
		c.Shelf.(shelf)[last.History.Folder(last.Number).Index()], c.Shelf.(shelf)[last.History.Manifest(last.Number)] = nil, last.Sign(signer)
	}
	newest, err := c.Newest("h")
	if err != nil || newest.Number != 1003 {
		t.Fatalf("got %+v, %v", newest, err)
	}
	for second, want := range map[int]placement.Mark{0: 0, 1: 1, 2: 2, 5: 3, 6: 0, 19: 0, 20: 20, 23: 21, 24: 0} {
		if cut, _, err := c.Find(newest, at(second)); cut.Mark != want || (want == 0) != errors.Is(err, ErrNoCut) {
			t.Errorf("second %d: got cut %d, %v; want %d", second, cut.Mark, err, want)
		}
	}
	newest.Kept = at(2)
	if spans, err := c.Spans(newest); err != nil || !slices.Equal(spans, []Span{{at(2), at(3)}, {at(20), at(21)}}) {
		t.Errorf("got %v, %v", spans, err)
	}
}

// A longIndex makes up the index of one history, and counts the requests for it.
type longIndex struct {
	shelf
	folders  int
	requests *int
}

func (s longIndex) Page(prefix, after string) (names []string, more bool, _ error) {
	*s.requests++
	name := func(i int) string { return History("h").Folder(Number(i * FolderManifests)).Index() }
	for i := sort.Search(s.folders, func(i int) bool { return name(i) > after }); i < s.folders && len(names) < 1000; i++ {
		names, more = append(names, name(i)), i+1 < s.folders
	}
	return names, more, nil
}

// B3062. The last folder has no manifest yet.
func TestTheNewestManifestOfALongHistoryIsFoundInAFewRequests(t *testing.T) {
	for _, folders := range []int{2, 1000, 1001, 1002, 1005, 2001, 10 * 365 * 864} {
		want := &Manifest{Cluster: "ours", History: "h", Number: Number(folders-1)*FolderManifests - 1}
		index := longIndex{shelf{want.History.Manifest(want.Number): want.Sign(signer)}, folders, new(int)}
		c := Catalog{index, LabelOf("ours", signer)}
		histories, err := c.Histories()
		if err != nil || !slices.Equal(histories, []History{"h"}) {
			t.Errorf("%d folders: got %v, %v", folders, histories, err)
		}
		if got, err := c.Newest("h"); err != nil || got == nil || got.Number != want.Number || *index.requests > 32 {
			t.Errorf("%d folders: %d requests gave %+v, %v", folders, *index.requests, got, err)
		}
	}
}
