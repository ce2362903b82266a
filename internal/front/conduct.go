package front

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// No client says how long it will wait. This file guesses that from its library, for patience.go. See journal/forwarder-patience.md.

// bullSlotsMax keeps what a connection remembers to a few kilobytes.
const bullSlotsMax = 1024

// A spelling tells apart the libraries that do not give their names.
type spelling uint8

const (
	undecided  spelling = iota + 1 // The first command showed nothing, and none has used data yet.
	upperCase                      // This is redis-py's, and that of most others.
	lowerCase                      // Old releases of go-redis, ioredis and redis-rb use it even to log in, or to select a database.
	lowerHello                     // go-redis 9 greets like that, and no Ruby library does.
	rubyCase                       // redis-rb 5 sets up a connection in upper case, and goes on in lower case.
)

// A conduct is what a connection has shown of how its client waits.
type conduct struct {
	inLowerCase bool                  // Its latest command is.
	isSidekiq   bool                  // Its latest command moves a job as Sidekiq does.
	bullSlots   map[uint16]bool       // It has run BullMQ's scripts on these.
	wroteAt     time.Duration         // When its latest write was taken.
	gaveUp      bool                  // It left while a write was late, so it may send again all that is unanswered.
	leaving     atomic.Bool           // Its client has left, or is being sent away. Any goroutine may ask.
	copies      map[writeID]copyCount // It has resent so many of each write that was given up.
}

// after returns the spelling of a connection that has sent one more command. A program that uses redis-rb 5 may
// begin with any command of its own, such as info, so only those that a library needs to connect are a sign of another.
func (s spelling) after(cmd *row, name []byte) spelling {
	usesData, lower := cmd.Flags&(command.Read|command.Write) != 0, name[0] >= 'a'
	switch {
	case s > undecided:
		return s
	case usesData && lower:
		return rubyCase
	case usesData:
		return upperCase
	case s == 0 && lower && cmd.Name == "hello":
		return lowerHello
	case s == 0 && lower && (cmd.Name == "auth" || cmd.Name == "select"):
		return lowerCase
	}
	return undecided
}

// noteConduct is for each command.
func (c *conn) noteConduct(cmd *row, args [][]byte) {
	c.spelling, c.inLowerCase = c.spelling.after(cmd, args[0]), args[0][0] >= 'a'
	c.isSidekiq = c.database != 0 && c.library == "" && c.spelling != lowerHello && (movesSidekiqJob(cmd.Name, args) || c.isSidekiq && endsSidekiqMove(cmd.Name))
	if cmd.Flags&command.Scripted == 0 || c.database != 0 || !c.uses("ioredis") {
		return
	}
	if i := slices.IndexFunc(args, isBullKey); i >= 0 && len(c.bullSlots) < bullSlotsMax {
		if c.bullSlots == nil {
			c.bullSlots = map[uint16]bool{}
		}
		c.bullSlots[placement.Slot(args[i])] = true
	}
}

// isBullKey knows a key of each script with which BullMQ adds, takes or finishes a job.
func isBullKey(word []byte) bool {
	return bytes.HasSuffix(word, []byte(":stalled")) || bytes.HasSuffix(word, []byte(":paused")) || bytes.HasSuffix(word, []byte(":marker"))
}

// movesSidekiqJob knows the commands with which Sidekiq takes a job that is due, queues one, or puts one aside. An error can lose that job.
func movesSidekiqJob(name string, args [][]byte) bool {
	names := func(place int, keys ...string) bool {
		return place < len(args) && slices.Contains(keys, string(args[place]))
	}
	return name == "evalsha" && names(3, "schedule", "retry") || name == "sadd" && names(1, "queues") || name == "zadd" && names(1, "schedule", "retry", "dead")
}

// endsSidekiqMove knows the commands that follow those in one pipeline or transaction.
func endsSidekiqMove(name string) bool {
	return name == "lpush" || name == "zremrangebyscore" || name == "zremrangebyrank" || name == "exec"
}

// patience returns how long a batch may take, not counting the timeout of a command that blocks.
func (c *conn) patience(b *command.Batch) time.Duration {
	switch {
	case c.unordered: // Tappet's own client retries by itself.
		return UsualPatience
	case c.mayBeRedisRb() && !b.MayBlock():
		return shortPatience
	case c.database != 0 && (b.MayBlock() || c.neverTimesOut()):
		return longPatience
	case c.uses("ioredis") && (b.MayBlock() || c.bullSlots[b.Slot]): // This is BullMQ with a tag for its prefix.
		return longPatience
	case c.isSidekiq:
		return longPatience
	}
	return UsualPatience
}

// mayBeRedisRb allows for a program's own calls in upper case. Sidekiq 7 spells alike, but always speaks RESP3.
func (c *conn) mayBeRedisRb() bool {
	spellsAlike := c.spelling == rubyCase || c.spelling == upperCase && c.inLowerCase
	return c.library == "" && spellsAlike && !(c.isSidekiq && c.version == resp.V3)
}

func (c *conn) uses(library string) bool { return strings.HasPrefix(c.library, library) }

// neverTimesOut reports whether the client's library waits for a reply without end, by default.
func (c *conn) neverTimesOut() bool {
	if c.uses("redis-py") {
		major, _, _ := strings.Cut(c.libraryVersion, ".")
		release, err := strconv.Atoi(major)
		return err == nil && release < 8
	}
	return c.uses("ioredis") || c.library == "" && c.spelling == upperCase
}

func (c *conn) mayBeGoRedis() bool {
	return c.uses("go-redis") || c.library == "" && c.spelling != upperCase
}

// mayResendPipeline reports whether the client's library does that after a timeout, by default. redis-rb looks like a nameless go-redis here.
func (c *conn) mayResendPipeline() bool {
	return c.mayBeGoRedis() || c.uses("redis-py") && !c.neverTimesOut()
}

// resendsAt returns when such a library gives up its next reply, by default.
func (c *conn) resendsAt() time.Duration {
	if c.mayBeGoRedis() {
		return c.pipelineAt + 3*time.Second
	}
	return max(c.inAt, c.servedAt) + 5*time.Second
}

// resendsOnAnyConnection is true of go-redis, which takes another from its pool. Other libraries reconnect.
func (c *conn) resendsOnAnyConnection() bool {
	return c.uses("go-redis") || c.spelling == lowerHello && c.library == ""
}
