package pubsub

import (
	"testing"
	"time"
)

func TestNoDroppedMessageIsForgottenWithItsChannel(t *testing.T) {
	var d droppedChannels
	const last = 5 * droppedChannelsMax / 2
	for at := time.Duration(1); at <= last; at++ {
		d.note([]byte(at.String()), at)
	}
	for range 2 {
		for at := time.Duration(1); at <= last; at++ {
			if got := d.latest(at.String()); got < at {
				t.Fatalf("the message of %v is dated %v", at, got)
			}
		}
		d.forget()
		d.note(nil, last)
	}
}
