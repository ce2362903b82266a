package consensus

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harrowgate/tappet/internal/core/membership"
	"github.com/harrowgate/tappet/internal/core/recovery"
)

func newSteadyRig(t rapid.TB) *rig {
	r := newRig(t, 5)
	r.win()
	r.tick(heartbeatTicks + 1)
	r.sent = nil
	return r
}

// Two leaders hear the same, but one shows everything to the library at once.
func TestASteadyLeaderAgreesWithTheLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steady, plain := newSteadyRig(t), newSteadyRig(t)
		hear := func(messages ...Message) {
			steady.hear(messages...)
			plain.endRun()
			plain.hear(messages...)
		}
		follower := func(t *rapid.T) membership.ID { return rapid.SampledFrom(steady.config.Voters[1:]).Draw(t, "from") }
		ack := func(t *rapid.T) Message {
			m := steady.ackOf(follower(t))
			m.Index -= rapid.Uint64Range(0, min(3, m.Index-1)).Draw(t, "behind")
			return m
		}
		t.Repeat(map[string]func(*rapid.T){
			"propose": func(t *rapid.T) {
				if steady.Serving() {
					data := bytes.Repeat([]byte{byte(steady.LogEnd().Index)}, rapid.SampledFrom([]int{1, 9, 30, 40_000}).Draw(t, "bytes"))
					steady.Propose(data)
					must(plain.stir().Propose(data))
					hear()
				}
			},
			"ack":      func(t *rapid.T) { hear(ack(t)) },
			"two acks": func(t *rapid.T) { hear(ack(t), ack(t)) },
			"rare": func(t *rapid.T) {
				switch m := ack(t); rapid.IntRange(0, 9).Draw(t, "kind") {
				case 0:
					hear(as(recovery.Suspect, m))
				case 1:
					m.Reject, m.Hint = true, m.Index-1
					hear(m)
				case 2:
					m.Term++
					hear(m)
				case 3, 4:
					steady.slowDisk, plain.slowDisk = !steady.slowDisk, !steady.slowDisk
					hear()
				default:
					steady.tick(1)
					plain.tick(1)
				}
			},
			"": func(t *rapid.T) {
				describe := func(r *rig) string {
					return fmt.Sprint(r.Leads(), r.term, r.commit, r.applied, r.LogEnd(), len(r.records))
				}
				if got, want := describe(steady), describe(plain); got != want || !slices.Equal(steady.appliedValues, plain.appliedValues) {
					t.Fatalf("the steady leader is at %s, and the other at %s", got, want)
				}
			},
		})
		if !slices.EqualFunc(steady.records, plain.records, bytes.Equal) {
			t.Fatal("their disks differ")
		}
	})
}

func TestASteadyLeaderSendsEachEntryOnce(t *testing.T) {
	r := newSteadyRig(t)
	for range 3 {
		r.propose()
		r.commitWith(r.config.Voters[1:3]...)
	}
	r.expect(r.steady.entries == 3 && r.Idle(), "the library has yet to see %d entries, and %v is applied", r.steady.entries, r.applied)
	r.tick(heartbeatTicks)
	entries := 0
	for _, m := range r.take(Append) {
		entries += len(m.Entries)
	}
	r.expect(entries == 3*4 && r.raft.BasicStatus().GetCommit() == r.commit, "it sent %d entries, or the library has not caught up", entries)
}

func TestALeaderStaysSteadyUntilEachHeartbeat(t *testing.T) {
	r := newSteadyRig(t)
	for range 3 * electionTicks {
		r.propose()
		r.commitWith(r.config.Voters[1:]...)
		r.tick(1)
		r.TrimLog(0)
		due, beats := r.ticks%heartbeatTicks == 0, len(r.take(Heartbeat))
		r.expect(r.Leads() && due == (beats == 4) && due == (r.steady.entries == 0), "at tick %d it sent %d heartbeats, and the library has yet to see %d entries", r.ticks, beats, r.steady.entries)
		r.expect(r.log.base.Index == r.raft.BasicStatus().Applied, "at tick %d the log begins after %d", r.ticks, r.log.base.Index)
	}
}

func TestASteadyLeaderSendsASilentFollowerOnlySoMuch(t *testing.T) {
	r := newSteadyRig(t)
	const entryBytes = 10_000
	for range 1000 {
		r.Propose(make([]byte, entryBytes))
		r.commitWith(r.config.Voters[1:4]...)
	}
	sent := 0
	for _, m := range r.take(Append) {
		if m.To == r.config.Voters[4] {
			sent += len(m.Entries) * entryBytes
		}
	}
	r.expect(sent > 0 && sent <= catchUpFactor*(inflightBytesMax+messageBytesMax), "it was sent %d bytes", sent)
	r.propose()
	r.expect(r.steady.on, "it is no longer steady")
}

func TestAChunkIsUsedAgainOnlyOnceTrimmedAndFinishedWith(t *testing.T) {
	for _, tc := range []struct {
		trimmed, finished uint64
		reused            bool
	}{{3, 3, true}, {3, 2, false}, {2, 3, false}} {
		l := log{chunks: chunks{finished: 1}}
		add := func(fill byte) []byte {
			must(l.append(raftEntries(l.last().Index+1, 1, func(int) entry { return entry{data: bytes.Repeat([]byte{fill}, chunkBytesMax)} })))
			return l.at(l.last().Index).data
		}
		add(1)
		add(2)
		third := add(3)
		l.finished = tc.finished
		l.trim(tc.trimmed, 0)
		add(4)
		add(5)
		if add(6); (third[0] != 3) != tc.reused {
			t.Errorf("%+v: the third entry now begins with %d", tc, third[0])
		}
	}
}
