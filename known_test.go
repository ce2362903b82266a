package tappet_test

import (
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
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
	page, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile(`(?m)^- \*\*(B\d.*?)\.\*\*`).FindAllSubmatch(page, -1) {
		for bug := range strings.SplitSeq(string(match[1]), ", ") {
			listed[bug] = true
		}
	}
	if !maps.Equal(marked, listed) {
		t.Errorf("tests are marked for %v, but the README lists %v", slices.Sorted(maps.Keys(marked)), slices.Sorted(maps.Keys(listed)))
	}
}
