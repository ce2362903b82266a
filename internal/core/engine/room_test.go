package engine

import (
	"testing"

	"github.com/harrowgate/tappet/internal/core/placement"
)

func TestAPeerThatSharedNoGroupHasRoomWhenItJoinsOne(t *testing.T) {
	e := newSwitchboard().engine
	e.MemoryBytesMax = 1000 << 20
	m := e.Map.Next()
	m.Groups = append(m.Groups, placement.Group{Members: []placement.NodeID{2, 4}, Epoch: 1})
	e.SetMap(m)
	e.peer(4)
	tenth := header{holdings: &holdings{limit: e.MemoryBytesMax, sizes: []groupSize{{group: 1, bytes: 100 << 20, leads: true}}}}
	for range 20 * weighTicks {
		e.Begin(Time{Monotonic: e.NextTick()})
		if err := e.Receive(2, tenth.append(make([]byte, 4))); err != nil {
			t.Fatal(err)
		}
		e.Flush()
	}
	m = m.Next()
	m.Groups[0] = placement.Group{Members: []placement.NodeID{1, 2, 4}, Epoch: 2}
	if e.SetMap(m); !(host{e}).HasRoom(0, 1) {
		t.Errorf("node 4 is taken to hold %d MiB", e.peer(4).heldBytes>>20)
	}
}
