package disk

import (
	"fmt"
	"testing"
	"testing/fstest"
)

// homeWith is at one place on a machine that has these cards, beside a bridge and a card with a random address.
func homeWith(directory string, cards ...string) Home {
	interfaces := fstest.MapFS{
		"bridge/address": {Data: []byte("b\n")}, "bridge/addr_assign_type": {Data: []byte("0\n")},
		"radio/address": {Data: []byte("r\n")}, "radio/addr_assign_type": {Data: []byte("1\n")}, "radio/device": {},
	}
	for i, address := range cards {
		for name, text := range map[string]string{"address": address, "addr_assign_type": "0", "device": ""} {
			interfaces[fmt.Sprintf("eth%d/%s", i, name)] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
	}
	return Home{Directory: directory, Place: "the image's", Hardware: hardwareIn(interfaces)}
}

func TestACopyOnALikeMachineIsToldByItsNetworkCards(t *testing.T) {
	for name, tc := range map[string]struct {
		home Home
		same bool
	}{
		"a copy on another machine":       {homeWith("copy", "3"), false},
		"the volume on another machine":   {homeWith("original", "3"), true},
		"put back, after one card's swap": {homeWith("copy", "3", "2"), true},
		"put back, where no card shows":   {homeWith("copy"), true},
	} {
		r := newRigAt(t, homeWith("original", "1", "2"))
		before := r.standings()
		r.FindHome = func() Home { return tc.home }
		if after := r.standings(); (after == before) != tc.same {
			t.Errorf("%s: the replicas were %s, and are %s", name, before, after)
		}
	}
}
