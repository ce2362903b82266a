package glob

// MayOverlap is false only if no key fits both patterns. It compares what they have before a star and after one.
// That is exact, unless just one of them has stars.
func MayOverlap(a, b []byte) bool {
	x, y := elements(a), elements(b)
	for len(x) > 0 && len(y) > 0 && x[0][0] != '*' && y[0][0] != '*' {
		if !shareByte(x[0], y[0]) {
			return false
		}
		x, y = x[1:], y[1:]
	}
	for len(x) > 0 && len(y) > 0 {
		p, q := x[len(x)-1], y[len(y)-1]
		if p[0] == '*' || q[0] == '*' {
			return true
		} else if !shareByte(p, q) {
			return false
		}
		x, y = x[:len(x)-1], y[:len(y)-1]
	}
	for _, left := range append(x, y...) {
		if left[0] != '*' {
			return false
		}
	}
	return true
}

func elements(pattern []byte) (all [][]byte) {
	for len(pattern) > 0 {
		rest, _ := matchByte(pattern, 0)
		all, pattern = append(all, pattern[:len(pattern)-len(rest)]), rest
	}
	return all
}

func shareByte(a, b []byte) bool {
	for c := range 256 {
		if _, fits := matchByte(a, byte(c)); fits {
			if _, fits = matchByte(b, byte(c)); fits {
				return true
			}
		}
	}
	return false
}
