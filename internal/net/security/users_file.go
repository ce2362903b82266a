package security

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/internal/typed"
)

// The file of users has a line for each:
//
//	app read-write sha256:…
//	jobs read-write sha256:… #extended: sha256:… patience=20s
//	#extended: crm read-write sha256:… ~crm:* &crm:*
//
// To release 1.1, the word #extended: begins a comment. So a node of that release does not know a user whose limits it could
// not enforce. If it refused the file instead, it would keep its earlier users, who may have had more rights.
const (
	extendedMark = "#extended:"
	digestPrefix = "sha256:"
	passwordsMax = 2
)

// A line's limits come last, so a file that is cut short can give a user more than it should. These two comments show a cut,
// and still let people add and delete lines.
const (
	firstLine = `# Nodes take this file for one that was cut short unless it has the line "` + lastLine + `".`
	lastLine  = "# end of users"
)

// wasCut can only see some cuts in lines that people or an earlier release have added.
func wasCut(text string) bool {
	lines := strings.Split(text, "\n")
	has := func(wanted string) bool {
		return slices.ContainsFunc(lines, func(line string) bool { return strings.TrimSpace(line) == wanted })
	}
	if has(firstLine) && !has(lastLine) {
		return true
	}
	unended := strings.TrimSpace(lines[len(lines)-1])
	fields, _ := splitLine(unended)
	found, err := parseUser(fields)
	return err == nil && strings.HasPrefix(unended, extendedMark) && found.Limits == nil
}

// UnmarshalText reads a file of users. Its errors quote nothing, in case someone has put a password in the file.
func (u *Users) UnmarshalText(text []byte) error {
	if wasCut(string(text)) {
		return fmt.Errorf("it seems to have been cut short; copy it again, or if it is whole, end it with the line %q", lastLine)
	}
	lineOf := map[string]int{}
	for i, line := range strings.Split(string(text), "\n") {
		fields, _ := splitLine(line)
		if len(fields) == 0 {
			continue
		}
		name := fields[0]
		found, err := parseUser(fields)
		switch {
		case err != nil:
			return fmt.Errorf("line %d: %w", i+1, err)
		case found.Limits != nil && strings.Fields(line)[0] != extendedMark:
			return fmt.Errorf("line %d: begin it with the word %s, or an older node could give this user more than it allows", i+1, extendedMark)
		case lineOf[name] != 0:
			return fmt.Errorf("line %d: the same user is on line %d; delete one of the two", i+1, lineOf[name])
		}
		lineOf[name] = i + 1
		u.set(name, found)
	}
	return nil
}

// splitLine returns the words of a line without extendedMark, and all that follows the last of them.
func splitLine(line string) (fields []string, rest string) {
	for _, field := range strings.Fields(line) {
		if field != extendedMark {
			if field[0] == '#' {
				break
			}
			fields = append(fields, field)
		}
		_, line, _ = strings.Cut(line, field)
	}
	return fields, line
}

func parseUser(fields []string) (found user, err error) {
	if len(fields) < 3 {
		return user{}, errors.New("want a name, a role and a hash")
	}
	if name, _ := typed.Label(fields[0]); name != fields[0] {
		return user{}, errors.New("the name has quotes, or invisible or unreadable characters")
	}
	rights := []string{fields[1]}
	for i, field := range fields[2:] {
		digits, isHash := strings.CutPrefix(field, digestPrefix)
		if !isHash && i > 0 {
			rights = append(rights, field)
			continue
		}
		sum, err := hex.DecodeString(digits)
		if !isHash || err != nil || len(sum) != len(digest{}) {
			return user{}, errors.New("the hash must be sha256: and 64 hex digits")
		}
		found.digests = append(found.digests, digest(sum))
	}
	if len(found.digests) > passwordsMax {
		return user{}, errors.New("a user may have at most two passwords")
	}
	found.Rights, err = ParseRights(strings.Join(rights, " "))
	return found, err
}

// line returns the user's entry in the file.
func (u user) line(name string) string {
	rights := strings.Fields(u.Rights.String())
	words := []string{name, rights[0]}
	for _, d := range u.digests {
		words = append(words, fmt.Sprintf("%s%x", digestPrefix, d))
	}
	words = append(words, rights[1:]...)
	switch {
	case u.Limits != nil:
		words = slices.Insert(words, 0, extendedMark)
	case len(words) > 3:
		words = slices.Insert(words, 3, extendedMark)
	}
	return strings.Join(words, " ")
}

// rewriteLine returns a file of users with one user's line brought up to date, or added. All other users and comments stay as they were.
func (u *Users) rewriteLine(text []byte, name string) []byte {
	entry := u.byName[name].line(name)
	lines, found := []string{firstLine}, false
	for line := range strings.Lines(string(text)) {
		if trimmed := strings.TrimSpace(line); trimmed == firstLine || trimmed == lastLine {
			continue
		}
		if fields, comment := splitLine(line); len(fields) > 0 && fields[0] == name {
			line, found = entry+comment, true
		}
		lines = append(lines, strings.TrimSuffix(line, "\n"))
	}
	if !found {
		lines = append(lines, entry)
	}
	return []byte(strings.Join(append(lines, lastLine), "\n") + "\n")
}
