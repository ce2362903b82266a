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
		"hung disks": func(r *rig) {
			for range time.Minute / consensus.TickInterval {
				r.pass(consensus.TickInterval)
				r.hear(consensus.Message{Kind: consensus.HeartbeatReply})
			}
		},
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
