package front

import (
	"fmt"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/pubsub"
	"github.com/harrowgate/tappet/internal/listen"
	"github.com/harrowgate/tappet/internal/resp"
)

var salesSlot = placement.Slot([]byte("sales"))

func (r *rig) announceSale(stamp time.Duration, bytes int) {
	sale := kv.Notice{Slot: salesSlot, Channel: []byte("sales"), Payload: make([]byte, bytes), Stamp: stamp, Number: 1}
	r.Announce(group.Bulletin{Group: r.view.Slots.GroupOf(salesSlot), Term: 1, Stamp: stamp, Notices: []kv.Notice{sale}})
}

// listen returns the messages that come before the reply.
func (u user) listen(args ...string) (messages []pubsub.Message) {
	_, err := u.Write(resp.AppendCommand(nil, append([]string{listen.Command}, args...)...))
	must(u.t, err)
	for {
		v, err := u.Replies.Read()
		if must(u.t, err); len(v.Items) == 0 {
			return messages
		}
		m, _ := listen.ParseMessage(v)
		messages = append(messages, m)
	}
}

func TestAHubsProgressCoversWhatItRepeats(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	for stamp := range time.Duration(20) {
		u.listen("0", "sales", "1")
		r.announceSale(1+stamp, 1)
		_, err := u.Replies.Read()
		must(t, err)
		got := u.listen("REPEAT", "0", "sales", fmt.Sprint(int64(time.Minute)))
		for _, e := range got[len(got)-1].Extents() {
			if e.First <= salesSlot && salesSlot <= e.Last && e.Place.Stamp <= uint64(stamp) {
				t.Fatalf("it has repeated message %d, and tells of progress to %d", 1+stamp, e.Place.Stamp)
			}
		}
	}
}

func TestAHubSaysThatItCannotRepeatAll(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	u.listen("0", "sales", "1")
	for stamp := range time.Duration(9) {
		r.announceSale(1+stamp, 1<<20)
		_, err := u.Replies.Read()
		must(t, err)
	}
	if first := u.listen("REPEAT", "0", "sales", fmt.Sprint(int64(time.Minute)))[0]; !first.Replayed || first.Place.Stamp != 0 {
		t.Fatalf("it began with message %d", first.Place.Stamp)
	}
}

// B1615.
func TestAHubLacksNothingOfAQuietChannelInABusySlot(t *testing.T) {
	r := newRig(t, Config{})
	u := r.dial()
	u.listen("0", "sales", "1", "0", "{sales}:quiet", "1")
	for stamp := range time.Duration(9) {
		r.announceSale(1+stamp, 1<<20)
		_, err := u.Replies.Read()
		must(t, err)
	}
	if got := u.listen("REPEAT", "0", "{sales}:quiet", fmt.Sprint(int64(time.Minute))); len(got) > 0 && got[0].Replayed {
		t.Fatal("it said that it cannot repeat all")
	}
}
