// Package glob matches the patterns of KEYS, SCAN and their kin.
package glob

// PatternBytesMax bounds a pattern.
const PatternBytesMax = 256

// Match reports whether key fits a Redis pattern, of *, ?, [a-c], [^x] and
// backslash escapes. It works on bytes, and gives / no meaning, unlike path.Match.
func Match(pattern, key []byte) bool {
	fits, _ := Compare(pattern, key)
	return fits
}

// Compare is Match, and also returns its work as a number of comparisons of one byte. That is linear in the two lengths.
func Compare(pattern, key []byte) (fits bool, compared int) {
	enough := linearCost(pattern, key)
	if fits, compared = backtrack(pattern, key, enough); compared <= enough {
		return fits, compared
	}
	return matchLinearly(pattern, key), compared + enough
}

// backtrack is quick for ordinary patterns. It gives up after so many comparisons.
func backtrack(pattern, key []byte, comparedMax int) (fits bool, compared int) {
	var afterStar, retry []byte // where to go on, should the last star have to take another byte
	starred := false
	for len(key) > 0 && compared <= comparedMax {
		if len(pattern) > 0 && pattern[0] == '*' {
			if pattern, compared = pattern[1:], compared+1; len(pattern) == 0 {
				return true, compared
			}
			afterStar, retry, starred = pattern, key, true
			continue
		}
		rest, ok := matchByte(pattern, key[0])
		if compared += max(1, len(pattern)-len(rest)); ok {
			pattern, key = rest, key[1:]
		} else if starred {
			retry = retry[1:]
			pattern, key = afterStar, retry
		} else {
			return false, compared
		}
	}
	for len(pattern) > 0 && pattern[0] == '*' {
		pattern = pattern[1:]
	}
	return len(pattern) == 0, compared
}

// matchByte tries the pattern's first element.
func matchByte(p []byte, c byte) (rest []byte, ok bool) {
	switch {
	case len(p) == 0:
		return nil, false
	case p[0] == '?':
		return p[1:], true
	case p[0] == '\\' && len(p) > 1:
		return p[2:], p[1] == c
	case p[0] != '[':
		return p[1:], p[0] == c
	}
	p = p[1:]
	negated := len(p) > 0 && p[0] == '^'
	if negated {
		p = p[1:]
	}
	for len(p) > 0 && p[0] != ']' {
		switch {
		case p[0] == '\\' && len(p) > 1:
			ok, p = ok || p[1] == c, p[2:]
		case len(p) > 2 && p[1] == '-':
			ok, p = ok || min(p[0], p[2]) <= c && c <= max(p[0], p[2]), p[3:]
		default:
			ok, p = ok || p[0] == c, p[1:]
		}
	}
	return p[min(len(p), 1):], ok != negated
}

// EndsInStar reports whether the pattern's last element is a wildcard, so that whatever fits it still does with more bytes added.
func EndsInStar(pattern []byte) bool {
	for len(pattern) > 0 && string(pattern) != "*" {
		pattern, _ = matchByte(pattern, 0)
	}
	return len(pattern) > 0
}
