// Package typed reads what people type into flags, environment files and options. It takes
// each value as it was meant where that is clear, and otherwise says what is wrong with it.
package typed

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// ErrComment is for a value such as "a # the first rack". Neither systemd nor Docker takes that for a comment.
var ErrComment = errors.New("it seems to end with a comment; put that on a line of its own")

// Trim removes what an editor or an environment file leaves around a value: spaces, invisible characters, and quotes.
func Trim(text string) string {
	return strings.TrimFunc(text, func(r rune) bool {
		return unicode.IsSpace(r) || unicode.In(r, unicode.Cf, unicode.Quotation_Mark)
	})
}

var comment = regexp.MustCompile(`[\s\pZ]#`)

// HasComment reports whether a # follows white space, as it does where an environment file has kept a line's comment in its value.
func HasComment(text string) bool { return comment.MatchString(text) }

// Label reads a name or a zone. Labels are only ever compared, so two that look the same must be the same.
func Label(text string) (string, error) {
	label := Trim(text)
	if strings.HasPrefix(label, "#") || strings.Contains(label, " #") {
		return "", ErrComment
	}
	for _, r := range label {
		if !unicode.IsPrint(r) || r == utf8.RuneError {
			return "", fmt.Errorf("it has the invisible or unreadable character %U", r)
		}
	}
	return label, nil
}

// List splits at commas and at spaces, and drops empty items.
func List(text string) (items []string) {
	for item := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
		if Trim(item) != "" {
			items = append(items, Trim(item))
		}
	}
	return items
}
