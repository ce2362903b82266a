package command

import "slices"

// A script runs on past the first key that it lacks, as if that were absent. The keys that it comes to then are only guesses,
// since it may take another branch once it has the first. So no guess may be the reason why it fails. See L17 of spec/lending.md.

// Strays are the keys that a batch has used without naming them. Some may come more than once.
type Strays struct {
	Keys [][]byte
	sure int // So many of the first belong to one command, which ran on true values.
}

// wantStrays leaves out the guesses that have been dropped before. It will take those once a run has shown that they are needed.
func (b *Borrowing) wantStrays(s Strays) {
	b.want(s.Keys[:s.sure], true)
	sure := len(b.keys)
	b.want(slices.DeleteFunc(s.Keys[s.sure:], func(name []byte) bool { return b.dropped[string(name)] }), true)
	for _, k := range b.keys[sure:] {
		k.guessed = true
	}
}

// DropGuesses is for an attempt that has been refused, or has waited for too long. It forgets the guesses that may be to blame,
// and reports whether there were any. The batch then needs a new Plan.
func (b *Borrowing) DropGuesses() bool {
	before := len(b.keys)
	b.keys = slices.DeleteFunc(b.keys, func(k *wantedKey) bool {
		if !k.guessed || k.part == nil || !b.mayBlame(k.part) {
			return false
		}
		if b.dropped == nil {
			b.dropped = map[string]bool{}
		}
		b.dropped[string(k.name)] = true
		delete(b.byName, string(k.name))
		return true
	})
	return len(b.keys) < before
}

// AwaitsOnlyGuesses reports whether the batch has every key that it is known to need.
func (b *Borrowing) AwaitsOnlyGuesses() bool {
	return !slices.ContainsFunc(b.keys, func(k *wantedKey) bool { return !k.guessed && k.part != nil && k.part.answer == nil })
}

func (b *Borrowing) mayBlame(p *part) bool {
	if b.refusal == nil {
		return p.answer == nil
	}
	return b.refusal.Kind != Refused || p.wrote(b.refusal) // The home refuses if all the answers together are too large.
}
