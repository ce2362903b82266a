package command

import (
	"math"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/wire"
)

// A numbered database is one slot, so a command about all of its keys is an ordinary one, and runs at one instant.
// Database 0 spans the groups, and there it is the connection that answers to these names.
func init() {
	register(
		Row{Name: "select", Arity: 2, Run: selectDatabase},
		Row{Name: "dbsize", Arity: 1, Flags: Read, Run: inDatabase(dbsize)},
		Row{Name: "scan", Arity: -2, Flags: Read, Run: inDatabase(scanKeys)},
		Row{Name: "keys", Arity: 2, Flags: Read, Run: inDatabase(matchingKeys)},
		Row{Name: "randomkey", Arity: 1, Flags: Read, Run: inDatabase(randomKey)},
		Row{Name: "flushdb", Arity: -1, Flags: Write | Admin, Run: inDatabase(flushDatabase)},
	)
}

const (
	errDatabaseRange Failure = "ERR DB index is out of range"
	// ErrOtherDatabase is for a request that would reach into two databases.
	ErrOtherDatabase Failure = "ERR a transaction, a script or a command cannot use another database than its connection's"
)

// ParseDatabase reads the number of a database.
func ParseDatabase(arg []byte) (placement.Database, error) {
	n, ok := wire.ParseInt(arg)
	switch {
	case !ok:
		return 0, ErrNotInteger
	case n < 0 || n >= placement.Databases:
		return 0, errDatabaseRange
	}
	return placement.Database(n), nil
}

// Database returns the one that the batch is for.
func (b *Batch) Database() placement.Database { return placement.DatabaseOf(b.Slot) }

// InSlot reports whether a key is of the call's slot.
func (c *Call) InSlot(key []byte) bool { return c.Batch.Database().Slot(key) == c.Batch.Slot }

// requireOwnDatabase is for an argument that names a database.
func (c *Call) requireOwnDatabase(arg []byte) {
	named, err := ParseDatabase(arg)
	c.fail(err)
	c.require(named == c.Batch.Database(), ErrOtherDatabase)
}

// selectDatabase can only confirm the choice that the connection has made.
func selectDatabase(c *Call, args [][]byte) error {
	c.requireOwnDatabase(args[1])
	c.Reply.OK()
	return nil
}

// useNumbered is the advice for libraries that expect all keys to be in one place.
const useNumbered = "use a database from 1 to 15 through the proxy or a plain address, as with a URL that ends in /1"

func inDatabase(run function) function {
	return func(c *Call, args [][]byte) error {
		if c.Batch.Database() == 0 {
			return failuref("ERR in database 0, '%s' covers many groups, so it must be sent by itself; or %s", args[0], useNumbered)
		}
		return run(c, args)
	}
}

// spendOnSurvey counts one pass over the leader's uncommitted changes, and reports whether the command may go on.
func (c *Call) spendOnSurvey() bool { return c.spend(lookupSteps+c.Uncommitted()*keepSteps/2, 0) }

func dbsize(c *Call, _ [][]byte) error {
	if c.spendOnSurvey() {
		c.Reply.Count(c.Count())
	}
	return nil
}

// findKeys appends the matching keys of one step of a scan, and returns the next position, which is 0 at the end.
func (c *Call) findKeys(found [][]byte, position uint32, o scanOptions) (_ [][]byte, next uint32) {
	take := func(f kv.Found) {
		if c.matches(o.pattern, f.Key) && (o.typeName == nil || strings.EqualFold(string(o.typeName), f.Type.String())) {
			found = append(found, f.Key)
		}
	}
	limits := c.Batch.Policy.limits()
	if limits.AllowsAllKeys() {
		next = c.scanStep(position, o.count, take)
		return found, next
	}
	for page := limits.NewPage(o.count, c.random); ; {
		position = c.scanStep(position, page.Step(), func(f kv.Found) {
			if page.Shows(f.Key, uint64(f.Position)) {
				take(f)
			}
		})
		if place, isFull := page.After(uint64(position)); c.failed() || !isFull && position == 0 {
			return found, 0
		} else if isFull {
			return found, uint32(place)
		}
	}
}

func (c *Call) scanStep(position uint32, count int, visit func(kv.Found)) (next uint32) {
	if !c.spendOnSurvey() {
		return 0
	}
	return c.Scan(position, count, func(f kv.Found) {
		if c.spend(keepSteps, len(f.Key)) {
			visit(f)
		}
	})
}

func scanKeys(c *Call, args [][]byte) error {
	cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
	c.require(err == nil, errCursor)
	found, next := c.findKeys(nil, uint32(min(cursor, math.MaxUint32)), c.parseScan(kv.String, args[2:]))
	c.replyToScan(next, found)
	return nil
}

func matchingKeys(c *Call, args [][]byte) error {
	o := c.parseScan(kv.String, options{[]byte("match"), args[1]})
	o.count = scanMembersMax
	found, next := c.findKeys(nil, 0, o)
	for next != 0 {
		found, next = c.findKeys(found, next, o)
	}
	c.Reply.Bulks(found)
	return nil
}

// randomKey picks among the first few keys after a random place. As in Redis, not all keys are equally likely.
func randomKey(c *Call, _ [][]byte) error {
	o := c.parseScan(kv.String, nil)
	for _, start := range []int{c.random(1 << kv.PositionBits), 0} {
		found, next := c.findKeys(nil, uint32(start), o)
		for len(found) == 0 && next != 0 {
			found, next = c.findKeys(nil, next, o)
		}
		if len(found) > 0 {
			c.Reply.Bulk(found[c.random(len(found))])
			return nil
		}
	}
	c.Reply.Null()
	return nil
}

// CheckFlush checks the arguments of FLUSHDB or FLUSHALL. Memory is always given back in the background, so SYNC and ASYNC are the same.
func CheckFlush(args [][]byte) error {
	o := options(args[1:])
	_ = o.take("sync", 0) || o.take("async", 0)
	if len(o) > 0 {
		return ErrSyntax
	}
	return nil
}

func flushDatabase(c *Call, args [][]byte) error {
	c.Flush()
	c.noteFlush(c.Slot())
	c.Reply.OK()
	return CheckFlush(args)
}
