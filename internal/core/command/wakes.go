package command

import "github.com/harrowgate/tappet/internal/core/kv"

// wantOfGroup is what the consumers of a stream's group wait for.
func wantOfGroup(name []byte) string { return "group " + string(name) }

// Wakes says which of the commands that are blocked on a key could be served by one of a draft's changes to it:
// all of them, those that want one thing, or none. Most changes to a stream only keep its consumers' books.
func Wakes(d *kv.Draft, change kv.Change) (all bool, what string) {
	if len(change.Element) == 0 {
		return true, ""
	}
	switch v, _, _ := d.Tx(change.Slot).Get(change.Key); {
	case v.Type != kv.Stream:
		return true, ""
	case change.Element[0] == groupTag:
		return false, wantOfGroup(change.Element[len(allGroups):])
	}
	return change.Element[0] == entryTag && !change.Removes, ""
}
