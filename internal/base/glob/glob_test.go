package glob

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestBothWaysOfMatchingAgree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(start []byte, alphabet string) []byte {
		text := bytes.Clone(start)
		for range random.IntN(8) {
			text = append(text, alphabet[random.IntN(len(alphabet))])
		}
		return text
	}
	for range 20_000 {
		start := bytes.Repeat([]byte("a"), 62*random.IntN(2))
		pattern, key := draw(start, `aab***?[]^-\`), draw(start, "aaabb*")
		if got := matchLinearly(pattern, key); got != Match(pattern, key) {
			t.Fatalf("%q and %q gave %v", pattern, key, got)
		}
	}
}
