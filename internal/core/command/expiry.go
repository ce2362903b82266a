package command

import (
	"bytes"
	"math"

	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// These commands read and change when a key goes. An expiry is a millisecond of log time, or kv.Never.
func init() {
	register(
		Row{Name: "ttl", Arity: 2, Flags: Read, Keys: oneKey, Run: ttl(seconds)},
		Row{Name: "pttl", Arity: 2, Flags: Read, Keys: oneKey, Run: ttl(milliseconds)},
		Row{Name: "expiretime", Arity: 2, Flags: Read, Keys: oneKey, Run: ttl(unixSeconds)},
		Row{Name: "pexpiretime", Arity: 2, Flags: Read, Keys: oneKey, Run: ttl(unixMilliseconds)},
		Row{Name: "expire", Arity: -3, Flags: Write, Keys: oneKey, Run: expire(seconds)},
		Row{Name: "pexpire", Arity: -3, Flags: Write, Keys: oneKey, Run: expire(milliseconds)},
		Row{Name: "expireat", Arity: -3, Flags: Write, Keys: oneKey, Run: expire(unixSeconds)},
		Row{Name: "pexpireat", Arity: -3, Flags: Write, Keys: oneKey, Run: expire(unixMilliseconds)},
		Row{Name: "persist", Arity: 2, Flags: Write, Keys: oneKey, Run: persist},
	)
}

func ttl(u unit) function {
	return func(c *Call, args [][]byte) error {
		switch _, expiry, present := c.Get(args[1]); {
		case !present:
			c.Reply.Int(-2)
		case expiry == kv.Never:
			c.Reply.Int(-1)
		default:
			c.Reply.Int(c.showExpiry(expiry, u))
		}
		return nil
	}
}

// showExpiry returns an expiry in the given unit, rounded to the nearest.
func (c *Call) showExpiry(expiry int64, u unit) int64 {
	origin := c.wallToLog
	if u.relative() {
		origin = kv.MillisUp(c.logTime)
	} else {
		c.needTime()
	}
	millis := min(uint64(max(expiry, origin)-origin), math.MaxInt64) // It is unsigned so that nothing overflows.
	return int64((millis + uint64(u.millis())/2) / uint64(u.millis()))
}

func expire(u unit) function {
	return func(c *Call, args [][]byte) error {
		options, err := parseExpireOptions(args[3:])
		if err != nil {
			return err
		}
		proposed, err := c.parseExpiry(args[0], u, args[2])
		if err != nil {
			return err
		}
		_, expiry, present := c.Get(args[1])
		allowed := present && options.allow(expiry, proposed)
		if allowed {
			c.expireForGood(args[1], proposed)
		}
		c.Reply.Flag(allowed)
		return nil
	}
}

func persist(c *Call, args [][]byte) error {
	_, expiry, _ := c.Get(args[1])
	if expiry != kv.Never {
		c.expireForGood(args[1], kv.Never)
	}
	c.Reply.Flag(expiry != kv.Never)
	return nil
}

type expireOptions struct{ nx, xx, gt, lt bool }

func parseExpireOptions(args [][]byte) (o expireOptions, err error) {
	for _, arg := range args {
		var w Word
		switch string(w.Of(arg)) {
		case "nx":
			o.nx = true
		case "xx":
			o.xx = true
		case "gt":
			o.gt = true
		case "lt":
			o.lt = true
		default:
			return o, Failure("ERR Unsupported option " + string(arg[:min(len(arg), 64)]))
		}
	}
	switch {
	case o.nx && (o.xx || o.gt || o.lt):
		return o, Failure("ERR NX and XX, GT or LT options at the same time are not compatible")
	case o.gt && o.lt:
		return o, Failure("ERR GT and LT options at the same time are not compatible")
	}
	return o, nil
}

// allow takes no expiry for the latest one, as kv.Never does.
func (o expireOptions) allow(current, proposed int64) bool {
	return (!o.nx || current == kv.Never) && (!o.xx || current != kv.Never) && (!o.gt || proposed > current) && (!o.lt || proposed < current)
}

// A unit is a way to write an expiry.
type unit uint8

const (
	noExpiry unit = iota
	unchanged
	seconds
	milliseconds
	unixSeconds
	unixMilliseconds
)

func (u unit) relative() bool { return u == seconds || u == milliseconds }

func (u unit) millis() int64 {
	if u == seconds || u == unixSeconds {
		return 1000
	}
	return 1
}

// parseExpiry puts an argument of the named command in log time. A Unix time is turned into a length here,
// once, so no later step of a wall clock can move the end of a hold.
func (c *Call) parseExpiry(name []byte, u unit, arg []byte) (int64, error) {
	n, ok := wire.ParseInt(arg)
	if !ok {
		return 0, ErrNotInteger
	}
	millis := n * u.millis()
	if millis/u.millis() != n || u.relative() && millis > math.MaxInt64-c.wall {
		return 0, errExpiry(name)
	}
	if u.relative() {
		return expiryAfter(kv.MillisUp(c.logTime), millis), nil
	}
	c.needTime()
	return c.gives(expiryAfter(c.wall+c.wallToLog, max(millis, 0)-c.wall)), nil
}

// parseLife is parseExpiry for the commands that store a value, which take only a positive number.
func (c *Call) parseLife(name []byte, u unit, arg []byte) (int64, error) {
	expiry, err := c.parseExpiry(name, u, arg)
	if err == nil && (arg[0] == '-' || arg[0] == '0') {
		return 0, errExpiry(name)
	}
	return expiry, err
}

// expiryAfter returns one that has passed unless millis is positive.
func expiryAfter(from, millis int64) int64 {
	if millis <= 0 {
		return 0
	}
	return from + min(millis, kv.Never-1-from)
}

func errExpiry(name []byte) error {
	return Failure("ERR invalid expire time in '" + lower(name) + "' command")
}

func lower(name []byte) string { return string(bytes.ToLower(name)) }
