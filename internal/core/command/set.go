package command

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands store strings. Each is a way to spell MSETEX, which sets all of its keys or none.
func init() {
	register(
		Row{Name: "set", Arity: -3, Flags: Write, Keys: oneKey, Run: set, findToken: setToken},
		Row{Name: "setnx", Arity: 3, Flags: Write, Keys: oneKey, Run: msetnx},
		Row{Name: "setex", Arity: 4, Flags: Write, Keys: oneKey, Run: setex(seconds)},
		Row{Name: "psetex", Arity: 4, Flags: Write, Keys: oneKey, Run: setex(milliseconds)},
		Row{Name: "mset", Arity: -3, Flags: Write, Keys: keyPairs, Run: mset},
		Row{Name: "msetnx", Arity: -3, Flags: Write, Keys: keyPairs, Run: msetnx},
		Row{Name: "msetex", Arity: -4, Flags: Write, Keys: secondKey, FindKeys: countedKeys(1, 2), Run: msetex, findToken: msetexToken},
	)
}

func set(c *Call, args [][]byte) error {
	options, err := c.parseSetOptions(args[0], args[3:])
	if err != nil {
		return err
	}
	if options.get {
		if err := get(c, args); err != nil {
			return err
		}
	}
	done, err := c.setAll(args[1:3], options)
	switch {
	case options.get:
	case done:
		c.Reply.OK()
	default:
		c.Reply.Null()
	}
	return err
}

func setex(u unit) function {
	return func(c *Call, args [][]byte) error {
		expiry, err := c.parseLife(args[0], u, args[2])
		if err != nil {
			return err
		}
		c.Put(args[1], args[3], expiry)
		c.Reply.OK()
		return nil
	}
}

func mset(c *Call, args [][]byte) error {
	_, err := c.setPairs(args, always)
	c.Reply.OK()
	return err
}

func msetnx(c *Call, args [][]byte) error {
	done, err := c.setPairs(args, ifAbsent)
	c.Reply.Flag(done)
	return err
}

func (c *Call) setPairs(args [][]byte, t test) (done bool, err error) {
	if len(args)%2 == 0 {
		return false, ErrArity(lower(args[0]))
	}
	return c.setAll(args[1:], setOptions{condition: condition{test: t}, expiry: kv.Never})
}

func msetex(c *Call, args [][]byte) error {
	pairs, rest, err := cutCounted(args[1:], 2)
	if err != nil {
		return err
	}
	options, err := c.parseSetOptions(args[0], rest)
	if options.get {
		return ErrSyntax
	}
	if err != nil {
		return err
	}
	done, err := c.setAll(pairs, options)
	c.Reply.Flag(done)
	return err
}

// setAll stores keys and their values, if the condition holds for every one.
func (c *Call) setAll(pairs [][]byte, options setOptions) (done bool, err error) {
	if holds, err := c.holds(options.condition, pairs, 2); !holds {
		return false, err
	}
	for i := 0; i < len(pairs); i += 2 {
		if i > 0 {
			c.Savepoint() // Each pair is an edit of its own, whether or not a feed sees the keys between two that are the same.
		}
		expiry := options.expiry
		if options.keepExpiry {
			_, expiry, _ = c.Get(pairs[i])
		}
		c.Put(pairs[i], pairs[i+1], expiry)
	}
	return true, nil
}

type setOptions struct {
	condition
	expiry     int64
	keepExpiry bool
	get        bool
}

// A setOption is one word among the options of SET.
type setOption struct {
	test       test
	unit       unit
	get        bool
	hasOperand bool
}

func setOptionOf(arg []byte) (option setOption, known bool) {
	var w Word
	switch string(w.Of(arg)) {
	case "nx":
		return setOption{test: ifAbsent}, true
	case "xx":
		return setOption{test: ifPresent}, true
	case "ifeq":
		return setOption{test: ifEqual, hasOperand: true}, true
	case "ifne":
		return setOption{test: ifDiffers, hasOperand: true}, true
	case "ifdeq":
		return setOption{test: ifDigestEqual, hasOperand: true}, true
	case "ifdne":
		return setOption{test: ifDigestDiffers, hasOperand: true}, true
	case "get":
		return setOption{get: true}, true
	case "ex":
		return setOption{unit: seconds, hasOperand: true}, true
	case "px":
		return setOption{unit: milliseconds, hasOperand: true}, true
	case "exat":
		return setOption{unit: unixSeconds, hasOperand: true}, true
	case "pxat":
		return setOption{unit: unixMilliseconds, hasOperand: true}, true
	case "keepttl":
		return setOption{unit: unchanged}, true
	}
	return setOption{}, false
}

// parseSetOptions follows Redis: an option may be repeated but not contradicted, and bad syntax is reported before a bad number.
func (c *Call) parseSetOptions(name []byte, args [][]byte) (options setOptions, err error) {
	var u unit
	var amount []byte
	for len(args) > 0 {
		option, known := setOptionOf(args[0])
		args = args[1:]
		var operand []byte
		if !known || option.hasOperand && len(args) == 0 {
			return options, ErrSyntax
		}
		if option.hasOperand {
			operand, args = args[0], args[1:]
		}
		switch {
		case option.get:
			options.get = true
		case option.test != always && (options.test == always || options.test == option.test):
			options.condition = condition{option.test, operand}
		case option.unit != noExpiry && (u == noExpiry || u == option.unit):
			u, amount = option.unit, operand
		default:
			return options, ErrSyntax
		}
	}
	options.expiry, options.keepExpiry = kv.Never, u == unchanged
	if u != noExpiry && u != unchanged {
		options.expiry, err = c.parseLife(name, u, amount)
	}
	return options, err
}

func setToken(args [][]byte) int { return findTokenOption(args, 3) }

func msetexToken(args [][]byte) int {
	_, options, _ := cutCounted(args[1:], 2)
	return findTokenOption(args, len(args)-len(options))
}

// findTokenOption looks for ONCE and a token among the options that begin at an index. It skips operands, which may be any word.
func findTokenOption(args [][]byte, from int) int {
	if !slices.ContainsFunc(args[from:], isOnce) {
		return 0
	}
	for i := from; i+1 < len(args); i++ {
		if isOnce(args[i]) {
			return i
		}
		if option, _ := setOptionOf(args[i]); option.hasOperand {
			i++
		}
	}
	return 0
}
