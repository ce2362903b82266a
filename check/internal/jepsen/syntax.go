package jepsen

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"olympos.io/encoding/edn"
)

var (
	jsonLine = regexp.MustCompile(`^\s*\{\s*"`)
	// None of these names is one of ours.
	jsonEvent = regexp.MustCompile(`^\s*(\[\s*\{\s*"|\{\s*"(process|type|f|value|key|index|time|node|error)")`)
	anyEvent  = regexp.MustCompile(`:(invoke|nemesis|process)\b`)

	ednSpace    = regexp.MustCompile(`^(?:[\s,]|;.*)*`)
	hiddenEvent = regexp.MustCompile(`(?i);.*(:type[\s,;]*:(invoke|ok|fail|info)\b|\d[ \t]+:(invoke|ok|fail|info)[ \t]+:)`)
	// A semicolon in a string or a character begins no comment.
	ednQuoted = regexp.MustCompile(`;.*|"(?s:\\.|[^"\\])*"|\\.`)
	// A log can begin with a bracket too, as in "[main] INFO".
	ednStart = regexp.MustCompile(`^(?:[{#]|[\[(](?:[\s,]|;.*)*(?:[{#\])]|$))`)
	ednTag   = regexp.MustCompile(`^(?:#[A-Za-z][\w./-]*\s*)?`)
)

// Detect reports whether a file that begins with start is for Parse.
func Detect(start string) bool {
	return jsonEvent.MatchString(start) || !jsonLine.MatchString(start) && anyEvent.MatchString(start)
}

func (p *parser) parse(text string) error {
	if jsonEvent.MatchString(text) {
		return p.parseJSON(text)
	}
	if ednStart.MatchString(skipSpace(text)) {
		return p.parseEDN(text)
	}
	return p.parseLog(text)
}

func skipSpace(text string) string { return text[len(ednSpace.FindString(text)):] }

func (p *parser) parseEDN(text string) error {
	p.line = 1
	moveTo := func(rest string) { // It stops at a comment that hides an event.
		if hidden := hiddenEvent.FindStringIndex(ednSpace.FindString(rest)); hidden != nil {
			rest = rest[hidden[0]:]
		} else {
			rest = skipSpace(rest)
		}
		p.line += strings.Count(text[:len(text)-len(rest)], "\n")
		text = rest
	}
	moveTo(text)
	end := map[byte]string{'[': "]", '(': ")"}[text[0]]
	moveTo(text[len(end):])

	for text != "" && (end == "" || !strings.HasPrefix(text, end)) {
		untagged := text[len(ednTag.FindString(text)):]
		if strings.HasPrefix(untagged, "#_") {
			return errors.New("#_ discards this event, which may yet have happened; remove the one or the other")
		} else if text[0] == ';' {
			return errors.New("this event is commented out, but may yet have happened; remove the semicolon or the line")
		}
		form, rest, whole := cutForm(untagged)
		if !whole {
			return errors.New("the file is cut off")
		}
		if hidesEvent(form) {
			return errors.New("a part of another event is commented out inside this one; remove the semicolons or their lines")
		}
		e, err := ednEvent(form)
		if err != nil {
			return err
		}
		if err := p.add(e); err != nil {
			return err
		}
		moveTo(rest)
	}
	if !strings.HasPrefix(text, end) {
		return fmt.Errorf("the file is cut off: expected %q", end)
	}
	if moveTo(text[len(end):]); text != "" {
		return errors.New("expected the end of the file")
	}
	return nil
}

func hidesEvent(form string) bool {
	return strings.Contains(form, ";") && hiddenEvent.MatchString(ednQuoted.ReplaceAllStringFunc(form, func(quoted string) string {
		if quoted[0] == ';' {
			return quoted
		}
		return ""
	}))
}

// ednEvent reads a map as a vector, since the library would let a repeated name pass.
func ednEvent(text string) (event, error) {
	if !strings.HasPrefix(text, "{") {
		return nil, errors.New("expected a map")
	}
	words, err := ednWords(text[1 : len(text)-1])
	if err != nil {
		var usable bool
		if words, usable = looseFields(text[1 : len(text)-1]); !usable {
			return nil, err
		}
	}
	e := event{}
	for ; len(words) > 0; words = words[2:] {
		name, isKeyword := words[0].(edn.Keyword)
		if !isKeyword || len(words) == 1 {
			return nil, errors.New("expected a map from keywords to values")
		}
		if _, repeated := e[string(name)]; repeated {
			return nil, fmt.Errorf("%s is given twice", name)
		}
		e[string(name)] = words[1]
	}
	return e, nil
}

// nestingMax keeps the library, which calls itself for each bracket and tag, within its stack.
const nestingMax = 100_000

// ednWords reads all the values in a text.
func ednWords(text string) (words []any, _ error) {
	var opened int
	for _, mark := range []string{"[", "(", "{", "#"} {
		opened += strings.Count(text, mark)
	}
	if opened > nestingMax {
		return nil, fmt.Errorf("an event has over %d brackets", nestingMax)
	}
	d := edn.NewDecoder(strings.NewReader("[" + text + "]"))
	if err := d.Decode(&words); err != nil {
		return nil, err
	} else if _, err := d.Buffered().Peek(1); err == nil {
		return nil, errors.New("a bracket is closed that was not opened")
	}
	return words, nil
}
