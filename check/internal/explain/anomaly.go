package explain

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/history"
)

// The names of anomalies.
const (
	StaleRead     = "stale read"
	LostWrite     = "lost write"
	AppliedTwice  = "applied twice"
	TornWrite     = "torn write"
	EarlyExpiry   = "early expiry"
	Cycle         = "cycle"
	PhantomValue  = "phantom value"
	Contradiction = "contradiction" // none of the others
)

// diagnose tries each account on each operation, the last to be answered first: until then the
// store might have been right.
func (s *Story) diagnose() {
	suspects := slices.Clone(s.core)
	slices.SortStableFunc(suspects, func(a, b *Line) int { return cmp.Compare(a.Return, b.Return) })
	slices.Reverse(suspects)
	accounts := []func(*Line, string) string{s.repeated, s.outdated, s.overwritten, s.phantom}
	if len(s.Keys) != 1 {
		accounts = slices.Insert(accounts, 0, s.torn, s.cyclic)
	}
	if s.Counted {
		accounts = []func(*Line, string) string{s.counted}
	}
	for _, account := range append(accounts, s.cyclic, s.unexplained) {
		for _, suspect := range suspects {
			for _, key := range s.keysOf(suspect) {
				if s.Anomaly = account(suspect, key); s.Anomaly != "" {
					s.Guilty = suspect
					return
				}
			}
		}
	}
	s.Anomaly, s.Guilty = Contradiction, suspects[0]
}

// Each account returns an anomaly and gives the argument, or else returns "" and says nothing.

// outdated is for an operation that disagrees with one that was answered before it was called.
func (s *Story) outdated(guilty *Line, key string) string {
	found, shown := guilty.found(key)
	witness := last(s.core, func(l *Line) bool {
		left, known := l.left(key)
		step, _ := l.write(key)
		missed := step.Kind == history.Append && shown && !l.made(key, found)
		return precedes(l, guilty) && (known && !guilty.agrees(key, left) || missed)
	})
	if witness == nil {
		return ""
	}
	left, known := witness.left(key)
	_, wrote := witness.write(key)
	switch {
	case !known:
		s.say("%s appended to %q, and was answered %s %s was called.", witness, key, s.before(guilty.Call-witness.Return), guilty)
	case wrote || witness.Writes():
		s.say("%s left %q as %s, and was answered %s %s was called.", witness, key, left, s.before(guilty.Call-witness.Return), guilty)
	default:
		s.say("%s found %q as %s, and was answered %s %s was called.", witness, key, left, s.before(guilty.Call-witness.Return), guilty)
	}
	s.arrows = append(s.arrows, arrow{witness, guilty})
	if !shown {
		s.say("Yet %s was answered as if it were otherwise, and no write between them accounts for that.", guilty)
		return map[bool]string{true: LostWrite, false: StaleRead}[guilty.Writes()]
	}
	s.say("Yet %s found %s.", guilty, found)
	for _, account := range []func(guilty, witness *Line, key string) string{s.expiredEarly, s.overcounted} {
		if anomaly := account(guilty, witness, key); anomaly != "" {
			return anomaly
		}
	}
	return s.wentBack(guilty, witness, key)
}

func (s *Story) expiredEarly(guilty, witness *Line, key string) string {
	found, _ := guilty.found(key)
	holds := func(l *Line) bool {
		return l.grants() && l.Answered() && slices.Contains(l.Keys, key) && l != guilty && !precedes(guilty, l)
	}
	lease := last(s.lines, holds)
	if found.Present || lease == nil || lease.deadline() <= guilty.Return || precedes(lease, witness) && witness.Writes() {
		return ""
	}
	s.leases = append(s.leases, lease)
	s.say("%s gave it %s, so it could not expire until %s after %s was answered.", lease, lease.TTL, Elapsed(lease.deadline()-guilty.Return), guilty)
	// A hold that vanishes long before its time was lost, and not expired.
	if lease.deadline()-guilty.Return > int64(lease.TTL/2) {
		return ""
	}
	s.say("Nothing deleted it, so it expired early.")
	return EarlyExpiry
}

func (s *Story) overcounted(guilty, witness *Line, key string) string {
	found, _ := guilty.found(key)
	left, _ := witness.left(key)
	now, notNow := strconv.ParseInt(found.Text, 10, 64)
	then, notThen := strconv.ParseInt(cmp.Or(left.Text, "0"), 10, 64)
	towards := func(l *Line) bool {
		step, _ := l.write(key)
		return step.Kind == history.Incr && (step.By > 0) == (now > then) && l != guilty && !precedes(guilty, l)
	}
	away := func(l *Line) bool {
		step, _ := l.write(key)
		return step.Kind == history.Incr && (step.By > 0) != (now > then)
	}
	twice := last(s.lines, towards)
	if notNow != nil || notThen != nil || twice == nil || last(s.lines, away) != nil {
		return ""
	}
	s.say("The increments that could come between them, each taken once, do not add up to %d.", now-then)
	s.say("So one of them, such as %s, was applied twice.", twice)
	return AppliedTwice
}

// wentBack tells a read from the past from a write that was undone, by what came afterwards.
func (s *Story) wentBack(guilty, witness *Line, key string) string {
	found, _ := guilty.found(key)
	left, _ := witness.left(key)
	source := s.source(guilty, key, found)
	sees := func(v history.Value) *Line {
		return last(s.lines, func(l *Line) bool {
			saw, shown := l.found(key)
			return shown && saw == v && precedes(guilty, l)
		})
	}
	earlier := last(s.core, func(l *Line) bool {
		saw, shown := l.found(key)
		return shown && saw == found && l != guilty && (l == witness || !precedes(witness, l))
	})
	again := source != nil && earlier != nil && !precedes(source, witness) && earlier != witness
	switch {
	case again:
		s.say("That is what %s wrote, and %s shows that it had already taken effect.", source, earlier)
	case source != nil && precedes(guilty, source):
		s.say("Only %s writes that, and it was called after %s was answered.", source, guilty)
		return PhantomValue
	case source != nil:
		s.say("That is what %s wrote earlier, and no write could have put it back.", source)
	default:
		s.say("No write between them could have made it so.")
	}
	switch kept, lost := sees(left), sees(found); {
	case kept != nil:
		s.say("Afterwards %s found %s again, so %s was answered from an old state.", kept, left, guilty)
		return StaleRead
	case again:
		s.say("So %s took effect a second time.", source)
		return AppliedTwice
	case guilty.Writes():
		s.say("%s went on to write as if that had never been, so a write was lost.", guilty)
		return LostWrite
	case lost != nil:
		s.say("Afterwards %s found %s too, so the store lost a write.", lost, found)
		return LostWrite
	}
	s.say("So %s was answered from an old state. Nothing here shows whether the newer one was lost for good.", guilty)
	return StaleRead
}

// overwritten is for two writes that each replaced the same value.
func (s *Story) overwritten(guilty *Line, key string) string {
	replaced := func(l *Line) (history.Value, bool) {
		found, shown := l.found(key)
		left, known := l.left(key)
		return found, shown && (!known || left != found)
	}
	v, replaces := replaced(guilty)
	rival := last(s.core, func(l *Line) bool {
		other, replaces := replaced(l)
		return l != guilty && replaces && other == v
	})
	if !replaces || rival == nil {
		return ""
	}
	s.say("%s and %s both found %q as %s, and both replaced that.", rival, guilty, key, v)
	s.say("Whichever came second should have found what the first left, since nothing made it %s again.", v)
	s.say("So one of the two writes was lost.")
	return LostWrite
}

// repeated is for a list that has an element twice.
func (s *Story) repeated(guilty *Line, key string) string {
	found, _ := guilty.found(key)
	twice := last(s.lines, func(l *Line) bool {
		step, _ := l.write(key)
		return step.Kind == history.Append && step.Value != "" && strings.Count(found.Text, step.Value) > 1
	})
	if twice == nil {
		return ""
	}
	step, _ := twice.write(key)
	if last(s.lines, func(l *Line) bool { return l != twice && l.made(key, history.Some(step.Value)) }) != nil {
		return ""
	}
	s.say("%s found %s in %q more than once.", guilty, history.Some(step.Value), key)
	s.say("%s appended it once, so that was applied twice.", twice)
	return AppliedTwice
}

// phantom is for a value that nothing had written yet.
func (s *Story) phantom(guilty *Line, key string) string {
	found, _ := guilty.found(key)
	source := s.source(guilty, key, found)
	if !found.Present || len(s.core) > 1 || source != nil && !precedes(guilty, source) {
		return ""
	}
	s.say("%s found %q as %s.", guilty, key, found)
	if source != nil {
		s.say("Only %s writes that, and it was called after %s was answered.", source, guilty)
		return PhantomValue
	}
	s.say("No write that may have taken effect could have made it so.")
	if s.Hint != "" {
		s.say("%s", s.Hint)
	}
	return PhantomValue
}

// torn is for a write of several keys, of which one is seen and another, no earlier, is not.
func (s *Story) torn(guilty *Line, key string) string {
	found, shown := guilty.found(key)
	for _, write := range s.lines {
		step, writes := write.write(key)
		if !shown || !writes || write == guilty || len(s.keysOf(write)) < 2 || len(s.core) > 3 {
			continue
		}
		// An expiry may be torn too, and then the key that is missing is the first to be seen.
		shows := func(l *Line, key string) (has, known bool) {
			found, known := l.found(key)
			step, writes := write.write(key)
			return write.made(key, found) || step.Kind == history.Del && !found.Present, known && writes && l != write
		}
		has, _ := shows(guilty, key)
		for _, other := range s.keysOf(write) {
			witness := last(s.core, func(l *Line) bool {
				hasOther, known := shows(l, other)
				return known && other != key && hasOther != has && (l == guilty || precedes(l, guilty))
			})
			if witness == nil || has && !write.grants() {
				continue
			}
			if write.grants() {
				s.leases = append(s.leases, write)
			}
			seen, _ := witness.found(other)
			verb := map[bool]string{true: "deletes", false: "writes"}[step.Kind == history.Del]
			s.say("%s %s %q and %q at one instant%s.", write, verb, other, key, map[bool]string{true: ", and they expire together"}[write.grants()])
			if witness == guilty {
				s.say("Yet %s found %q as %s and %q as %s.", guilty, other, seen, key, found)
			} else {
				s.say("%s found %q as %s, and was answered %s %s was called.", witness, other, seen, s.before(guilty.Call-witness.Return), guilty)
				s.say("Yet %s found %q as %s.", guilty, key, found)
				s.arrows = append(s.arrows, arrow{witness, guilty})
			}
			s.say("So the store showed only a part of %s.", write)
			return TornWrite
		}
	}
	return ""
}

func (s *Story) counted(guilty *Line, _ string) string {
	s.say("Again and again, an answer shows a value that no answered write could have left there.")
	s.say("Each time, only a write of unknown outcome can explain it, and each of those takes effect at most once.")
	s.say("By %s, they have run out. Which of the answers were wrong cannot be told.", guilty)
	return StaleRead
}

// unexplained gives what is certain when no account fits.
func (s *Story) unexplained(guilty *Line, _ string) string {
	for i, later := range s.core {
		if first := last(s.core[:i], func(l *Line) bool { return precedes(l, later) }); first != nil {
			s.say("%s was answered %s %s was called.", first, s.before(later.Call-first.Return), later)
			s.arrows = append(s.arrows, arrow{first, later})
		}
	}
	s.say("Every order that the times allow gives some operation another answer than it got. %s was the last to be answered.", guilty)
	return Contradiction
}
