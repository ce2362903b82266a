package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// auditDamage flips a bit in the logs of three nodes of five. Under load each sync holds many groups, and the documents
// then let them stop. So this cluster is idle, and each flip is in a write that had a sync to itself.
func auditDamage() {
	const groups = 8
	c := newCluster("damage", 5, groups)
	defer c.close()
	var tagIn [groups]int
	for tag := range tags {
		var slot int
		must(fmt.Sscan(c.ask("CLUSTER", "KEYSLOT", fmt.Sprintf("{%d}", tag)), &slot))
		tagIn[slot*groups/16384] = tag
	}
	client := (&router{cluster: c}).client(3 * time.Second)
	defer client.close()
	var writes []*op
	writeEachGroup := func() []*op {
		for _, tag := range tagIn {
			o := &op{Op: "set", Keys: []string{fmt.Sprintf("{%d}%d", tag, len(writes))}, Values: []string{newToken()}, token: newToken()}
			client.perform(tag, 10*time.Second, o)
			contained.expect(o.Outcome == "ok", "%v is %s", o.command(), o.Outcome)
			writes = append(writes, o)
			time.Sleep(300 * time.Millisecond)
		}
		return writes[len(writes)-groups:]
	}
	spoil := func(victims ...*op) {
		kill(c.nodes()...)
		for i, o := range victims {
			flipIn(c.nodes()[i], o.Values[0])
		}
		contained.faults.Add(int64(len(victims)))
		start(c.nodes()...)
	}
	// readBack excuses silence from one group, and a wrong answer from none.
	readBack := func(mayStop int) {
		for _, o := range writes {
			read, tag := &op{Op: "get", Keys: o.Keys}, tagOf(o.Keys[0])
			client.perform(tag, 5*time.Second, read)
			if read.Outcome == "ok" {
				contained.expect(same(read.Saw[0], &o.Values[0]), "%v has lost its value", o.Keys)
			} else {
				contained.expect(tag == mayStop, "%v cannot be read", o.Keys)
			}
		}
	}

	spoil(writeEachGroup()[:3]...)
	readBack(-1)
	if !c.settle("flipped bits in three groups") {
		return
	}

	// The power fails, and the only node to return with a write has it damaged. No disk was rolled back, so the
	// operator may vouch, and that must not cover up the damage.
	n := c.nodes()
	kill(n[1:3]...)
	rare := writeEachGroup()[3]
	kill(n...)
	reboot(n...)
	flipIn(n[0], rare.Values[0])
	contained.faults.Add(1)
	start(n[:3]...)
	c.vouch(n[:3])
	readBack(tagOf(rare.Keys[0]))
	start(n...)
	if !c.settle("vouching for a damaged disk") {
		return
	}

	one := writeEachGroup()[4]
	spoil(slices.Repeat([]*op{one}, 3)...)
	readBack(tagOf(one.Keys[0]))
}

// flipIn flips one bit of a text, in the log that holds it.
func flipIn(n *node, text string) (mend func()) {
	for _, path := range must(filepath.Glob(n.dir + "/store/*.log")) {
		data := must(os.ReadFile(path))
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			put := func(b byte) {
				file := must(os.OpenFile(path, os.O_WRONLY, 0))
				defer file.Close()
				must(file.WriteAt([]byte{b}, int64(at)))
			}
			put(data[at] ^ 1)
			return func() { put(data[at]) }
		}
	}
	panic(n.dir + " has no log with " + text)
}
