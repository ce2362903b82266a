package script

import (
	"regexp"
	"strings"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A connection must know whether a script may use undeclared keys before it has run, or even been compiled. So this file goes by the text.

// plainBytesMax keeps that quick.
const plainBytesMax = 8 << 10

var (
	// A plainCall has the name of a command, and what follows that if it is a variable or an item of KEYS.
	plainCall  = regexp.MustCompile(`call\(\s*['"](\w+)['"]\s*(?:,\s*(KEYS\[\w+\]|\w+)\s*[,)])?`)
	assignment = regexp.MustCompile(`(\w+)\s*=\s*(KEYS\[\w+\]\s*(?:;|--|$))?`)
	// A binding gives several names values that no assignment shows: those of a loop, of a function, or before one equals sign.
	binding = regexp.MustCompile(`\bfor\s([\w\s,]+?)\bin\b|\bfunction\b[\w\s.:]*\(([^)]*)\)|((?:\w+\s*,\s*)+\w+)\s*=[^=]`)
	word    = regexp.MustCompile(`\w+`)
	// A continuation is a line that goes on with the expression of the one before.
	continuation = regexp.MustCompile(`\n\s*(\.\.|and\b|or\b)`)
)

// MayRoam reports whether a script with these keys may use slots that it has not declared. Such a one must run alone on its connection.
// Any other gets an error if it tries, so a wrong guess from the text cannot put a pipeline out of order. It calls find only if it must.
func MayRoam(keys [][]byte, find func() *Script) bool {
	if len(keys) == 0 || placement.HasTag(keys[0]) {
		return len(keys) == 0
	}
	s := find()
	return s == nil || !s.keepsToItsKeys() // A leader may have a script that a forwarder lacks.
}

// keepsToItsKeys reports whether the script plainly uses no keys but those that it declares.
func keepsToItsKeys(source string) bool {
	if len(source) > plainBytesMax {
		return false
	}
	calls := plainCall.FindAllStringSubmatch(source, -1)
	declared := namesOfKeys(source)
	for _, call := range calls {
		row, key := command.Lookup([]byte(call[1])), call[2]
		if row == nil || row.FindKeys != nil || row.Keys.First != row.Keys.Last || row.Keys.First > 1 {
			return false
		}
		if row.Keys.First == 1 && !strings.HasPrefix(key, "KEYS[") && !declared[key] {
			return false
		}
	}
	return len(calls) == strings.Count(source, ".call")+strings.Count(source, ".pcall")
}

// namesOfKeys returns the variables that are only ever given an item of KEYS.
func namesOfKeys(source string) map[string]bool {
	names := map[string]bool{}
	for line := range strings.Lines(continuation.ReplaceAllString(source, " $1")) {
		for _, m := range assignment.FindAllStringSubmatch(line, -1) {
			soFar, seen := names[m[1]]
			names[m[1]] = m[2] != "" && (soFar || !seen)
		}
	}
	for _, m := range binding.FindAllStringSubmatch(source, -1) {
		for _, name := range word.FindAllString(m[1]+m[2]+m[3], -1) {
			names[name] = false
		}
	}
	return names
}
