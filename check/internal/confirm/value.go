package confirm

import (
	"math"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/history"
)

// A value is a set of things that a key could hold.
type value struct {
	kind   kind
	lo, hi int64 // the range of numbers; or lo is the index of a named text
}

type kind uint8

const (
	absent   kind = iota
	named         // one text that an exact operation mentions
	numbers       // a range of integers; only in a key that is incremented
	unnamed       // every other text
	anything      // all of the above, until a step looks
)

var allNumbers = value{numbers, math.MinInt64, math.MaxInt64}

func (v value) single() bool { return v.kind <= named || v.kind == numbers && v.lo == v.hi }

// A key knows which of its values are told apart.
type key struct {
	counted  bool
	suffixes []string // that are appended
	names    map[string]int64
	texts    []string // by index
}

// name tells text apart from all others, and so too whatever could become it by appending.
func (k *key) name(text string) {
	if k.valueOf(history.Some(text)).kind != unnamed {
		return
	}
	k.names[text], k.texts = int64(len(k.texts)), append(k.texts, text)
	for _, suffix := range k.suffixes {
		if before, ends := strings.CutSuffix(text, suffix); ends {
			k.name(before)
		}
	}
}

// valueOf returns the least set that has v.
func (k *key) valueOf(v history.Value) value {
	if !v.Present {
		return value{}
	}
	if n, is := number(v.Text); is && k.counted {
		return value{numbers, n, n}
	}
	if i, is := k.names[v.Text]; is {
		return value{kind: named, lo: i}
	}
	return value{kind: unnamed}
}

func number(text string) (int64, bool) {
	if text == "" || text[0] > '9' {
		return 0, false
	}
	n, err := strconv.ParseInt(text, 10, 64)
	return n, err == nil && strconv.FormatInt(n, 10) == text
}

// split appends sets that together are v, none of them anything.
func (k *key) split(to []value, v value) []value {
	if v.kind != anything {
		return append(to, v)
	}
	to = append(to, value{}, value{kind: unnamed})
	for i := range int64(len(k.names)) {
		to = append(to, value{kind: named, lo: i})
	}
	if k.counted {
		to = append(to, allNumbers)
	}
	return to
}

// equal appends the part of v that could equal a member of w, which is the least set of something.
func equal(to []value, v, w value) []value {
	if v == w || v.kind == anything || v.kind == numbers && w.kind == numbers && v.lo <= w.lo && w.lo <= v.hi {
		return append(to, w)
	}
	return to
}

// differ appends the parts of v that could differ from a member of w.
func (k *key) differ(to []value, v, w value) []value {
	switch {
	case v.kind == anything:
		for _, part := range k.split(nil, v) {
			to = k.differ(to, part, w)
		}
	case w.kind == unnamed || len(equal(make([]value, 0, 1), v, w)) == 0:
		to = append(to, v)
	case v.kind == numbers:
		if v.lo < w.lo {
			to = append(to, value{numbers, v.lo, w.lo - 1})
		}
		if w.lo < v.hi {
			to = append(to, value{numbers, w.lo + 1, v.hi})
		}
	}
	return to
}

// add appends what v could be with by added. Nothing can be added to a text, or past the end of the range.
func add(to []value, v value, by int64) []value {
	switch v.kind {
	case absent:
		v = value{kind: numbers}
	case anything:
		v = allNumbers
	}
	lo, hi := max(v.lo, math.MinInt64-min(by, 0)), min(v.hi, math.MaxInt64-max(by, 0))
	if v.kind != numbers || lo > hi {
		return to
	}
	return append(to, value{numbers, lo + by, hi + by})
}

// widen returns a set that has all that any number of further additions could make of v.
func widen(v value, by int64) value {
	if by > 0 {
		v.lo, v.hi = v.lo-by, math.MaxInt64
	} else if by < 0 {
		v.lo, v.hi = math.MinInt64, v.hi-by
	}
	return v
}

// extend appends what v could be with suffix at its end.
func (k *key) extend(to []value, v value, suffix string) []value {
	switch {
	case v.kind == absent:
		return append(to, k.valueOf(history.Some(suffix)))
	case v.kind == named:
		return append(to, k.valueOf(history.Some(k.texts[v.lo]+suffix)))
	case v.single():
		return append(to, k.valueOf(history.Some(strconv.FormatInt(v.lo, 10)+suffix)))
	case suffix == "" && v.kind != anything:
		return append(to, v)
	}
	to = append(to, value{kind: unnamed})
	for i, text := range k.texts {
		before, ends := strings.CutSuffix(text, suffix)
		if ends && len(equal(nil, v, k.valueOf(history.Some(before)))) > 0 {
			to = append(to, value{kind: named, lo: int64(i)})
		}
	}
	if k.counted && strings.Trim(suffix, "-0123456789") == "" {
		to = append(to, allNumbers)
	}
	return to
}
