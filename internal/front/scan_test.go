package front

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// newScanRig stores 300 keys with no tag and 100 with each tag. From then on it serves only the groups that node 1 leads.
func newScanRig(t *testing.T, tags ...string) (*rig, user) {
	r := newRig(t, Config{})
	u := r.dial()
	for _, prefix := range append(tags, "a", "b", "c") {
		for i := range 100 {
			u.send(encode("SET", fmt.Sprint(prefix, ":", i), "v"))
			u.expect("OK")
		}
	}
	r.setIntercept(func(req *group.Request) bool {
		elsewhere := r.view.Leaders[req.Group] != 1
		if elsewhere {
			req.Answer(group.Moved, 2)
		}
		return elsewhere
	})
	return r, u
}

// Node 1 leads the slot of the first of these tags, and node 2 that of the second.
const tagHere, tagElsewhere = "{b}", "{c}"

// scanAll follows a scan's cursor as a client does that keeps it in a double.
func (u user) scanAll(command, options string) (keys []string, steps int) {
	for cursor := 0.0; steps == 0 || cursor != 0; steps++ {
		v, err := u.Do(u.t.Context(), strings.Fields(fmt.Sprintf("%s %.0f %s", command, cursor, options))...)
		must(u.t, err)
		cursor, err = strconv.ParseFloat(v.Items[0].Text, 64)
		must(u.t, err)
		if cursor >= 1<<53 {
			u.t.Fatalf("a double cannot hold the cursor %s", v.Items[0].Text)
		}
		for _, key := range v.Items[1].Items {
			keys = append(keys, key.Text)
		}
	}
	return keys, steps
}

func (u user) firstCursor(options ...string) string {
	v, err := u.Do(u.t.Context(), append([]string{"SCAN", "0"}, options...)...)
	must(u.t, err)
	return v.Items[0].Text
}

func (r *rig) setLeader(key string, leader placement.NodeID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.view.Leaders[r.view.Map.GroupOf(placement.Slot([]byte(key)))] = leader
	r.Attach(r, func() *placement.View { return r.view }) // this publishes the change to the server
}

func TestAScanFailsOnceTheNodesSlotsHaveChanged(t *testing.T) {
	for tag, leader := range map[string]placement.NodeID{tagHere: 2, tagElsewhere: 1} {
		r, u := newScanRig(t)
		cursor := u.firstCursor()
		r.setLeader(tag, leader)
		u.play("SCAN " + cursor + " -> ERR this node's slots have changed…")
	}
}

func TestASurveyFailsIfAGroupHasLeftBeforeTheNodeKnows(t *testing.T) {
	r, u := newScanRig(t)
	r.setIntercept(func(req *group.Request) bool {
		req.Answer(group.Moved, 2)
		return true
	})
	u.play(`
		SCAN 0 -> ERR this node's slots have changed…
		KEYS * -> ERR this node's slots have changed…
		DBSIZE -> ERR this node's slots have changed…
		FLUSHALL -> UNCERTAIN…`)
}

func TestAScanForATagReadsOnlyItsSlot(t *testing.T) {
	r, u := newScanRig(t, tagHere, "x"+tagHere, tagElsewhere)
	for pattern, want := range map[string]int{tagHere + "*": 100, "x" + tagHere + ":1?": 10, tagElsewhere + ":*": 0} {
		if keys, steps := u.scanAll("SCAN", "COUNT 100 MATCH "+pattern); len(keys) != want || steps > 2 {
			t.Errorf("%s gave %d keys in %d steps", pattern, len(keys), steps)
		}
	}
	u.play("SCAN 0 MATCH " + tagElsewhere + "* -> MOVED 7365 10.0.0.2:7001")

	cursor := u.firstCursor("MATCH", tagHere+":*")
	r.setLeader(tagHere, 2)
	u.play("SCAN " + cursor + " MATCH " + tagHere + ":* -> MOVED 3300 10.0.0.2:7001")
}

// Such keys can still be forged for a slot from before 1.0, whose order is no secret.
func TestAScanOfKeysThatCrowdOneCursorFailsAndCopiesFewOfThem(t *testing.T) {
	r, u := newScanRig(t)
	r.setIntercept(func(req *group.Request) bool {
		key := make([]byte, 100)
		for range 100_000 {
			req.Reply.Bulk(key)
		}
		if held := req.Reply.HeldBytes(); held > 1<<20 {
			t.Errorf("the reply holds %d bytes", held)
		}
		req.Answer(group.Done, 0)
		return true
	})
	u.play("SCAN 0 COUNT 1 -> ERR over 256 KiB of keys lie at this one cursor…")
}

func TestAScanBySlotCoversTheCluster(t *testing.T) {
	r, u := newScanRig(t)
	u.play("CLUSTER SCAN 0 -> MOVED 0 10.0.0.2:7001")
	r.setIntercept(nil)
	keys, _ := u.scanAll("CLUSTER SCAN", "COUNT 7")
	slices.Sort(keys)
	if len(keys) != 300 || len(slices.Compact(keys)) != 300 {
		t.Errorf("it found %d keys", len(keys))
	}
}

func TestSurveysAgreeWithAScan(t *testing.T) {
	r, u := newScanRig(t, tagHere)
	here, _ := u.scanAll("SCAN", "")
	random, err := u.Do(t.Context(), "RANDOMKEY")
	if err != nil || !slices.Contains(here, random.Text) {
		t.Errorf("RANDOMKEY gives %q, %v", random.Text, err)
	}
	listed, err := u.Do(t.Context(), "KEYS", "*")
	if err != nil || len(listed.Items) != len(here) {
		t.Errorf("KEYS gives %d of %d keys, %v", len(listed.Items), len(here), err)
	}
	some, err := u.Do(t.Context(), "CLUSTER", "GETKEYSINSLOT", "3300", "3")
	if err != nil || len(some.Items) != 3 {
		t.Errorf("GETKEYSINSLOT gives %d keys, %v", len(some.Items), err)
	}
	u.play(fmt.Sprint("DBSIZE -> ", len(here), `
		CLUSTER COUNTKEYSINSLOT 3300 -> 100
		CLUSTER COUNTKEYSINSLOT 7365 -> MOVED…
		CLUSTER COUNTKEYSINSLOT 16384 -> ERR Invalid slot
		FLUSHALL NOW -> ERR syntax error
		FLUSHALL ASYNC -> OK
		DBSIZE -> 0
		RANDOMKEY -> nil`))
	r.setIntercept(nil)
	u.play(fmt.Sprint("DBSIZE -> ", 400-len(here)))
}

func TestAListOfKeysIsBounded(t *testing.T) {
	u := newRig(t, Config{}).dial()
	for i := range 1100 {
		u.send(encode("SET", fmt.Sprintf("%04000d", i), "v"))
		u.expect("OK")
	}
	u.play("KEYS * -> ERR over 4 MiB of keys match; use SCAN")
	if v, err := u.Do(t.Context(), "KEYS", "*[0-4]"); err != nil || len(v.Items) != 550 {
		t.Errorf("it lists %d keys, %v", len(v.Items), err)
	}
}
