package tappet_test

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"testing"
)

func TestTheKnownIssuesAreTheBugsThatAreMarked(t *testing.T) {
	marked, listed := map[string]bool{}, map[string]bool{}
	mark := regexp.MustCompile(`\bknown\.(?:Bug|Sometimes)\(t, (\d+)`)
	eachGoFile(t, func(_ string, text []byte) {
		for _, match := range mark.FindAllSubmatch(text, -1) {
			marked["B"+string(match[1])] = true
		}
	})
	entry := regexp.MustCompile(`(?m)^- \*\*(B\d+)\.\*\*`)
	for _, name := range []string{"README.md", "docs/known-issues.md"} {
		page, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range entry.FindAllSubmatch(page, -1) {
			listed[string(match[1])] = true
		}
	}
	if !maps.Equal(marked, listed) {
		t.Errorf("tests are marked for %v, but the known issues list %v", slices.Sorted(maps.Keys(marked)), slices.Sorted(maps.Keys(listed)))
	}
}
