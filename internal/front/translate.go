package front

import (
	"bytes"
	"encoding/hex"
	"math"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/front/resp"
)

// A translator fills in an empty command.Command from the arguments that follow a
// command's name, and says how to show its reply.
type translator func(op *command.Command, name string, args [][]byte) (shape, error)

const valueBytesMax = 1 << 20

// Where Redis has the same error, these are its words.
const (
	errSyntax     resp.ServerError = "ERR syntax error"
	errNotInteger resp.ServerError = "ERR value is not an integer or out of range"
	errKeyCount   resp.ServerError = "ERR invalid numkeys value: it must be above 0, and match the keys that follow"
	errKeySize    resp.ServerError = "ERR a key may be at most 4 KiB"
	errValueSize  resp.ServerError = "ERR a value may be at most 1 MiB"
	errCompared   resp.ServerError = "ERR the value to compare, counted once for each key, may be at most 8 MiB"
	errToken      resp.ServerError = "ERR a token must be a UUIDv7, such as 01941f29-7c00-73e4-a310-744d2167fc5b"
	errOnceTarget resp.ServerError = "ERR ONCE wraps one write, which has no token of its own"
	errOnceKey    resp.ServerError = "ERR the key after ONCE must be the first key of the command that it wraps"

	errFirstTarget resp.ServerError = "ERR FIRST takes a ticket, and then a ONCE command"
	errNotFirst    resp.ServerError = "UNCERTAIN FIRST needs this connection's ticket and a token later than its last, or it may be a copy; resend it without FIRST"
)

func errArity(name string) error {
	return resp.ServerError("ERR wrong number of arguments for '" + name + "' command")
}

func checkSizes(op *command.Command) error {
	for _, key := range op.Keys {
		if len(key) > kv.KeyBytesMax {
			return errKeySize
		}
	}
	for _, value := range op.Values {
		if len(value) > valueBytesMax {
			return errValueSize
		}
	}
	if len(op.Expect) > valueBytesMax {
		return errValueSize
	}
	if len(op.Keys)*len(op.Expect) > resp.CommandBytesMax {
		return errCompared
	}
	return nil
}

// plain is for commands whose arguments are all keys.
func plain(like command.Command, s shape) translator {
	return func(op *command.Command, _ string, args [][]byte) (shape, error) {
		op.Verb, op.If, op.Previous, op.N = like.Verb, like.If, like.Previous, like.N
		op.Keys = append(op.Keys, args...)
		return s, nil
	}
}

func addPairs(op *command.Command, pairs [][]byte) {
	op.Verb = command.Set
	for i := 0; i < len(pairs); i += 2 {
		op.Keys, op.Values = append(op.Keys, pairs[i]), append(op.Values, pairs[i+1])
	}
}

func set(op *command.Command, name string, args [][]byte) (shape, error) {
	addPairs(op, args[:2])
	err := setOptions(op, name, args[2:])
	if op.Previous {
		return asValue, err
	}
	return asOK, err
}

func setPairs(condition command.Condition, s shape) translator {
	return func(op *command.Command, name string, args [][]byte) (shape, error) {
		if len(args)%2 != 0 {
			return s, errArity(name)
		}
		op.If = condition
		addPairs(op, args)
		return s, nil
	}
}

func setExpiring(u unit) translator {
	return func(op *command.Command, name string, args [][]byte) (shape, error) {
		op.Verb, op.Keys, op.Values = command.Set, append(op.Keys, args[0]), append(op.Values, args[2])
		return asOK, u.parse(op, name, args[1])
	}
}

func msetex(op *command.Command, name string, args [][]byte) (shape, error) {
	n, ok := resp.ParseInt(args[0])
	if args = args[1:]; !ok || n < 1 || n > int64(len(args)/2) {
		return asInt, errKeyCount
	}
	addPairs(op, args[:2*n])
	err := setOptions(op, name, args[2*n:])
	if op.Previous {
		return asInt, errSyntax
	}
	return asInt, err
}

// setOptions follows Redis: an option may be repeated but not contradicted,
// and bad syntax is reported before a bad number.
func setOptions(op *command.Command, name string, args [][]byte) error {
	var expiry unit
	var amount []byte
	for len(args) > 0 {
		condition, u := op.If, expiry
		var operand *[]byte
		var token []byte
		var w word
		switch string(w.of(args[0])) {
		case "nx":
			condition = command.IfAbsent
		case "xx":
			condition = command.IfPresent
		case "ifeq":
			condition, operand = command.IfEqual, &op.Expect
		case "ifne":
			condition, operand = command.IfDiffers, &op.Expect
		case "get":
			op.Previous = true
		case "ex":
			u, operand = seconds, &amount
		case "px":
			u, operand = milliseconds, &amount
		case "exat":
			u, operand = unixSeconds, &amount
		case "pxat":
			u, operand = unixMilliseconds, &amount
		case "keepttl":
			u = unit{expiry: command.Keep}
		case "once":
			operand = &token
		default:
			return errSyntax
		}
		if op.If != command.Always && op.If != condition || expiry != (unit{}) && expiry != u || operand != nil && len(args) < 2 {
			return errSyntax
		}
		op.If, expiry, args = condition, u, args[1:]
		if operand != nil {
			*operand, args = args[0], args[1:]
		}
		if operand == &token {
			if err := setToken(op, token); err != nil {
				return err
			}
		}
	}
	if op.Expiry = expiry.expiry; expiry.milliseconds == 0 {
		return nil
	}
	return expiry.parse(op, name, amount)
}

// A unit is a way to write an expiry.
type unit struct {
	expiry       command.Expiry
	milliseconds int64
}

var (
	seconds          = unit{command.After, 1000}
	milliseconds     = unit{command.After, 1}
	unixSeconds      = unit{command.At, 1000}
	unixMilliseconds = unit{command.At, 1}
)

func (u unit) parse(op *command.Command, name string, arg []byte) error {
	n, ok := resp.ParseInt(arg)
	if !ok {
		return errNotInteger
	}
	op.Expiry, op.N = u.expiry, n*u.milliseconds
	overflows := op.N/u.milliseconds != n ||
		u.expiry == command.After && op.N > math.MaxInt64/2 && op.N > math.MaxInt64-time.Now().UnixMilli()
	if overflows || op.Verb == command.Set && n <= 0 {
		return resp.ServerError("ERR invalid expire time in '" + name + "' command")
	}
	return nil
}

func expire(u unit) translator {
	return func(op *command.Command, name string, args [][]byte) (shape, error) {
		var nx, xx, gt, lt bool
		for _, option := range args[2:] {
			var w word
			switch string(w.of(option)) {
			case "nx":
				nx = true
			case "xx":
				xx = true
			case "gt":
				gt = true
			case "lt":
				lt = true
			default:
				return asInt, resp.ServerError("ERR Unsupported option " + string(option[:min(len(option), 64)]))
			}
		}
		switch {
		case nx && (xx || gt || lt):
			return asInt, resp.ServerError("ERR NX and XX, GT or LT options at the same time are not compatible")
		case gt && lt:
			return asInt, resp.ServerError("ERR GT and LT options at the same time are not compatible")
		case nx:
			op.If = command.IfLasting
		case gt:
			op.If = command.IfExtends
		case lt && xx:
			op.If = command.IfShortensXX
		case lt:
			op.If = command.IfShortens
		case xx:
			op.If = command.IfExpiring
		}
		op.Verb, op.Keys = command.Expire, append(op.Keys, args[0])
		return asInt, u.parse(op, name, args[1])
	}
}

func delex(op *command.Command, name string, args [][]byte) (shape, error) {
	op.Verb, op.Keys = command.Delete, append(op.Keys, args[0])
	if len(args) == 1 {
		return asInt, nil
	}
	if len(args) != 3 {
		return asInt, errArity(name)
	}
	var w word
	switch op.Expect = args[2]; string(w.of(args[1])) {
	case "ifeq":
		op.If = command.IfEqual
	case "ifne":
		op.If = command.IfDiffers
	default:
		return asInt, errSyntax
	}
	return asInt, nil
}

// delifeq takes keys, and then the value that each must have.
func delifeq(op *command.Command, _ string, args [][]byte) (shape, error) {
	last := len(args) - 1
	op.Verb, op.Keys, op.If, op.Expect = command.Delete, append(op.Keys, args[:last]...), command.IfEqual, args[last]
	return asFlag, nil
}

func mdelifeq(op *command.Command, name string, args [][]byte) (shape, error) {
	if n, ok := resp.ParseInt(args[0]); !ok || n != int64(len(args)-2) {
		return asFlag, errKeyCount
	}
	return delifeq(op, name, args[1:])
}

func incrBy(sign int64) translator {
	return func(op *command.Command, _ string, args [][]byte) (shape, error) {
		n, ok := resp.ParseInt(args[1])
		if !ok {
			return asInt, errNotInteger
		}
		if sign < 0 && n == math.MinInt64 {
			return asInt, resp.ServerError("ERR decrement would overflow")
		}
		op.Verb, op.Keys, op.N = command.Incr, append(op.Keys, args[0]), sign*n
		return asInt, nil
	}
}

func once(op *command.Command, _ string, args [][]byte) (shape, error) {
	key, token, wrapped := args[0], args[1], args[2:]
	if err := setToken(op, token); err != nil {
		return verbatim, err
	}
	var w word
	cmd := commands[string(w.of(wrapped[0]))]
	if cmd == nil || cmd.translate == nil {
		return verbatim, errOnceTarget
	}
	if !cmd.accepts(wrapped) {
		return verbatim, errArity(cmd.name)
	}
	s, err := cmd.translate(op, cmd.name, wrapped[1:])
	switch {
	case err != nil:
		return s, err
	case op.Verb < command.Set:
		return s, errOnceTarget
	case !bytes.Equal(op.Keys[0], key):
		return s, errOnceKey
	}
	return s, nil
}

// first leaves the ticket to the connection. That keeps a copy of the attempt, as a proxy might make, from running.
func first(op *command.Command, name string, args [][]byte) (shape, error) {
	var w word
	if string(w.of(args[1])) != "once" {
		return verbatim, errFirstTarget
	}
	op.First = true
	return once(op, name, args[2:])
}

func setToken(op *command.Command, text []byte) (err error) {
	if op.Token != (kv.Token{}) {
		return errOnceTarget
	}
	op.Token, err = parseToken(text)
	return err
}

func parseToken(text []byte) (token kv.Token, err error) {
	if len(text) != 36 || text[8] != '-' || text[13] != '-' || text[18] != '-' || text[23] != '-' || text[14] != '7' {
		return token, errToken
	}
	parsed := token[:0]
	for _, digits := range [...][]byte{text[:8], text[9:13], text[14:18], text[19:23], text[24:]} {
		if parsed, err = hex.AppendDecode(parsed, digits); err != nil {
			return token, errToken
		}
	}
	return token, nil
}
