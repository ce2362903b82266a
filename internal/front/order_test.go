package front

import (
	"io"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// busyOnce turns the first request away, and from then on heeds bars as a group does.
func (r *rig) busyOnce() {
	busy := true
	r.setIntercept(func(req *group.Request) bool {
		if !busy {
			return req.EndIfBarred()
		}
		busy = false
		req.Answer(group.Busy, 0)
		return true
	})
}

func TestAResendIsServedAtOnce(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	for range 200 {
		r.busyOnce()
		u.send("SET k 1\r\nSET other 1\r\nGET k\r\n")
		u.expect("TRYAGAIN…", "OK", "TRYAGAIN…")
		u.send("SET k 1\r\nGET k\r\n")
		u.expect("OK", `"1"`)
	}
}

// The client has begun a command when each error leaves, so it has not paused.
func TestTheRestOfAPipelineIsBarredThoughTheErrorHasLeft(t *testing.T) {
	r := newRig(t, Config{})
	r.busyOnce()
	u := r.dial()
	u.send("SET k 1\r\nGET")
	for range 3 {
		u.expect("TRYAGAIN…")
		u.send(" k\r\nGET")
	}
	u.send(" k\r\n")
	u.expect("TRYAGAIN…", "TRYAGAIN…")
	u.play("GET k -> nil")
}

func TestAClientThatNeverPausesIsNotBarredForGood(t *testing.T) {
	r := newRig(t, Config{tick: shortTick})
	r.busyOnce()
	u := r.dial()
	set := encode("SET", "k", bigValue)
	u.send(set + set[:1])
	refusals := 0
	for ; strings.HasPrefix(u.reply(), "TRYAGAIN"); refusals++ {
		_, err := io.WriteString(u, set[1:]+set[:1])
		must(t, err)
	}
	if refusals*len(set) < barBytesMax {
		t.Errorf("the bar stood for only %d commands", refusals)
	}
}

func TestAPipelineThatBeganBeforeTheClusterIsBarred(t *testing.T) {
	r := newLoneRig(t, Config{})
	r.setIntercept((*group.Request).EndIfBarred)
	u := r.dial()
	u.send("SET k 1\r\nGET")
	u.expect("CLUSTERDOWN this node is starting…")
	r.Attach(r, func() *placement.View { return r.view })
	u.send(" k\r\n")
	u.expect("TRYAGAIN…")
	u.play("GET k -> nil")
}
