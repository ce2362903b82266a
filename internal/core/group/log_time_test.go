package group

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
)

func TestRecordsOutlastAnOutageThatTheLeaderLivesThrough(t *testing.T) {
	for name, outage := range map[string]func(*rig){
		"a pause": func(r *rig) {
			r.now += time.Minute
			r.Slept(time.Minute - OutageAfter)
		},
		"hung disks": func(r *rig) { r.hang(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, false)
			r.send("rpush k a")
			r.send("lpop k", withToken)
			r.settle()
			outage(r)
			r.expect(r.reign != nil, "it has stepped down")
			for range 3 {
				r.pass(consensus.TickInterval)
				r.settle()
			}
			again := r.send("lpop k", withToken)
			r.settle()
			r.got(again, "a")
			before := r.logTime()
			r.pass(time.Second)
			r.expect(r.logTime()-before > time.Second/2, "log time has not gone on")
		})
	}
}

// commitAfter has a write wait so long for the disks.
func (r *rig) commitAfter(d time.Duration) {
	r.send("incr {k}n")
	r.hang(d)
	r.acknowledge()
}

// hang lets time pass in which node 2 answers, but stores nothing.
func (r *rig) hang(d time.Duration) {
	for range d / consensus.TickInterval {
		r.pass(consensus.TickInterval)
		r.hear(consensus.Message{Kind: consensus.HeartbeatReply})
	}
}

// B1480.
func TestRecordsOutlastDisksThatCrawl(t *testing.T) {
	for _, commit := range []time.Duration{2 * time.Second, 3 * time.Second, 7 * time.Second, 14 * time.Second} {
		r := newRig(t, false)
		r.send("rpush k a")
		r.send("lpop k", withToken)
		r.settle()
		for range 5 * time.Minute / commit {
			r.commitAfter(commit)
		}
		again := r.send("lpop k", withToken)
		r.settle()
		r.got(again, "a")
	}
}

func TestLogTimeRunsUnlessNoWriteIsServed(t *testing.T) {
	for name, then := range map[string]func(*rig){
		"writes are slow but in time": func(r *rig) { r.commitAfter(1500 * time.Millisecond) },
		"every other write is late":   func(r *rig) { r.commitAfter(consensus.TickInterval); r.commitAfter(3 * time.Second) },
		"nobody writes":               func(r *rig) { r.hang(time.Second) },
		"late writes are far apart":   func(r *rig) { r.hang(5 * time.Second); r.commitAfter(3 * time.Second) },
	} {
		r := newRig(t, false)
		r.commitAfter(2 * OutageAfter)
		r.tick()
		then(r)
		r.tick()
		behind := r.now - r.logTime()
		for range 20 {
			then(r)
		}
		lost := r.now - r.logTime() - behind
		r.expect(lost < time.Millisecond, "if %s after an outage, log time loses %v more", name, lost)
	}
}

// B1480.
func TestARepeatWaitsForNoEntryButItsRecords(t *testing.T) {
	for _, waited := range []time.Duration{0, 5 * time.Second} {
		r := newRig(t, false)
		r.send("rpush k a")
		r.send("lpop k", withToken)
		r.Flush()
		early := r.send("lpop k", withToken)
		r.Flush()
		r.confirm()
		r.ended(0, early)
		r.acknowledge()
		r.got(early, "a")

		r.send("incr {k}n")
		r.hang(waited)
		again := r.send("lpop k", withToken)
		r.Flush()
		r.ended(0, again)
		r.confirm()
		r.got(again, "a")
	}
}
