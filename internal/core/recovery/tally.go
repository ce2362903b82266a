package recovery

import "github.com/harrowgate/tappet/internal/core/membership"

// A Tally counts the answers to one question: 1 for a vote, or the index
// acknowledged. It keeps those of unsound replicas from Raft until they are harmless.
type Tally struct{ answers []answer }

type answer struct {
	id       membership.ID
	upTo     [Amnesiac + 1]uint64 // the highest that counts at least as each standing
	released uint64
}

func (t *Tally) of(id membership.ID) *answer {
	for i := range t.answers {
		if t.answers[i].id == id {
			return &t.answers[i]
		}
	}
	t.answers = append(t.answers, answer{id: id})
	return &t.answers[len(t.answers)-1]
}

// Add counts an answer, as Roll.Weigh has weighed it.
func (t *Tally) Add(from membership.ID, weight Standing, value uint64) {
	a := t.of(from)
	for ; weight <= Amnesiac; weight++ {
		a.upTo[weight] = max(a.upTo[weight], value)
	}
}

// Counted returns the highest value that a member has answered, other than as an amnesiac.
func (t *Tally) Counted(id membership.ID) uint64 { return t.of(id).upTo[Suspect] }

// Reached returns the highest value that a quorum has answered, whichever suspect deceives.
func (t *Tally) Reached(c *membership.Config) uint64 {
	as := func(weight Standing) func(membership.ID) uint64 {
		return func(id membership.ID) uint64 { return t.of(id).upTo[weight] }
	}
	return c.Agreed(func(voters []membership.ID) uint64 {
		needed := Quorum(len(voters))
		return max(membership.ReachedBy(membership.Majority(len(voters)), voters, as(Sound)), membership.ReachedBy(needed, voters, as(Suspect)))
	})
}

// Quorum is how many of n voters must answer if any of them is a suspect: with one left out,
// the rest are still a majority. Of one or two that is more than there are, so only a vouch helps.
func Quorum(n int) int { return n/2 + 2 }

// Release passes on as much of each unsound answer as can no longer decide anything:
// up to what a quorum has reached, or what was decided before. Each is passed on once.
func (t *Tally) Release(c *membership.Config, decided uint64, pass func(from membership.ID, value uint64)) {
	for i := range t.answers {
		passed := max(t.answers[i].released, t.answers[i].upTo[Sound])
		if t.answers[i].upTo[Amnesiac] <= passed {
			continue
		}
		harmless := t.Harmless(c, decided)
		if a := &t.answers[i]; harmless > passed {
			a.released = min(a.upTo[Amnesiac], harmless)
			pass(a.id, a.released)
		}
	}
}

// Harmless returns the highest value that Raft may be told of any member.
func (t *Tally) Harmless(c *membership.Config, decided uint64) uint64 {
	return max(decided, t.Reached(c))
}
