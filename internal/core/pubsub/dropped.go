package pubsub

import (
	"hash/maphash"
	"time"
)

// droppedChannelsMax bounds each of the two generations.
const droppedChannelsMax = 1 << 16

// droppedChannels knows when the latest message came that a hub has dropped from each channel. It goes by the hash of the name.
type droppedChannels struct {
	newer, older           map[uint64]time.Duration
	newerUntil, olderUntil time.Duration
	forgottenUntil         time.Duration // Any channel may have had one up to this time.
}

func (d *droppedChannels) note(channel []byte, at time.Duration) {
	if d.newer == nil || len(d.newer) == droppedChannelsMax {
		d.newer, d.older = map[uint64]time.Duration{}, d.newer
		d.olderUntil, d.forgottenUntil = d.newerUntil, d.olderUntil
	}
	d.newer[maphash.Bytes(seed, channel)], d.newerUntil = at, at
}

func (d *droppedChannels) forget() {
	d.newer, d.older, d.olderUntil, d.forgottenUntil = nil, nil, d.newerUntil, d.newerUntil
}

// latest is never too early.
func (d *droppedChannels) latest(channel string) time.Duration {
	hash := maphash.String(seed, channel)
	return max(d.newer[hash], d.older[hash], d.forgottenUntil)
}
