package retry

import (
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/core/reply"
)

// A Step is what to do about an answer that does not complete its call.
type Step uint8

const (
	Retry        Step = iota + 1 // Make another attempt, after the Rest.
	Continue                     // Make another attempt at once.
	Void                         // Ask the group to void the token, and give the answer to Voided.
	Fail                         // End the call with the error.
	FailOverload                 // End it with the error, since retries would add to an overload.
	FailOnResend                 // End it, but not with the error. Its sender would take that for the answer to the token's only attempt.
)

const (
	promptRetriesMax = 2 // This is enough to follow a lost connection and then a redirection.

	// RestMin and restMax bound the pause between later attempts.
	RestMin, restMax = 10 * time.Millisecond, 160 * time.Millisecond

	// ContendedTime allows for the queue of a crowded key. With less, another attempt could leave a write in doubt that is known not to be done.
	ContendedTime = 1200 * time.Millisecond
)

// A Budget keeps retries from adding to an overload.
type Budget interface {
	// Spend reports whether one more may be made.
	Spend() bool
}

// Refused takes an error that is about the request as a whole, and not the reply of a command.
func (c *Call) Refused(now time.Time, text string, budget Budget) Step {
	code, detail, _ := strings.Cut(text, " ")
	if IsAboutToken(text) && (c.Forwarded || c.stage == InTries) {
		return c.tokenRefused(text)
	}
	switch refusal := reply.RefusalOf(text); {
	case refusal == reply.Moved || refusal == reply.Unavailable:
		return Retry
	case refusal == reply.Busy:
		contended := text == reply.Contended || c.Spans && detail == "" // The first reply of a pipeline has only its code.
		return c.busy(now, contended, budget)
	case refusal == reply.Final:
		return Fail
	case code == reply.Uncertain && text != reply.Unrecorded:
		c.Lost()
		return Retry
	}
	c.Lost() // Nothing is promised about a code that we do not know, and no repeat mends an audit log.
	return Fail
}

func (c *Call) busy(now time.Time, contended bool, budget Budget) Step {
	switch {
	case c.IsUnknown(): // It is worth settling whatever the load.
	case contended && c.Writes && c.deadline.Sub(now) < ContendedTime && !c.renew(now):
		return Fail
	case !budget.Spend():
		return FailOverload
	}
	c.setbacks = max(c.setbacks, promptRetriesMax)
	return Retry
}

// IsAboutToken reports whether an error is about the request's token, and so says nothing about the node that gave it.
func IsAboutToken(text string) bool {
	_, detail, _ := strings.Cut(text, " ")
	return strings.HasPrefix(detail, "this token ")
}

// IsMisdated reports whether an error says that a token which the call made is too old or too new.
func (c *Call) IsMisdated(text string) bool {
	_, detail, _ := strings.Cut(text, " ")
	return !c.HasToken && strings.HasPrefix(detail, "this token is ")
}

func (c *Call) tokenRefused(text string) Step {
	code, detail, _ := strings.Cut(text, " ")
	switch {
	case c.MayHaveRun() && c.awaitsToken() && strings.HasPrefix(detail, "this token is too old"):
		return Void
	case c.MayHaveRun() && c.HasToken && c.First:
		return FailOnResend
	case !c.MayHaveRun() && c.IsMisdated(text): // It was the token's only attempt. A later one will know the time better.
		return Retry
	case code == reply.Uncertain:
		c.Lost()
	}
	return Fail // Every later attempt would get the same error.
}

// A VoidAnswer is what came of asking a group to void a token.
type VoidAnswer uint8

const (
	NeverRan   VoidAnswer = iota + 1 // And it never will, so the write begins afresh.
	CannotTell                       // The group has forgotten too much.
	NoAnswer
)

// Voided takes that answer.
func (c *Call) Voided(answer VoidAnswer) Step {
	switch answer {
	case CannotTell:
		return Fail
	case NeverRan:
		c.Disproved()
	}
	return Retry
}

// Pending takes a reply.Pending, which says how much of the command's timeout is left. It shows that its token can never run.
// So the next try takes a new token, and a wait may outlast any number of them. firstSent is when the call's first attempt left.
func (c *Call) Pending(now, firstSent time.Time, left time.Duration) Step {
	if !c.KeepsDeadline {
		c.deadline = now.Add(left + c.Patience)
	}
	if !c.HasToken {
		c.Disproved()
	}
	if c.stage == InTries && now.Sub(c.queuedAt) < restMax { // A clock that is far behind makes tokens that are too old to wait.
		return Retry
	}
	c.setbacks = 0
	c.Resume(firstSent)
	return Continue
}

// Rest counts a setback, and returns how long to wait before the next attempt. That grows with each, and is spread by the random number.
func (c *Call) Rest(random uint32) time.Duration {
	if c.setbacks++; c.setbacks <= promptRetriesMax {
		return 0
	}
	half := min(RestMin<<min(c.setbacks-promptRetriesMax-1, 8), restMax) / 2
	return half + time.Duration(random)%half
}
