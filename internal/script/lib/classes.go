package lib

import (
	"strings"

	"github.com/harrowgate/tappet/internal/script/numeral"
)

// inClass reports whether a byte matches one item of a pattern, such as "x", ".", "%d" or "[^a-z]".
func inClass(c byte, class string) bool {
	switch class[0] {
	case '.':
		return true
	case '%':
		return escapes[class[1]].has(c)
	case '[':
		return inSet(c, class[1:len(class)-1])
	}
	return c == class[0]
}

func inSet(c byte, members string) bool {
	i, wanted := 0, true
	if members[0] == '^' {
		i, wanted = 1, false
	}
	for ; i < len(members); i++ {
		var found bool
		switch {
		case members[i] == '%' && i+1 < len(members):
			i++
			found = escapes[members[i]].has(c)
		case i+2 < len(members) && members[i+1] == '-':
			found = members[i] <= c && c <= members[i+2]
			i += 2
		default:
			found = members[i] == c
		}
		if found {
			return wanted
		}
	}
	return !wanted
}

// A byteSet has a bit for each byte.
type byteSet [4]uint64

func (s *byteSet) has(c byte) bool { return s[c/64]>>(c%64)&1 != 0 }
func (s *byteSet) add(c byte)      { s[c/64] |= 1 << (c % 64) }

func isDigit(c byte) bool        { return '0' <= c && c <= '9' }
func isLetter(c byte) bool       { return 'a' <= c|0x20 && c|0x20 <= 'z' }
func isAlphanumeric(c byte) bool { return isDigit(c) || isLetter(c) }

// escapes says what a percent sign stands for with each byte after it. A capital gives the opposite of its small letter, and any other byte gives itself.
var escapes = func() (sets [256]byteSet) {
	named := map[byte]func(byte) bool{
		'a': isLetter, 'd': isDigit, 'w': isAlphanumeric,
		'c': func(c byte) bool { return c < ' ' || c == 0x7f },
		'l': func(c byte) bool { return isLetter(c) && c >= 'a' },
		'u': func(c byte) bool { return isLetter(c) && c < 'a' },
		'p': func(c byte) bool { return ' ' < c && c < 0x7f && !isAlphanumeric(c) },
		's': func(c byte) bool { return strings.IndexByte(numeral.Spaces, c) >= 0 },
		'x': func(c byte) bool { return digitValue(rune(c)) < 16 },
		'z': func(c byte) bool { return c == 0 },
	}
	for i := range sets {
		name := byte(i)
		belongs := named[name|0x20]
		if belongs == nil {
			sets[i].add(name)
			continue
		}
		for c := range 256 {
			if belongs(byte(c)) == (name >= 'a') {
				sets[i].add(byte(c))
			}
		}
	}
	return sets
}()
