package group

import "testing"

// commitUnderAnother has node 2 lead the next term, and commit all that this replica has logged.
func (r *rig) commitUnderAnother() {
	m := r.overwriting(true)
	m.LogTerm, m.Index = r.last().GetTerm(), r.last().GetIndex()
	m.Commit, *m.Entries[0].Index = m.Index+1, m.Index+1
	r.hear(m)
}

// A giver counts how often its pop was found to have committed after all.
type giver struct {
	Signal
	heir Signal
}

func (g giver) Orphaned() Caller { return g.heir }

func TestAnUncertainPopIsFollowedUntilItsEntryIsSettled(t *testing.T) {
	for name, c := range map[string]struct {
		settle func(*rig)
		want   int
	}{
		"it commits":                    {(*rig).acknowledge, 2},
		"the next leader overwrites it": {func(r *rig) { r.overwrite(true) }, 0},
		"the next leader commits it":    {(*rig).commitUnderAnother, 2},
	} {
		t.Run(name, func(t *testing.T) {
			r, g := newRig(t, false), giver{make(Signal, 3), make(Signal, 3)}
			by := func(req *Request) { req.Caller = g }
			r.send("rpush k a b c")
			r.settle()
			pops := []*Request{r.send("blpop k 0", by), r.send("blpop k 0", by, withToken), r.send("lpop k", by)}
			r.Flush()
			r.pass(Deadline)
			r.ended(Uncertain, pops...)
			r.expect(len(g.heir) == 0, "an item was given back before its pop had committed")
			c.settle(r)
			r.expect(len(g.heir) == c.want, "%d items were given back", len(g.heir))
		})
	}
}

// B1821. Otherwise the next leader, which has not counted it, could let a withdrawal have the item too.
func TestTheRepeatOfAPopThatCouldBeWithdrawnWaitsForItsCountToCommit(t *testing.T) {
	r := newRig(t, false)
	r.send("rpush k a")
	r.send("lpop k", withToken, asClient)
	r.commit()
	var repeats []*Request
	for range 5 {
		repeats = append(repeats, r.send("lpop k", withToken))
	}
	r.expect(r.reign.unconfirmed.head == nil, "a repeat waits only for a round")
	r.commit()
	for _, repeat := range repeats {
		r.got(repeat, "a")
	}
	r.send("lpop k", withToken)
	r.expect(r.reign.unconfirmed.head != nil, "repeats go on waiting for the disks")
}
