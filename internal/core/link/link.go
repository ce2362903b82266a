// Package link bounds what is on its way to a peer.
//
// What waits in a socket can be neither overtaken nor taken back. So a peer acknowledges frames, and is
// sent only what the link has just shown that it carries (window.go, timing.go). The rest waits here (queue.go):
// appends in a lane for each group, which take turns in pieces, and all other messages ahead of them.
// So a vote, a heartbeat or a report is never much later than the link's own round trip, whatever the load.
//
// It only delays, reorders and drops messages, as any network may. It has no I/O and no clock.
package link

import (
	"math"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/core/consensus"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A Host is the node at this end.
type Host interface {
	Now() time.Duration
	// AppendHeader appends what the node says of itself in every frame.
	AppendHeader(frame []byte) []byte
	// Send is given a frame that is valid only during the call.
	Send(frame []byte)
}

// A Link is one node's end of the way to another, and back.
type Link struct {
	host Host
	window
	queue
	Assembler

	// The next frame.
	piece      piece
	messages   []byte
	hasEntries bool
	hasWaited  bool // some of it has
	due        bool // even with nothing in it

	frame []byte
}

// New returns a link on which nothing has been sent.
func New(host Host) *Link { return &Link{host: host} }

// votes never wait: a late one finds that its candidate has a rival by then, and splits the election. Their timers keep them few.
var votes = []consensus.Kind{consensus.PreVote, consensus.PreVoteReply, consensus.Vote, consensus.VoteReply}

// Send puts a message in this turn's frame, or keeps a copy until there is room.
func (l *Link) Send(m *consensus.Message) {
	l.forget(l.host.Now())
	if m.Kind == consensus.Ask { // an election is coming, and would take twice as long over a padded link
		l.padding = 0
	}
	before, entries := len(l.messages), m.Kind == consensus.Append
	beats := m.Kind == consensus.Heartbeat || m.Kind == consensus.HeartbeatReply
	passes := slices.Contains(votes, m.Kind) || (len(l.letters) == 0 || beats && l.draining()) && l.roomForLetters(l.filled())
	l.messages = m.Append(l.messages)
	if bytes := len(l.messages) - before; entries {
		passes = len(l.lanes) == 0 && bytes <= l.share() && l.roomForEntries(before, bytes)
	}
	if !passes {
		l.keep(m, slices.Clone(l.messages[before:]))
		l.messages = l.messages[:before]
		return
	}
	l.hasEntries = l.hasEntries || entries
	l.sendIfFull()
}

// Greet has a frame sent in this turn, whatever is in flight. Its acknowledgement covers any that were lost.
func (l *Link) Greet() { l.due = true }

// Flush ends a turn for all of a node's links. Several may share one thin uplink, so they are drained and timed together.
func Flush(links []*Link, now time.Duration) {
	for _, l := range links {
		l.yields, l.crowded = false, false
	}
	for _, l := range links {
		if l.trip < queueTime/2 || now >= l.heardAt+doubtTime {
			continue
		}
		for _, other := range links {
			if other.mayShareQueue(&l.window, now) {
				other.yields = other.yields || l.doubts // even if it doubts too, as that may end in this turn
				l.crowded = l.crowded || !other.light(0)
			}
		}
	}
	for _, l := range links {
		l.flush(now)
	}
}

// flush sends what there is room for.
func (l *Link) flush(now time.Duration) {
	l.forget(now)
	l.review(now, len(l.letters)+len(l.lanes) > 0, l.carried > slackBytes)
	l.outlastDrain(now)
	for len(l.letters) > 0 && !l.draining() && l.roomForLetters(l.filled()) {
		l.messages, l.hasWaited = append(l.messages, l.takeLetter()...), true
		l.sendIfFull()
	}
	for len(l.lanes) > 0 && l.roomForEntries(l.filled(), len(l.lanes[0][0].data)) {
		l.takeTurn()
	}
	for l.padding > 0 && now < l.padsUntil && l.roomForEntries(l.filled(), math.MaxInt) {
		bytes := min(l.padding, l.share())
		l.padding -= bytes
		l.piece, l.hasEntries = piece{data: make([]byte, bytes)}, true
		l.sendFrame()
		l.paddingEnd = l.sent
	}
	if l.due || l.filled() > 0 || l.owes() {
		l.sendFrame()
	}
}

// takeTurn sends a share of the first lane, which then goes to the back.
func (l *Link) takeTurn() {
	lane, share := l.lanes[0], l.share()
	if first := &lane[0]; first.sent > 0 || len(first.data) > share {
		if l.piece = first.cut(share); first.sent == len(first.data) {
			lane = slices.Delete(lane, 0, 1)
		}
	}
	n := 0
	for ; n < len(lane) && lane[n].sent == 0 && len(lane[n].data) <= share; n++ {
		l.messages, share = append(l.messages, lane[n].data...), share-len(lane[n].data)
	}
	lane, l.hasEntries = slices.Delete(lane, 0, n), true
	l.sendIfFull()
	if l.lanes = slices.Delete(l.lanes, 0, 1); len(lane) > 0 {
		l.lanes = append(l.lanes, lane)
	}
}

func (l *Link) filled() int { return len(l.messages) }

func (l *Link) sendIfFull() {
	if len(l.piece.data) > 0 || l.filled() >= l.share() {
		l.sendFrame()
	}
}

func (l *Link) sendFrame() {
	receipt := l.receipt(l.filled()+len(l.piece.data), l.hasEntries || l.hasWaited)
	// If the frames that asked for an answer were lost, a peer that sends no greetings of its own would never speak.
	receipt.pressed = receipt.pressed || l.due && l.doubts && l.host.Now() >= l.heardAt+doubtTime
	l.frame = l.piece.append(receipt.append(l.frame[:0]))
	l.frame = append(l.host.AppendHeader(l.frame), l.messages...)
	l.host.Send(l.frame)
	l.launch(receipt, len(l.frame), l.hasEntries, l.hasWaited, l.host.Now())
	l.piece, l.messages, l.hasEntries, l.hasWaited, l.due = piece{}, l.messages[:0], false, false, false
}

// A Head is what a link puts at the head of a frame. The host's header follows, and then messages.
type Head struct {
	receipt receipt
	piece   piece
}

// DecodeHead begins to read a frame.
func DecodeHead(d *wire.Decoder) Head { return Head{decodeReceipt(d), decodePiece(d)} }

// Hear takes in the head of a frame of so many bytes. If it is timed, it has ended a round trip, and took
// transit on its way here, going by the two ends' clocks.
func (l *Link) Hear(h Head, bytes int, trip, transit time.Duration, timed bool) {
	now := l.host.Now()
	if l.Overtaken(h) { // that shows no queue, nor that the link works
		l.acknowledge(h.receipt, bytes, now)
		return
	}
	l.trip, l.heardAt = min(trip, tripMax), now
	if l.acknowledge(h.receipt, bytes, now); timed {
		if !l.drained && l.longest >= staleTime && beyond(l.longest, l.trip) { // a pause that has ended by itself must not be put down to the next drain
			l.longest = 0
		}
		l.time(transit, h.receipt.alone && h.receipt.heardAlone && !l.crowded, now)
	}
}

// Overtaken reports whether a frame was overtaken, or answers one that was.
func (l *Link) Overtaken(h Head) bool { return h.receipt.heard < l.acked }

// Tick reports whether the link is stale: it has shrunk under what was in flight, which had better be thrown away.
func (l *Link) Tick(heard bool) (stale bool) {
	l.expire()
	return l.stale(heard)
}

// Shed lets go of the buffers that a burst has swollen. The turn must have ended.
func (l *Link) Shed() { l.messages, l.frame = wire.Reusable(l.messages), wire.Reusable(l.frame) }

// Reset follows the end of a connection. The replicas will find out what to send again.
func (l *Link) Reset() {
	l.Clear()
	l.acked, l.bursts = l.sent, bursts{}
}

// Unanswered is how long an acknowledgement has been awaited. The next round trip will be no shorter.
func (l *Link) Unanswered() time.Duration {
	if l.acked >= l.pressedEnd {
		return 0
	}
	return l.host.Now() - l.pressedAt
}

// Rate is how many bytes a second the peer has just acknowledged. The link may well carry more.
func (l *Link) Rate() int { return int(time.Duration(l.carried) * time.Second / l.horizon()) }

// Room is how many bytes each group may have in flight, if those that wait share the window evenly.
func (l *Link) Room() int { return l.size() / max(1, len(l.lanes)) }

// Baseline is the round trip of the empty link.
func (l *Link) Baseline() time.Duration { return l.baseline }

// Saturated reports whether the link carries all that it can, as it does not while its window is still opening.
func (l *Link) Saturated() bool { return l.full || beyond(l.trip-l.queueBack, l.baseline) }

// Backlog is how many bytes the link has in flight, if the group's entries wait behind those and they are moving; or 0.
// Padding is left out, or nodes would go on padding for each other.
func (l *Link) Backlog(group placement.GroupID) int {
	if l.lane(group) < 0 || len(l.landings) == 0 {
		return 0
	}
	return max(1, int(l.sent-max(l.acked, l.paddingEnd)))
}

// Ending reports whether the last of the group's entries will have been sent within the horizon.
func (l *Link) Ending(group placement.GroupID) bool {
	rest := 0
	if i := l.lane(group); i >= 0 {
		for _, p := range l.lanes[i] {
			rest += len(p.data) - p.sent
		}
	}
	room := l.carried
	if !l.Saturated() { // its window is still opening
		room = max(room, burstGrowth*l.burstRoom())
	}
	return rest*len(l.lanes) <= room
}

// Pad fills the link with so many bytes of nothing, for a moment and behind all else, to show how it would bear them.
func (l *Link) Pad(bytes int) {
	l.padding, l.padsUntil = bytes, l.host.Now()+paddingHorizons*l.horizon()
}
