// Package retry decides what the Go client and the forwarder do about a request that has no answer yet: when to send it
// again and under which token, whether it may have run, when to give it up, and what may be sent behind it.
//
// It has no I/O and no clock. Package dispatch drives a [Call] with sockets and timers, package forward drives a [Stream],
// and the simulator drives both from a seed. The rules are those of effects.murphi, blocking.murphi and void.murphi in spec/.
//
// A call has one attempt under way at a time. It makes another only after a reply, or once it has left the last to be ignored.
package retry

import "time"

// A Doubt says what is known about the token of a call.
type Doubt uint8

const (
	// Clear says that no attempt has run or can, except one that is under way and is marked as its token's first.
	Clear Doubt = iota
	// InDoubt says that some attempt, or a copy of one, may have run or may yet. Only its token can show whether it did.
	InDoubt
	// Settling is for a pop in doubt that has outlived its deadline. It goes on for as long as its sender stays.
	Settling
)

// A Stage says how the attempts of a call travel.
type Stage uint8

const (
	// Prompt attempts share a connection, where none may wait. A command that would is answered with a reply.Pending.
	Prompt Stage = iota
	// InTries follows that. Each attempt is a try: it has a connection to itself, and waits there for some seconds.
	InTries
	// Fetching is for a recalled pop whose last try is in doubt. Its attempts have that try's token, and cannot wait.
	// So it gets what the try took, or else a Pending after which the try can take nothing.
	Fetching
)

// Terms are what stays the same throughout a call.
type Terms struct {
	Writes    bool
	Spans     bool // Some of its keys are in other slots.
	Forwarded bool // It is a forwarder's batch.
	Blocks    bool // That batch is a command which may block.

	// HasToken says that the forwarder's client chose the token, so every attempt keeps it.
	// First says that nobody else sends that token while its client still waits for this reply.
	// Awaited says that it is another forwarder's, which will confirm the reply by itself.
	HasToken, First, Awaited bool

	// Interest is set if the caller can lose interest. A batch that Blocks has one only if it may wait.
	Interest Interest
	// Patience is how long a wait has for its answer, once it has timed out or been recalled.
	Patience time.Duration
	// KeepsDeadline says that not even the timeout of a command that blocks puts the deadline off.
	KeepsDeadline bool

	Waiting
}

// An Interest reports whether the caller still waits for the answer.
type Interest interface {
	// Ended reports whether it does not. If the call is recalled, the caller must still be given whatever it has taken.
	Ended() (ended, recalled bool)
}

// Waiting says for how long a forwarder's client is worth serving. With the zero value, that is until the deadline.
type Waiting struct {
	Sender Sender
	// OutTrouble says that the client is better served by a long wait than by an error.
	// ForItem says that this is so once the call may have taken an item.
	OutTrouble, ForItem bool
}

// A Sender is a forwarder's client.
type Sender interface {
	// StaysPatient reports whether it is still there, and has no better place to go.
	StaysPatient() bool
	// IsAbandoned reports whether it has given the request up, and so may have sent it again.
	IsAbandoned(now time.Time) bool
}

// Tireless is the Sender of a forwarder's own call, which nobody gives up.
type Tireless struct{}

func (Tireless) StaysPatient() bool         { return true }
func (Tireless) IsAbandoned(time.Time) bool { return false }

const (
	// settlePatience is how long a call that has no end goes on before its sender is looked for again.
	settlePatience = 25 * time.Second
	// FirstChance is how long a prompt first attempt may take whatever its Interest says.
	FirstChance = 150 * time.Millisecond
	// LastReplyPatience is how long the attempt of a recalled pop may still bring its own reply.
	// That may be the only way to get the item, since a user who has been removed cannot ask again.
	LastReplyPatience = 1500 * time.Millisecond
)

// A Call is the state of one request, with all its attempts.
type Call struct {
	Terms
	doubt    Doubt
	stage    Stage
	setbacks int32 // So many attempts have ended without an answer to the command.

	deadline  time.Time
	queuedAt  time.Time // This is for the latest attempt.
	waitBegan time.Time // This is only for InTries.
}

// Begin starts a call afresh. Its Terms must be set before anything else is asked of it.
func (c *Call) Begin(now, deadline time.Time) {
	c.doubt, c.stage, c.setbacks, c.deadline, c.queuedAt = Clear, Prompt, 0, deadline, now
}

// Resume is for a call that is itself a try, of a wait that began at the given time.
func (c *Call) Resume(waitBegan time.Time) { c.stage, c.waitBegan = InTries, waitBegan }

// Deadline returns when the call will next be given up, or be given more time.
func (c *Call) Deadline() time.Time { return c.deadline }

// Stage returns how the next attempt is to travel.
func (c *Call) Stage() Stage { return c.stage }

// Waited returns how long a call that is InTries has waited for data.
func (c *Call) Waited(now time.Time) time.Duration { return now.Sub(c.waitBegan) }

// MayHaveRun reports whether some attempt has ended without showing that it did nothing.
func (c *Call) MayHaveRun() bool { return c.doubt != Clear }

// IsUnknown reports whether a call that is given up now may have taken effect. Otherwise it has not, and never will.
func (c *Call) IsUnknown() bool { return c.Writes && c.MayHaveRun() }

// Queue is for an attempt that begins to wait for its connection.
func (c *Call) Queue(now time.Time) { c.queuedAt = now }

// QueuedAt returns when that was.
func (c *Call) QueuedAt() time.Time { return c.queuedAt }

// Lost is for an attempt that has left, and whose answer will not be used.
func (c *Call) Lost() { c.doubt = max(c.doubt, InDoubt) }

// Disproved is for a call whose token has not run, and never can. Its next attempt takes a new one.
func (c *Call) Disproved() {
	if c.doubt = Clear; c.stage == Fetching {
		c.stage = Prompt
	}
}

// IsPop reports whether the call may wait for an item, which only the forwarder's token can fetch again.
func (c *Call) IsPop() bool { return c.Blocks && c.Interest != nil && c.Writes && !c.HasToken }

// HeedsInterest reports whether an attempt is to be ended when the Interest ends.
func (c *Call) HeedsInterest() bool { return c.Interest != nil && c.stage != Fetching }

// IsRecalledPop reports whether the attempt that is under way is to stop waiting, but still reply.
func (c *Call) IsRecalledPop() bool {
	if !c.IsPop() || !c.HeedsInterest() {
		return false
	}
	_, recalled := c.Interest.Ended()
	return recalled
}

// AwaitsLastReply reports whether an attempt that has left is worth waiting for, even if the call is Over.
func (c *Call) AwaitsLastReply(now time.Time) bool {
	return c.IsRecalledPop() && now.Sub(c.queuedAt) < LastReplyPatience
}

// An End says why a call must end without an answer. It is 0 for one that goes on.
type End uint8

const (
	OutOfTime End = iota + 1 // Its deadline has passed, or its sender has given it up.
	Unwanted                 // Its Interest has ended.
)

// Over may be asked at any time. If the call must end while an attempt is under way, that is Lost.
func (c *Call) Over(now time.Time) End {
	if now.After(c.deadline) && !c.renew(now) || c.isAbandoned(now) {
		return OutOfTime
	}
	if c.HeedsInterest() && !c.hasFirstChance(now) {
		if ended, _ := c.Interest.Ended(); ended {
			return Unwanted
		}
	}
	return 0
}

// isAbandoned leaves a wait to end with its Interest.
func (c *Call) isAbandoned(now time.Time) bool {
	return c.Sender != nil && !c.Blocks && c.Sender.IsAbandoned(now)
}

// hasFirstChance is for the sake of a forwarder's client that has only stopped sending, and still reads the reply.
func (c *Call) hasFirstChance(now time.Time) bool {
	return c.Blocks && c.stage == Prompt && c.setbacks == 0 && now.Sub(c.queuedAt) < FirstChance
}

// isPatient reports whether the call can outlast its deadline, and so its token's retry record.
func (c *Call) isPatient() bool { return c.OutTrouble || c.ForItem }

// renew reports whether a call that has run out of time was given more. A pop gets it once even if its sender could go elsewhere.
// See journal/forwarder-patience.md.
func (c *Call) renew(now time.Time) bool {
	switch {
	case !c.isPatient():
		return false
	case c.doubt == InDoubt && c.IsPop():
		c.doubt = Settling
	case c.OutTrouble && c.IsUnknown() && !c.Blocks: // No other forwarder could tell its sender whether it ran. It ends when it is abandoned.
	case !c.OutTrouble && c.doubt != Settling || !c.Sender.StaysPatient():
		return false
	}
	c.deadline = now.Add(settlePatience)
	return true
}

// Again comes before every attempt but the first. Unless it returns an End, the attempt is to be queued.
func (c *Call) Again(now time.Time) End {
	if c.MayHaveRun() && c.IsRecalledPop() {
		c.doubt, c.stage, c.deadline = InDoubt, Fetching, now.Add(c.Patience)
		c.renew(now)
	}
	return c.Over(now)
}
