package jepsen

import (
	"slices"
	"strings"

	"olympos.io/encoding/edn"
)

// Jepsen writes with Clojure's printer, which has forms that EDN lacks, such as #object[…], 1/2 and #"pattern".
// So the end of an event is found by its brackets alone.

// cutForm splits a text after its first value, and reports whether that has an end. A tag is part of the value that follows it.
func cutForm(text string) (form, rest string, whole bool) {
	for at, depth := 0, 0; at < len(text); {
		first := text[at]
		at++
		switch first {
		case ' ', '\t', '\r', '\n', ',':
			continue
		case ';':
			at += lengthBefore(text[at:], "\n")
			continue
		case '[', '(', '{':
			depth++
		case ']', ')', '}':
			depth--
		case '"':
			for ; at < len(text) && text[at] != '"'; at++ {
				if text[at] == '\\' {
					at++
				}
			}
			at++
		default:
			if first == '\\' { // A character may be a bracket or a quote.
				at = min(at+1, len(text))
			}
			isTag := first == '#' && !strings.HasPrefix(text[at:], "#")
			if at += lengthBefore(text[at:], " \t\r\n,;\"\\[](){}"); isTag {
				continue
			}
		}
		if depth <= 0 && at <= len(text) {
			return text[:at], text[at:], true
		}
	}
	return text, "", false
}

func lengthBefore(text, stops string) int {
	if at := strings.IndexAny(text, stops); at >= 0 {
		return at
	}
	return len(text)
}

// looseFields is ednWords for the inside of an event. It keeps as text the values that are not EDN, provided that they bear on no verdict.
func looseFields(text string) (words []any, usable bool) {
	var ofNemesis, lacksValue bool
	for text = skipSpace(text); text != ""; text = skipSpace(text) {
		var form string
		form, text, _ = cutForm(text)
		var name edn.Keyword
		if len(words)%2 == 1 {
			name, _ = words[len(words)-1].(edn.Keyword)
		}
		switch decoded, err := ednWords(form); {
		case err == nil:
			words, ofNemesis = append(words, decoded...), ofNemesis || name == "process" && form == ":nemesis"
		case name == "" || slices.Contains([]edn.Keyword{"process", "type", "f", "key", "time", "index"}, name):
			return nil, false
		default:
			words, lacksValue = append(words, form), lacksValue || name == "value"
		}
	}
	return words, ofNemesis || !lacksValue
}
