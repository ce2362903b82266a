package front

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
	"github.com/harrowgate/tappet/internal/core/tally"
	"github.com/harrowgate/tappet/internal/front/budget"
	"github.com/harrowgate/tappet/internal/resp"
)

// A call is one command on its way to a reply.
type call struct {
	row       [1]*command.Row // The Request's batch keeps its row here, in a cache line that the store reads anyway.
	loopIndex uint8           // So does an Exchange. It is that of the connection's loop.
	timeline  *timeline       // It does too. This is nil unless the call is timed.
	group.Request
	room           *callRoom
	conn           *conn
	prev, next     *call
	number         int64         // of a batch whose reply may pass others
	version        resp.Version  // as it was when the command came
	arrived        time.Duration // by the loop's clock
	missed, lagged time.Duration // These are its connection's, as of then.
	done           bool
	large          bool // which window it is in
	alone          bool // the connection runs nothing else meanwhile
	isTask         bool // see spawn
	relayed        bool // a cluster address has given it to its forwarder
	unordered      bool // as its connection was when it left for a forwarder
	cameRound      bool // likewise
	usesScripts    bool // see scriptsInUse
	awaitsItem     bool // see WaitsForItem
	cameAlone      bool // see noteCall
	waitsOut       bool // see WaitsOutTrouble
	whileHeard     bool // Its patience is patience.WhileHeard.
	wasParked      bool // see parks
	isJudged       bool // see judge
	isCopy         bool // likewise
	watch          watchRole
	lane           placement.GroupID // in the large window
	command        uint16            // the Number of its row, if it is to be counted
	text           []byte            // the whole reply, if the call has no batch for the store; otherwise what goes before it

	due, patience time.Duration // See admit and admitTask.
	entry         *tally.Entry  // See open.
	write         uint64        // See patience.Event.

	carried placement.Mark // See takeSeal.

	credentials  *Credentials // as they were when the command came
	relayedFor   string       // see Label
	awaitsRecord func() bool  // if it is set, reports whether the reply must wait for the audit log

	opens    bool // the connection owed no reply when it came, so it may be the first of a batch
	follows  bool // it came together with the command before it, whose reply may have left by now
	passable bool // a write to another slot came while it was the oldest, and no bar holds that back
	sent     int  // bytes of commands that came while it was the oldest, itself included

	asked map[int]scriptQuestion // The connection answers for these places of a transaction's reply.

	unshown reply.Cursor // the rest of a reply that takes several turns to write
	repeats int          // So many commands after it have the same error, and no call of their own.

	weight     int // counted in a window, until it is done
	bytes      int // counted in calls
	replyBytes int // counted in replies

	overdraftBytes int // So many of those found no room in the pool.
}

func (c *conn) newCall() *call {
	k := c.loop.spare.get()
	k.conn, k.version, k.credentials, k.arrived = c, c.version, c.credentials, c.inAt
	k.missed, k.lagged = c.missed, c.lagged
	k.Reply.RESP3, k.follows, k.loopIndex = c.version == resp.V3, c.follows, uint8(c.loop.index)
	return k
}

// say queues a reply that needs nothing of the store. It copies it.
func (c *conn) say(reply []byte) {
	k := c.newCall()
	k.text, k.done = append(k.text, reply...), true
	c.push(k)
}

func (c *conn) refuse(why string) { c.say(resp.AppendError(c.loop.out[:0], why)) }

func (k *call) Answered(*group.Request) {
	if len(k.Reply.Messages) > 0 && k.Outcome == group.Done && k.sendMessages() {
		return
	}
	if k.awaitsRecord != nil && k.Outcome == group.Done && k.awaitsRecord() {
		k.answerOnceRecorded()
		return
	}
	c := k.conn
	if k.asked != nil {
		k.answerForScripts(&k.Reply)
	}
	k.countWeight(-1)
	c.loop.scriptsInUse.drop(k)
	if k.Interest != nil {
		c.endWait(k)
	}
	c.noteWrite(k)
	if k.Took > 0 { // A short command may have cost the store far more than its bytes show.
		c.charge(k.Took)
		c.server.slow.consider(k)
	}
	if values := k.Reply.Len() - 1; values > 1 { // The first item is their array.
		c.client.keyBytes = max(c.client.keyBytes, min(k.replyBytes/values, largeBytesMin))
	}
	if k.done = true; c.phase == closed {
		k.discard()
		c.leaveIfDone()
		return
	}
	if k.watch == getsTicket {
		k.keepTicket()
	}
	if k.replyBytes > 0 && c.loop.server.memory.ReplyBytes() > budget.ReplyBytes/4 { // Its buffer may be twice as large as what the pool has counted.
		k.Reply.Trim()
	}
	// A small reply does not ask, but may wait long.
	if bytes := min(k.Reply.HeldBytes(), 2*reply.FreeBytes); bytes > keptBytesMax {
		k.bytes += bytes
		c.hold(budget.Calls, bytes)
	}
	c.checkBar(&k.Request)
	if k.number != 0 {
		c.pass(k)
	}
	if k == c.head {
		c.loop.enqueueAnswered(c)
	} else if c.paused {
		c.loop.enqueue(c)
	}
}

// succeeded reports whether the call had to be waited for, and was not refused. A task can outlast its client, which makes it no success.
func (k *call) succeeded() bool {
	if k.isTask && k.IsAbandoned(time.Now()) {
		return false
	}
	return (k.Outcome == group.Done || k.alone || k.Flags()&command.Scripted != 0) && !bytes.HasPrefix(k.text, []byte("-"))
}

// appendReply stops once b is long enough for one write, and leaves the rest in k.unshown for the next call.
func (k *call) appendReply(b []byte) []byte {
	switch {
	case bytes.HasPrefix(k.text, []byte("-")):
		return k.appendError(b, string(k.text[1:len(k.text)-2]))
	case k.Outcome == 0:
		return append(b, k.text...)
	case !k.unshown.More():
		if why := k.conn.loop.server.failure(&k.Request); why != "" {
			return k.appendError(b, why)
		}
		b = append(b, k.text...)
		k.beginReply()
	}
	for {
		b = k.version.AppendNext(b, &k.unshown)
		if !k.unshown.More() || len(b) >= writeBytesMax {
			return b
		}
	}
}

// appendRepeats appends copies of the call's error until b is long enough for one write, or only the call's own is left.
func (k *call) appendRepeats(b []byte) []byte {
	k.follows = true // None of them is a lone command.
	for text := k.appendReply(nil); k.repeats > 0 && len(b) < writeBytesMax; k.repeats-- {
		b = append(b, text...)
	}
	return b
}

const errRepliesWaiting = "TRYAGAIN too many large replies are waiting; pipeline fewer at a time"

const errThinLinks = "TRYAGAIN the links between the nodes have lately been too slow for a write this large; nothing was done"

// The network cuts no batch that is shorter than this, even with TLS.
const segmentBytesMin = 400

// appendError gives a bare code where go-redis would otherwise send a write again that has run. It repeats a
// whole batch if the first reply is one of these codes and a space. To other clients the code means the same.
func (k *call) appendError(b []byte, why string) []byte {
	code, _, _ := strings.Cut(why, " ")
	refusal := reply.Refusals[code]
	resent := code != "NOTDONE" && why != errComeBack && (refusal == reply.Busy || refusal == reply.Unavailable)
	if k.watch == spendsTickets && (resent || refusal == reply.Moved) {
		return k.appendAbort(b, why)
	}
	mayBeCut := k.sent >= segmentBytesMin || k.conn.midInput()
	if alone := k.opens && !k.follows && k.next == nil && !mayBeCut; resent && !alone && (k.relayed || k.conn.server.isPlain()) {
		why = "NOTDONE" + why[len(code):] // No bar holds back the rest of its pipeline, so no client may resend it by itself.
	} else if resent && k.opens && (k.passable || mayBeCut) {
		if why == errThinLinks { // the guarantees promise this text, so only the space moves
			code += ":" + why[len(code):]
		}
		why = code
	}
	return resp.AppendError(b, why)
}

// failure returns the error to send for an answered request, or "", and counts it.
func (s *Server) failure(r *group.Request) string {
	why := s.ownFailure(r)
	if why == "" {
		return ""
	}
	if why = r.Refusal(why); strings.HasPrefix(why, "MOVED") {
		s.moved.Add(1)
	} else if r.Outcome != group.Done || r.Reply.Err == command.OK {
		s.failed.Add(1)
	}
	return why
}

// ownFailure takes no account of the request's pipeline. Clients resend on
// every code but UNCERTAIN, so that is the one for any outcome not listed.
func (s *Server) ownFailure(r *group.Request) string {
	switch {
	case r.Outcome == group.Done && r.Reply.Err != command.OK:
		return r.Reply.Err.String()
	case r.Outcome == group.Done && !r.Reply.Withheld:
		return ""
	case r.Group == placement.Meta && r.Outcome != group.Done && r.Outcome != group.Busy: // No client's request is for that group, so this one came before there was a map.
		return errNoCluster
	case r.Outcome == group.Moved || r.Outcome == group.CutOff:
		view := s.member.Load().view()
		if addr := view.ClientAddr(whomToAsk(view, r)); addr != "" {
			return fmt.Sprintf("MOVED %d %s", placement.Home(r.Slot), unbracketed.Replace(addr))
		}
	}
	switch r.Outcome {
	case group.Done:
		if r.Writes() {
			return "UNCERTAIN too many large replies are waiting, and this one was dropped; pipeline fewer at a time"
		}
		return errRepliesWaiting
	case group.Unavailable, group.Moved, group.CutOff:
		return "CLUSTERDOWN this key's group cannot commit, or has no leader that this node can reach; try another node"
	case group.Busy:
		return "TRYAGAIN the node is busy, or turned away an earlier command for this slot; nothing was done"
	case group.Contended:
		return reply.Contended
	case group.TooLarge:
		return errThinLinks
	case group.Full:
		return "OOM a node of this slot's group is at its memory limit; reads and deletes still work"
	}
	if !r.Writes() {
		return "UNCERTAIN this read was not confirmed in time, and what follows it in the pipeline may take effect; a resend could see that"
	}
	return "UNCERTAIN the write may or may not take effect; resend it with the same ONCE token, or read the key"
}

// unbracketed writes an IPv6 address as Redis does, which is all that redis-cli reads.
var unbracketed = strings.NewReplacer("[", "", "]", "")

// whomToAsk returns the best guess at a group's leader that is not this node, or 0.
// If the slot has passed to another group, this node may well be the one to ask again.
func whomToAsk(view *placement.View, r *group.Request) placement.NodeID {
	if int(r.MovedTo) >= len(view.Leaders) { // This node has yet to hear of the slot's new group.
		return 0
	}
	if r.MovedTo != 0 {
		return view.Leaders[r.MovedTo]
	}
	if r.Leader != 0 && r.Leader != view.Self {
		return r.Leader
	}
	if id := view.Leaders[r.Group]; id != view.Self {
		return id
	}
	for _, id := range view.Map.Groups[r.Group].Members {
		if id != view.Self && !view.Peer(id).Down {
			return id
		}
	}
	return 0
}
