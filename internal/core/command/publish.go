package command

import (
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// To publish is to log a message, or to add it to the batch's outbox if it must be relayed to another slot. A batch that is undone sends nothing.
// Both commands count as writes, since to run one twice is not the same as to run it once.
func init() {
	register(
		Row{Name: "publish", Arity: 3, Flags: Write | Publishes, Run: publish},
		Row{Name: "spublish", Arity: 3, Flags: Write | Publishes, Keys: oneKey, Run: publish},
	)
}

const (
	// ChannelBytesMax is the length of the longest channel's name.
	ChannelBytesMax = kv.KeyBytesMax
	// publishedBytesMax lets all the messages of a batch be forwarded in one command.
	publishedBytesMax = 4 << 20
	// messageBytes is about what a message takes besides its text, if it has to be forwarded.
	messageBytes = 512

	ErrChannelSize     Failure = "ERR a channel's name may be at most 4 KiB"
	errPublishesMuch   Failure = "ERR one request may publish at most 4 MiB, counting 512 bytes more for each message; nothing was done"
	errMessagesWaiting Failure = "ERR too many messages are waiting to be sent, so nothing was done; pipeline fewer at a time"
)

// A Message is what one PUBLISH or SPUBLISH has to say.
type Message struct {
	Channel, Payload []byte
	Sharded          bool
	Slot             uint16 // This is the channel's.
	forgotten        bool   // A retry record has kept only its slot.
}

// Command returns the name of the command that sends the message.
func (m Message) Command() string {
	if m.Sharded {
		return "spublish"
	}
	return "publish"
}

// An Audience knows who has subscribed at the node that runs a batch.
type Audience interface {
	// Receivers counts the subscriptions that a message would reach. It also returns how many
	// bytes it may have compared to match patterns, and gives up once those are over the limit.
	Receivers(m Message, comparedMax int) (receivers, compared int)
}

// ComparedMax is how many bytes one batch may compare in matching patterns.
const ComparedMax = stepsMax * comparedPerStep

// MessageComparedMax is how many one logged message may take.
const MessageComparedMax = ComparedMax / 16

const comparedPerStep = 16

// TimeToCompare estimates how long that takes for so many bytes.
func TimeToCompare(bytes int) time.Duration { return time.Duration(bytes/comparedPerStep) * stepTime }

// An outbox has the messages of the running batch.
type outbox struct {
	messages []Message
	bytes    int          // This includes those that were undone.
	compared int          // See ComparedMax. Beyond that, patterns are left out of the count of receivers.
	budget   reply.Budget // It is that of the batch's reply, or nil.
}

func publish(c *Call, args [][]byte) error {
	channel, payload := args[1], args[2]
	if len(channel) > ChannelBytesMax {
		return ErrChannelSize
	}
	text := slices.Concat(channel, payload)
	m := Message{Channel: text[:len(channel)], Payload: text[len(channel):], Sharded: string(args[0]) == "spublish", Slot: placement.Slot(channel)}
	var receivers, compared int
	if c.Batch.Audience != nil {
		receivers, compared = c.Batch.Audience.Receivers(m, min(ComparedMax-c.outbox.compared, MessageComparedMax))
	}
	c.outbox.compared += compared
	c.upkeep += compared / comparedPerStep // Others' patterns must not fail the batch. The hub closes their subscribers if they cost too much.
	if !c.spend(keepSteps, len(text)) {
		return nil
	}
	c.Reply.Count(receivers)
	box, bytes := &c.outbox, messageBytes+len(text)
	switch box.bytes += bytes; {
	case box.bytes > publishedBytesMax:
		c.passed = errPublishesMuch
	case box.budget != nil && !box.budget.Spend(bytes):
		c.passed = errMessagesWaiting
	case m.Slot == c.Batch.Slot && !c.Batch.Borrowing.mayBeEmbargoed(): // A relay follows the reply, and so the embargo.
		c.draft.Tx(m.Slot).Announce(noticeKind(m.Sharded), m.Channel, m.Payload)
	default:
		box.messages = append(box.messages, m)
	}
	return c.passed
}

// ChannelSlot returns the slot of the channel that a batch's first PUBLISH names.
func (b *Batch) ChannelSlot(scratch *[][]byte) uint16 {
	defer func() { clear(*scratch) }()
	for row, args := range b.Commands(scratch) {
		if row.Flags&Publishes != 0 {
			return placement.Slot(args[1])
		}
	}
	return 0
}
