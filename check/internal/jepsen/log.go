package jepsen

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"olympos.io/encoding/edn"
)

// In jepsen.log and history.txt an event is a line that ends in a process, a type, a function and a value.
// After a :fail or an :info, an error may follow in free text.
var logLine = regexp.MustCompile(`(?:^|\s)(\d+|:nemesis)\s+:(invoke|ok|fail|info)(?:\s+|$)(.*)`)

// The other lines are skipped, but to skip an event could make a bad history pass. So a line is refused if
// it looks like an event in any spelling. Events that are only quoted, in the test or its results, do not count.
var (
	quotedTypes = regexp.MustCompile(`:type\s+:\w+|[\[{(](?::[\w-]+\s*)+[\]})]`)
	strayLine   = regexp.MustCompile(`(?i::(invoke|ok|fail|info))[^!-~]+:|(^|\s)\d+\s+(invoke|ok|fail|info)\s+:\w`)
	strayMap    = regexp.MustCompile(`^[\[(]?(#[\w./-]+\s*)?\{[^{]*:type\s+:(invoke|ok)\b|^\s*\[?\s*\{.*"(op|process)"\s*:`)
	testBegins  = regexp.MustCompile(`jepsen\.core\W+Running test\b`)
)

// colour matches what a terminal's logger or `grep --color` puts around words.
var colour = regexp.MustCompile("\x1b\\[[0-9;]*[mK]")

func (p *parser) parseLog(text string) error {
	for line := range strings.Lines(text) {
		p.line++
		if err := errors.Join(p.ctx.Err(), p.parseLine(colour.ReplaceAllString(line, ""))); err != nil {
			return err
		}
	}
	return p.refuseMangledAnswers(text)
}

var anyWord = regexp.MustCompile(`[\w-]+`)

// refuseMangledAnswers needs no pattern for how an event may be mangled. If that was an invocation, its completion has been refused.
// If it was a completion, its operation is still open, as none is after a test that has run to its end.
// So no skipped line may name the process or the function of an earlier operation that stays open.
func (p *parser) refuseMangledAnswers(text string) error {
	if len(p.pending) == 0 {
		return nil
	}
	since := map[string]int{} // This has the first line of an open operation that has each word.
	for process, asked := range p.pending {
		for _, name := range []string{fmt.Sprint(process), string(asked.f)} {
			line := p.Ops[asked.op].Line
			since[name] = min(cmp.Or(since[name], line), line)
		}
	}
	first := slices.Min(slices.Collect(maps.Values(since)))
	p.line = 0
	for line := range strings.Lines(text) {
		if p.line++; p.line <= first {
			continue
		}
		if line = colour.ReplaceAllString(line, ""); logLine.MatchString(line) {
			continue
		}
		for _, name := range anyWord.FindAllString(line, -1) {
			if asked := since[name]; 0 < asked && asked < p.line {
				return fmt.Errorf("this is no event, but may be a mangled answer to line %d, which has none; mend this line or remove it", asked)
			}
		}
	}
	return nil
}

func (p *parser) parseLine(line string) error {
	match := logLine.FindStringSubmatch(line)
	switch {
	case strings.Contains(line, "\x00"):
		return errors.New("the line has zero bytes, as a crash may leave in place of events; mend this line or remove it")
	case !strings.HasSuffix(line, "\n") && strings.TrimSpace(line) != "":
		// A value cut short is still a value, so only the newline shows that the line is whole.
		return errors.New("the line is cut off; if it is whole, end it with a newline")
	case match == nil && len(p.Ops) > 0 && testBegins.MatchString(line):
		return errors.New("a second test begins here; check each test's log by itself")
	case match == nil && (strayMap.MatchString(line) || strayLine.MatchString(quotedTypes.ReplaceAllString(line, ""))):
		return errors.New("this looks like an operation, but a log line has a process's number, a type, a function and a value")
	case match != nil && logLine.MatchString(match[3]):
		return errors.New("this looks like two operations; give each a line")
	case match == nil || match[1] == ":nemesis":
		return nil
	case strings.ContainsAny(strings.TrimSpace(line)[:1], ";#"):
		return errors.New("this operation is struck out, but may yet have happened; remove the mark or the line")
	}
	kind, text, failure := match[2], match[1]+" "+match[3], ""
	if kind == "fail" || kind == "info" {
		text, failure = cutWords(text, 3)
	}
	words, err := ednWords(text)
	if err != nil || len(words) < 3 {
		return errors.New("expected a process, a type, a function and a value")
	} else if len(words) > 3 {
		return errors.New("the meaning of what follows the value is not known; a key and a value are written [key value]")
	}
	e := event{"process": words[0], "type": edn.Keyword(kind), "f": words[1], "value": words[2]}
	if failure != "" {
		e["error"] = failure
	}
	return p.add(e)
}

// ednToken matches a string, a bracket, or anything else up to a space.
var ednToken = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|#\{|[\[({\])}]|[^\s,"\[({\])}]+`)

// cutWords splits a text after so many EDN values. What follows them need not be EDN.
func cutWords(text string, count int) (words, rest string) {
	depth := 0
	for _, at := range ednToken.FindAllStringIndex(text, -1) {
		switch text[at[0]:at[1]] {
		case "[", "(", "{", "#{":
			depth++
		case "]", ")", "}":
			depth--
		}
		if depth > 0 {
			continue
		}
		if count--; count == 0 {
			return text[:at[1]], strings.TrimSpace(text[at[1]:])
		}
	}
	return text, ""
}
