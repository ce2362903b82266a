package jepsen

import (
	"bufio"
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

	logLine = regexp.MustCompile(`(?:^|\s)(\d+|:nemesis)\s+:(invoke|ok|fail|info)\b\s*(.*)`)
	// A log's other lines are skipped, but to skip an operation could make a bad history pass.
	strayEvent = regexp.MustCompile(`:(invoke|ok|fail|info)\s+:|^\s*\{\s*"|:type\s+:(invoke|ok)\b`)
	struckOut  = regexp.MustCompile(`^\s*[;#]`)

	ednSpace = regexp.MustCompile(`^(?:[\s,]|;.*)*`)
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
	if start := skipSpace(text); start != "" && strings.ContainsRune("[({#", rune(start[0])) {
		return p.parseEDN(text)
	}
	return p.parseLog(text)
}

func skipSpace(text string) string { return text[len(ednSpace.FindString(text)):] }

// mismatch is the type of a :cas in a log line that fails with no error: it found another value.
// In EDN, :fail says only that nothing happened.
var mismatch = new(int)

func (p *parser) parseLog(text string) error {
	for line := range strings.Lines(text) {
		p.line++
		match := logLine.FindStringSubmatch(line)
		switch {
		case p.ctx.Err() != nil:
			return p.ctx.Err()
		case !strings.HasSuffix(line, "\n") && strings.TrimSpace(line) != "":
			// A value cut short is still a value, so only the newline shows that the line is whole.
			return errors.New("the line is cut off; if it is whole, end it with a newline")
		case match == nil && strayEvent.MatchString(line):
			return errors.New("this looks like an operation, but a log line has a process's number, a type, a function and a value")
		case match != nil && logLine.MatchString(match[3]):
			return errors.New("this looks like two operations; give each a line")
		case match == nil || match[1] == ":nemesis":
			continue
		case struckOut.MatchString(line):
			return errors.New("this operation is struck out, but may yet have happened; remove the mark or the line")
		}
		words, err := ednWords(match[1] + " " + match[3])
		if err != nil || len(words) < 3 {
			return errors.New("expected a process, a type, a function and a value")
		}
		if mayHaveError := match[2] == "fail" || match[2] == "info"; len(words) > 3 && !mayHaveError {
			return errors.New("the meaning of what follows the value is not known; a key and a value are written [key value]")
		}
		e := event{"process": words[0], "type": edn.Keyword(match[2]), "f": words[1], "value": words[2]}
		_, hasArguments := words[2].([]any)
		plainCAS := words[1] == edn.Keyword("cas") && hasArguments && len(words) == 3
		if plainCAS && match[2] == "fail" {
			e["type"] = mismatch
		}
		if err := p.add(e); err != nil {
			return err
		}
	}
	return nil
}

func (p *parser) parseEDN(text string) error {
	p.line = 1
	moveTo := func(rest string) {
		rest = skipSpace(rest)
		p.line += strings.Count(text[:len(text)-len(rest)], "\n")
		text = rest
	}
	moveTo(text)
	end := map[byte]string{'[': "]", '(': ")"}[text[0]]
	moveTo(text[len(end):])

	// The decoder reads through this buffer, so what is left in it tells where an event ended.
	buffer := bufio.NewReader(nil)
	for text != "" && (end == "" || !strings.HasPrefix(text, end)) {
		if strings.HasPrefix(text[len(ednTag.FindString(text)):], "#_") {
			return errors.New("#_ discards this event, which may yet have happened; remove the one or the other")
		}
		rest := strings.NewReader(text[len(ednTag.FindString(text)):])
		buffer.Reset(rest)
		var raw edn.RawMessage
		err := edn.NewDecoder(buffer).Decode(&raw)
		left := rest.Len() + buffer.Buffered()
		if err != nil && left == 0 {
			return errors.New("the file is cut off")
		} else if err != nil {
			return err
		}
		e, err := ednEvent(text[len(ednTag.FindString(text)) : len(text)-left])
		if err != nil {
			return err
		}
		if err := p.add(e); err != nil {
			return err
		}
		moveTo(text[len(text)-left:])
	}
	if !strings.HasPrefix(text, end) {
		return fmt.Errorf("the file is cut off: expected %q", end)
	}
	if moveTo(text[len(end):]); text != "" {
		return errors.New("expected the end of the file")
	}
	return nil
}

// ednEvent reads a map as a vector, since the library would let a repeated name pass.
func ednEvent(text string) (event, error) {
	if !strings.HasPrefix(text, "{") {
		return nil, errors.New("expected a map")
	}
	words, err := ednWords(text[1 : len(text)-1])
	if err != nil {
		return nil, err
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
