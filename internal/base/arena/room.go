package arena

import "sync"

// A Room is a buffer on Go's heap, for writing one stream. A busy node writes several
// checkpoints a second, and new buffers for each would be a ninth of its garbage.
type Room [264 << 10]byte

var rooms = sync.Pool{New: func() any { return new(Room) }}

// TakeRoom returns one with any contents.
func TakeRoom() *Room { return rooms.Get().(*Room) }

// GiveBack is for a room that nothing refers to any more.
func (r *Room) GiveBack() { rooms.Put(r) }
