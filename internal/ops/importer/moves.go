package importer

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A move puts those keys of a database that begin with a prefix into another database.
type move struct {
	from   int
	prefix string
	to     int
	rule   string // This is how the operator wrote it.
}

// Moves say which keys go to a database with another number. The one with the longest prefix comes first.
type Moves []move

var moveSyntax = regexp.MustCompile(`(?s)^(?:(\d{1,9})|(?:(\d{1,9})/)?([^*]+)\*)=(\d{1,9})$`)

// ParseMoves reads rules such as 2=5, bull:*=1 and 2/bull:*=1. A prefix alone is one of the usual database.
func ParseMoves(rules []string, usual int) (all Moves, _ error) {
	for _, rule := range rules {
		parts := moveSyntax.FindStringSubmatch(rule)
		if parts == nil {
			return nil, fmt.Errorf("--into %q must look like 0=1 for a database, 'bull:*=1' for a prefix, or '2/bull:*=1' for a prefix of database 2", rule)
		}
		m := move{prefix: parts[3], rule: rule}
		m.from, _ = strconv.Atoi(cmp.Or(parts[1], parts[2], strconv.Itoa(usual))) // The pattern has checked the digits.
		m.to, _ = strconv.Atoi(parts[4])
		if slices.ContainsFunc(all, func(other move) bool { return other.from == m.from && other.prefix == m.prefix }) {
			return nil, fmt.Errorf("--into %q is about the same keys as an earlier one", rule)
		}
		all = append(all, m)
	}
	slices.SortStableFunc(all, func(a, b move) int { return len(b.prefix) - len(a.prefix) })
	return all, nil
}

// checkMoves refuses a rule that fits no key, before anything is written. It is probably mistyped, and the keys that it was meant for would go astray.
func (r *run) checkMoves(ctx context.Context) error {
	unused := slices.Clone(r.Moves)
	for _, s := range r.source.shards {
		isHere := func(m move) bool { return m.from == s.database }
		if !r.wants(s.database) || !slices.ContainsFunc(unused, isHere) {
			continue
		}
		_, keys, err := r.source.open(ctx, s)
		if err != nil {
			return err
		}
		for k, err := range keys {
			if err != nil {
				return err
			}
			unused = slices.DeleteFunc(unused, func(m move) bool { return isHere(m) && strings.HasPrefix(k.key, m.prefix) })
			if !slices.ContainsFunc(unused, isHere) {
				break
			}
		}
	}
	if len(unused) > 0 {
		return fmt.Errorf("--into %q fits no key that is to be copied, so nothing was written; correct the rule or leave it out, or if its keys are yet to come, make one first", unused[0].rule)
	}
	return nil
}

// Highest returns the highest database that any key is moved to.
func (all Moves) Highest() (to int) {
	for _, m := range all {
		to = max(to, m.to)
	}
	return to
}

// placeOf returns the name that a key of the source has in the target.
func (all Moves) placeOf(database int, key string) name {
	for _, m := range all {
		if m.from == database && strings.HasPrefix(key, m.prefix) {
			return name{m.to, key}
		}
	}
	return name{database, key}
}

// sourceOf returns the one database of the source that may fill a place. So no two keys are ever taken for one.
// If that database's key goes elsewhere, nothing fills the place.
func (all Moves) sourceOf(n name) int {
	for _, m := range all {
		if m.to == n.database && strings.HasPrefix(n.key, m.prefix) && all.placeOf(m.from, n.key) == n {
			return m.from
		}
	}
	return n.database
}

// empties reports whether all of a database goes elsewhere.
func (all Moves) empties(database int) bool {
	return slices.ContainsFunc(all, func(m move) bool { return m.from == database && m.prefix == "" && m.to != database })
}
