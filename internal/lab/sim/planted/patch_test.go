package planted

import (
	"errors"
	"go/token"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// A copy of a package's source has the text of each file, by its name.
type packageCopy map[string]string

var (
	lexeme = regexp.MustCompile(`\w+|\S`)

	errAbsent    = errors.New("the code is no longer there")
	errAmbiguous = errors.New("the code is there more than once")
)

// A match is a place where a snippet was found, perhaps with another name for one identifier.
type match struct {
	file             string
	start, end       int
	oldName, newName string
}

// patch replaces the one place that has the old code. So that a bug outlives a refactoring, that code
// may since have moved to another file, been laid out anew, or had one identifier renamed.
func (c packageCopy) patch(file, old, replacement string) error {
	if strings.Count(c[file], old) == 1 {
		c[file] = strings.Replace(c[file], old, replacement, 1)
		return nil
	}
	matches := c.search(old)
	matches = prefer(matches, func(m match) bool { return m.oldName == "" })
	matches = prefer(matches, func(m match) bool { return m.file == file })
	switch {
	case len(matches) == 0:
		return errAbsent
	case len(matches) > 1:
		return errAmbiguous
	}
	m := matches[0]
	c[m.file] = c[m.file][:m.start] + lexeme.ReplaceAllStringFunc(replacement, m.rename) + c[m.file][m.end:]
	return nil
}

// prefer returns the matches that are good, or all of them if none is.
func prefer(matches []match, good func(match) bool) []match {
	if !slices.ContainsFunc(matches, good) {
		return matches
	}
	return slices.DeleteFunc(matches, func(m match) bool { return !good(m) })
}

func (c packageCopy) search(snippet string) (matches []match) {
	want := lexeme.FindAllString(snippet, -1)
	for file, text := range c {
		have, spans := lexeme.FindAllString(text, -1), lexeme.FindAllStringIndex(text, -1)
		for i := 0; i+len(want) <= len(have); i++ {
			m := match{file: file, start: spans[i][0], end: spans[i+len(want)-1][1]}
			if m.fit(want, have[i:]) {
				matches = append(matches, m)
			}
		}
	}
	return matches
}

// fit reports whether have begins with want. It takes the first two identifiers that differ for a renaming.
func (m *match) fit(want, have []string) bool {
	for i, word := range want {
		if m.oldName == "" && word != have[i] && token.IsIdentifier(word) && token.IsIdentifier(have[i]) && !slices.Contains(want[:i], word) {
			m.oldName, m.newName = word, have[i]
		}
		if m.rename(word) != have[i] {
			return false
		}
	}
	return true
}

func (m *match) rename(word string) string {
	if word == m.oldName {
		return m.newName
	}
	return word
}

func TestAPatchOutlivesARefactoring(t *testing.T) {
	const old, replacement = "r.now < r.end", "r.now < r.end || BUG"
	for name, tc := range map[string]struct {
		before, after string
		err           error
	}{
		"moved":             {before: "if r.now < r.end {", after: "if r.now < r.end || BUG {"},
		"laid out anew":     {before: "f(r.now <\n\tr.end)", after: "f(r.now < r.end || BUG)"},
		"renamed":           {before: "(lease.now < lease.end)", after: "(lease.now < lease.end || BUG)"},
		"beside a likeness": {before: "r.now < r.start; r.now < r.end", after: "r.now < r.start; r.now < r.end || BUG"},
		"renamed in part":   {before: "r.now < lease.end", err: errAbsent},
		"another operator":  {before: "r.now > r.end", err: errAbsent},
		"copied":            {before: "r.now < r.end; r.now < r.end", err: errAmbiguous},
	} {
		c := packageCopy{"new.go": tc.before}
		err := c.patch("old.go", old, replacement)
		if !errors.Is(err, tc.err) || err == nil && c["new.go"] != tc.after {
			t.Errorf("%s: got %q and %v, want %q and %v", name, c["new.go"], err, tc.after, tc.err)
		}
	}
}
