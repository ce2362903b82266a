package main

import (
	"path/filepath"
	"time"
)

func archiveCases() []trial {
	return []trial{{"P137 keepers, fields and functions come back from the archive", keeping(nil, (*depot).archiveAndRestore)}}
}

// archiveAndRestore begins an archive under load, and goes on through a split and faults. The state at rest must come back whole, and also key by key.
func (d *depot) archiveAndRestore(n []*node) {
	place := filepath.Join(d.dir, "archive")
	time.Sleep(3 * time.Second)
	d.admin("config", n[0].addr, "archive", place)
	d.beginSplit(14)
	for range 4 {
		time.Sleep(3 * time.Second)
		d.strikeBriefly(n)
	}
	d.settle(d.doing)
	time.Sleep(5 * time.Second)
	d.load.stop()
	time.Sleep(3 * time.Second)
	at := time.Now().UTC().Format(time.RFC3339Nano)
	before := d.contentsAt(d.forwarders[0])
	time.Sleep(2 * time.Second)

	whole := restoredFrom(place, "--at", at)
	defer whole.close()
	before.requireSame(whole.contentsAt(whole.forwarders[0]), "a restore from the archive")
	matched := restoredFrom(place, "--at", at, "--match", "*")
	defer matched.close()
	after := matched.contentsAt(matched.forwarders[0])
	after["functions"] = before["functions"] // They are no keys.
	before.requireSame(after, "a restore of matching keys")
	switched.faults.Add(d.struck)
}
