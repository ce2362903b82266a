package controller

import (
	"errors"
	"slices"
	"testing"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

func (n *node) issue(i *Issue) *Issue {
	for req := i.Next(); req != nil; req = i.Next() {
		n.answer(req)
	}
	return i
}

func withMarks(m *placement.Map) *placement.Map {
	next := m.Next()
	next.Settings.Archive = "/archive"
	return next
}

func TestNoMarkIsIssuedUnlessTheMapAsksAndItsLevelAllows(t *testing.T) {
	early := withMarks(fiveNodes(t))
	early.Level = format.Third - 1
	for _, m := range []*placement.Map{fiveNodes(t), early} {
		if newNode(m, kv.New()).Cut(marks.Progress{}) != nil {
			t.Errorf("a mark is issued at level %d with the settings %+v", m.Level, m.Settings)
		}
	}
}

func TestOfTwoCuttersAtOnceOneIssuesTheMark(t *testing.T) {
	m, meta := withMarks(fiveNodes(t)), kv.New()
	a, b := newNode(m, meta), newNode(m, meta)
	for mark := placement.Mark(1); mark <= 2; mark++ { // with no cut stored, and with one
		late := b.Cut(marks.Progress{})
		b.answer(late.Next())
		first := a.issue(a.Cut(marks.Progress{}))
		if b.issue(late); first.Cut.Mark != mark || len(first.Cut.Groups) != len(m.Groups) || late.Err == nil || late.Cut.Mark != 0 {
			t.Fatalf("the first has issued %+v, and the second %+v", first.Cut, late.Cut)
		}
	}
}

func TestACutListsEveryGroupThatMayHaveData(t *testing.T) {
	old, meta := withMarks(fiveNodes(t)), kv.New()
	m := old.Next()
	m.Groups[2].State, m.Groups[3].State, m.Groups[4].Founding = placement.Merging, placement.Retired, &placement.Founding{}
	n, stale := newNode(m, meta), newNode(old, meta)
	if groups := n.issue(n.Cut(marks.Progress{})).Cut.Groups; !slices.Equal(groups[:4], []placement.GroupID{0, 1, 2, 5}) {
		t.Errorf("the cut lists %v", groups)
	}
	if i := stale.issue(stale.Cut(marks.Progress{})); !errors.Is(i.Err, errMapBehind) {
		t.Errorf("a node with an older map has issued %+v", i.Cut)
	}
}

func TestMarksRiseThoughARecoveryHasLostTheLatest(t *testing.T) {
	m := withMarks(fiveNodes(t))
	m.BeginHistory(1)
	before, lostVersions := newNode(m, kv.New()), m.Next()
	before.issue(before.Cut(marks.Progress{}))
	lost := before.issue(before.Cut(marks.Progress{})).Cut
	if err := lostVersions.Abandon(placement.Loss{}, placement.NewView(m, 1)); err != nil {
		t.Fatal(err)
	}
	after := newNode(lostVersions, kv.New())
	if next := after.issue(after.Cut(marks.Progress{})).Cut; next.Mark <= lost.Mark || lostVersions.Archive.History <= m.Archive.History {
		t.Errorf("mark %d of %s follows mark %d of %s", next.Mark, lostVersions.Archive.History, lost.Mark, m.Archive.History)
	}
}
