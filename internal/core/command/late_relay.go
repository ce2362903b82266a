package command

import (
	"hash/crc32"
	"slices"

	"github.com/harrowgate/tappet/internal/wire"
)

// RelayBy is a Relay whose publisher is told of success at a Unix millisecond, whether or not it has arrived:
//
//	RELAY-BY time id [kind channel payload]...
//
// That publisher may then go on at another address. So if one of the channels has had a message since, a gap is logged instead.
const RelayBy = "relay-by"

func init() {
	register(Row{Name: RelayBy, Arity: -3, Flags: Write | Internal | NoScript, Run: relayBy})
}

func relayBy(c *Call, args [][]byte) error {
	due, ok := wire.ParseInt(args[1])
	if !ok {
		return ErrSyntax
	}
	return c.relay(args[2], args[3:], due)
}

// isOvertaken reports whether one of the messages' channels has had another since they were due.
func (c *Call) isOvertaken(messages [][]byte, due int64) bool {
	for m := range slices.Chunk(messages, 3) {
		if c.wall >= due && *c.publishedAt(m[1]) >= due {
			return true
		}
	}
	return false
}

// channelTimes has when this leader last published on each channel, other than late. Channels that share a place can only cause a needless gap.
type channelTimes [4096]int64

func (c *Call) publishedAt(channel []byte) *int64 {
	if c.published == nil {
		c.published = new(channelTimes)
	}
	return &c.published[crc32.ChecksumIEEE(channel)%uint32(len(c.published))]
}
