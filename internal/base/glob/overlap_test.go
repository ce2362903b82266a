package glob

import (
	"slices"
	"strings"
	"testing"
)

// upTo returns every text of at most so many parts.
func upTo(n int, parts ...string) []string {
	all := []string{""}
	if n > 0 {
		for _, rest := range upTo(n-1, parts...) {
			for _, part := range parts {
				all = append(all, part+rest)
			}
		}
	}
	return all
}

func TestPatternsOverlapIfSomeKeyFitsBoth(t *testing.T) {
	patterns, keys := upTo(3, "a", "b", "*", "?", "[^a]"), upTo(6, "a", "b")
	for _, a := range patterns {
		fitting := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !Match([]byte(a), []byte(key)) })
		for _, b := range patterns {
			want := slices.ContainsFunc(fitting, func(key string) bool { return Match([]byte(b), []byte(key)) })
			isExact := strings.Contains(a, "*") == strings.Contains(b, "*")
			if got := MayOverlap([]byte(a), []byte(b)); got != want && (want || isExact) {
				t.Fatalf("%q and %q: %v", a, b, got)
			}
		}
	}
}
