package command

import (
	"fmt"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// A Narrator says what a log's effects on elements did, in the terms of the commands. Such an effect does not give
// its key's type, so the narrator goes by the element's name, which each type begins differently.
type Narrator struct {
	Quote func([]byte) string

	key    string
	sorted bool // The key is known to be a sorted set.
	member bool // The last text was of a member's value, which may turn out to be a score.
}

// Tell takes every effect in turn. It returns no text for one that is not on an element, or only keeps a type's own records.
// If the text corrects the last one that it gave, the caller drops that.
func (n *Narrator) Tell(e kv.Effect) (text string, corrects bool) {
	if e.Kind == kv.Deadline && len(e.Name) >= cursorBytes && e.N == 0 {
		return n.Quote(e.Name[cursorBytes:]) + " lost its expiry", false
	} else if e.Kind == kv.Deadline && len(e.Name) >= cursorBytes {
		return n.Quote(e.Name[cursorBytes:]) + " given an expiry", false
	}
	put, onElement := e.Kind == kv.PutElement, e.Kind == kv.PutElement || e.Kind == kv.RemoveElement
	if !onElement || string(e.Key) != n.key {
		n.key, n.sorted, n.member = string(e.Key), false, false
	}
	if !onElement || len(e.Name) == 0 {
		return "", false
	}
	name := e.Name
	switch member, isMember := MemberIn(name); {
	case name[0] == 0 && len(name) > scoreBytes: // A place follows its member, except in a copy of a whole set.
		if n.sorted = true; !put {
			return "", false
		}
		member, score := splitPlace(name)
		corrects, n.member = n.member, false
		return fmt.Sprintf("%s given the score %v", n.Quote(member), decodeScore(score)), corrects
	case isMember:
		member := n.Quote(member)
		switch n.member = put && !n.sorted; {
		case !put:
			return member + " removed", false
		case n.sorted:
			return "", false
		case len(e.Value) == 0:
			return member + " added", false
		}
		return member + " set to " + n.Quote(e.Value), false
	case name[0] == entryTag && put:
		return fmt.Sprintf("entry %s added", idAtEnd(name).appendText(nil)), false
	case name[0] == entryTag:
		return fmt.Sprintf("entry %s removed", idAtEnd(name).appendText(nil)), false
	case name[0] == groupTag && put:
		return fmt.Sprintf("consumer group %s changed", n.Quote(name[1:])), false
	case name[0] == groupTag:
		return fmt.Sprintf("consumer group %s removed", n.Quote(name[1:])), false
	case name[0] == pendingTag && !put:
		return fmt.Sprintf("entry %s is no longer pending", idAtEnd(name).appendText(nil)), false
	case name[0] < entryTag:
		return "", false
	case put:
		return fmt.Sprintf("item %s stored", n.Quote(e.Value)), false
	}
	return "an item removed", false
}
