package consensus

import "slices"

// Nearly every message that a follower gets is the next entry from the leader
// that it knows, which Raft has only one answer to: store it, and acknowledge it
// once synced. Going through the library for each costs more than all else that
// a follower does. So the replica does that much itself, and shows the library
// those entries later, a run at a time, and always before anything else. To the
// library this is a slow network that merges appends.

const runEntriesMax = 64

// A run is the end of the log that the library has not seen.
type run struct {
	entries uint64
	commit  uint64 // the highest that the leader gave with them
}

// extendRun takes in an append, if it is of that plain kind.
func (r *Replica) extendRun(m *Message) bool {
	fromLeader := m.Kind == Append && m.Term == r.term && m.From == r.leader
	if !fromLeader || len(m.Entries) == 0 || m.position() != r.log.last() {
		return false
	}
	// A change of members must go to disk with the commit index that permitted it.
	// And nothing is put off while such a change, or a client, waits to be applied.
	if slices.ContainsFunc(m.Entries, changesMembers) || r.commit < r.lastChange || r.machine.Impatient() {
		return false
	}
	r.heard(m)
	must(r.log.append(m.Entries))
	r.writeEntries(m.Entries)
	r.hold(Message{Kind: AppendReply, To: m.From, Term: r.term, Index: r.log.last().Index})
	r.run = run{r.run.entries + uint64(len(m.Entries)), max(r.run.commit, m.Commit)}
	if r.run.entries >= runEntriesMax {
		r.endRun()
	}
	return true
}

// endRun brings the library up to date with everything.
func (r *Replica) endRun() {
	r.endSteady()
	if r.run.entries > 0 {
		seen := r.seenIndex()
		merged := Message{
			Kind: Append, From: r.leader, To: r.id, Term: r.term, LogTerm: r.log.termAt(seen), Index: seen, Commit: r.run.commit,
			Entries: r.log.sliceIn(&r.boxes, seen+1, r.log.last().Index+1, noLimit),
		}
		must(r.stir().Step(r.shown.set(&merged)))
	}
	r.process()
}

// seenIndex is where the log ends, as far as the library knows.
func (r *Replica) seenIndex() uint64 { return r.log.last().Index - r.run.entries - r.steady.entries }
