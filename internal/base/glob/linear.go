package glob

// places is a set of places in a pattern. Place n lies after its first n elements that are not stars.
type places [PatternBytesMax/64 + 1]uint64

func (p *places) add(n int)      { p[n/64] |= 1 << (n % 64) }
func (p *places) has(n int) bool { return p[n/64]>>(n%64)&1 != 0 }

// linearCost is what matchLinearly takes, in comparisons.
func linearCost(pattern, key []byte) int { return 256*len(pattern) + 2*len(key) }

// matchLinearly reads the key once, and keeps track of every place that the pattern may have reached.
func matchLinearly(pattern, key []byte) bool {
	var stars places
	var passes [256]places // For each byte, these are the places whose next element it fits.
	end := 0
	for len(pattern) > 0 {
		if pattern[0] == '*' {
			stars.add(end)
			pattern = pattern[1:]
			continue
		}
		for c := range passes {
			if _, fits := matchByte(pattern, byte(c)); fits {
				passes[c].add(end)
			}
		}
		pattern, _ = matchByte(pattern, 0)
		end++
	}
	reached := places{1}
	for _, c := range key {
		var carry uint64
		for i := range reached {
			passed := reached[i] & passes[c][i]
			reached[i], carry = reached[i]&stars[i]|passed<<1|carry, passed>>63
		}
	}
	return reached.has(end)
}
