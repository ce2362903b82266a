package command

import (
	"slices"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands read and change when the fields of a hash go. Package kv says whether one has.
func init() {
	register(
		Row{Name: "httl", Arity: -5, Flags: Read, Keys: oneKey, Run: httl(seconds)},
		Row{Name: "hpttl", Arity: -5, Flags: Read, Keys: oneKey, Run: httl(milliseconds)},
		Row{Name: "hexpiretime", Arity: -5, Flags: Read, Keys: oneKey, Run: httl(unixSeconds)},
		Row{Name: "hpexpiretime", Arity: -5, Flags: Read, Keys: oneKey, Run: httl(unixMilliseconds)},
		Row{Name: "hexpire", Arity: -6, Flags: Write, Keys: oneKey, Run: hexpire(seconds)},
		Row{Name: "hpexpire", Arity: -6, Flags: Write, Keys: oneKey, Run: hexpire(milliseconds)},
		Row{Name: "hexpireat", Arity: -6, Flags: Write, Keys: oneKey, Run: hexpire(unixSeconds)},
		Row{Name: "hpexpireat", Arity: -6, Flags: Write, Keys: oneKey, Run: hexpire(unixMilliseconds)},
		Row{Name: "hpersist", Arity: -5, Flags: Write, Keys: oneKey, Run: hpersist},
		Row{Name: "hsetex", Arity: -6, Flags: Write, Keys: oneKey, Run: hsetex},
		Row{Name: "hgetex", Arity: -5, Flags: Write, Keys: oneKey, Run: hgetex},
	)
}

const (
	errFieldCount  Failure = "ERR numfields should be greater than 0 and match the provided number of fields"
	errFieldsLevel Failure = "ERR fields can expire only once the upgrade is finished; run 'tappet upgrade finish'; nothing was done"
)

// These are what the commands reply for each field.
const (
	noSuchField   = -2
	fieldPersists = -1
	fieldLeft     = 0
	fieldChanged  = 1
	fieldRemoved  = 2
)

// cutFields splits arguments into the options before the word FIELDS, and the number and the fields after it.
func cutFields(args [][]byte) (options, counted [][]byte) {
	at := slices.IndexFunc(args[:len(args)-1], func(arg []byte) bool { return is(arg, "fields") })
	if at < 0 {
		return nil, nil
	}
	return args[:at], args[at+1:]
}

// countedFields returns what follows a number, which must be that many runs of step arguments.
func (c *Call) countedFields(counted [][]byte, step int, err Failure) [][]byte {
	c.require(len(counted) > 0, err)
	if !c.failed() {
		c.require(c.integer(counted[0]) == len(counted[1:])/step && len(counted[1:])%step == 0 && len(counted) > 1, err)
	}
	if c.failed() {
		return nil
	}
	return counted[1:]
}

// fieldExpiry is parseExpiry for a field, which takes no negative number.
func (c *Call) fieldExpiry(name []byte, u unit, arg []byte) int64 {
	if c.failed() {
		return kv.Never
	}
	expiry, err := c.parseExpiry(name, u, arg)
	if c.fail(err); err == nil && arg[0] == '-' {
		c.fail(errExpiry(name))
	}
	c.require(c.level.ExpiresFields(), errFieldsLevel)
	return expiry
}

func httl(u unit) function {
	return func(c *Call, args [][]byte) error {
		c.require(c.level.ExpiresFields(), errFieldsLevel) // The import asks in this way.
		c.require(is(args[2], "fields"), ErrSyntax)
		fields := c.countedFields(args[3:], 1, ErrSyntax)
		h := c.hash(args[1])
		c.Reply.Array(len(fields))
		for _, field := range fields {
			if !h.has(field) {
				c.Reply.Int(noSuchField)
			} else if expiry := h.expiryOf(field); expiry == kv.Never {
				c.Reply.Int(fieldPersists)
			} else {
				c.Reply.Int(c.showExpiry(expiry, u))
			}
		}
		return nil
	}
}

func hexpire(u unit) function {
	return func(c *Call, args [][]byte) error {
		words, counted := cutFields(args[3:])
		options, err := parseExpireOptions(words)
		c.fail(err)
		fields := c.countedFields(counted, 1, errFieldCount)
		proposed := c.fieldExpiry(args[0], u, args[2])
		h := c.hash(args[1])
		c.Reply.Array(len(fields))
		for _, field := range fields {
			switch {
			case !h.has(field):
				c.Reply.Int(noSuchField)
			case !options.allow(h.expiryOf(field), proposed):
				c.Reply.Int(fieldLeft)
			case h.expire(field, proposed):
				c.Reply.Int(fieldChanged)
			default:
				c.Reply.Int(fieldRemoved)
			}
		}
		return nil
	}
}

func hpersist(c *Call, args [][]byte) error {
	c.require(is(args[2], "fields"), ErrSyntax)
	fields := c.countedFields(args[3:], 1, errFieldCount)
	h := c.hash(args[1])
	c.Reply.Array(len(fields))
	for _, field := range fields {
		switch {
		case !h.has(field):
			c.Reply.Int(noSuchField)
		case h.expiryOf(field) == kv.Never:
			c.Reply.Int(fieldPersists)
		default:
			h.expire(field, kv.Never)
			c.Reply.Int(fieldChanged)
		}
	}
	return nil
}

// fieldOptions are those of HSETEX and HGETEX. An option may be repeated, but not contradicted.
type fieldOptions struct {
	key, fields test
	unit        unit
	amount      []byte
	persists    bool
}

func (c *Call) parseFieldOptions(o options, sets bool) (parsed fieldOptions) {
	choose := func(t *test, chosen test) {
		c.require(sets && (*t == always || *t == chosen), ErrSyntax)
		*t = chosen
	}
	for len(o) > 0 && !c.failed() {
		word := o.next()
		switch option, _ := setOptionOf(word); {
		case option.test == ifAbsent || option.test == ifPresent:
			choose(&parsed.key, option.test)
		case is(word, "fnx"):
			choose(&parsed.fields, ifAbsent)
		case is(word, "fxx"):
			choose(&parsed.fields, ifPresent)
		case is(word, "persist") && !sets && parsed.unit == noExpiry:
			parsed.persists = true
		case option.unit == noExpiry || parsed.persists || parsed.unit != noExpiry && parsed.unit != option.unit:
			c.fail(ErrSyntax)
		case option.unit == unchanged && sets:
			parsed.unit = unchanged
		case option.hasOperand && len(o) > 0:
			parsed.unit, parsed.amount = option.unit, o.next()
		default:
			c.fail(ErrSyntax)
		}
	}
	return parsed
}

// expiry returns the one that the options name, or Never.
func (o fieldOptions) expiry(c *Call, name []byte) int64 {
	if o.unit == noExpiry || o.unit == unchanged {
		return kv.Never
	}
	return c.fieldExpiry(name, o.unit, o.amount)
}

// admits is for always, ifAbsent and ifPresent.
func (t test) admits(present bool) bool { return t == always || present == (t == ifPresent) }

func hsetex(c *Call, args [][]byte) error {
	words, counted := cutFields(args[2:])
	o := c.parseFieldOptions(words, true)
	pairs := c.countedFields(counted, 2, errFieldCount)
	h := c.hash(args[1])
	if o.key != always && !o.key.admits(c.has(args[1])) {
		c.Reply.Flag(false)
		return nil
	}
	expiry := o.expiry(c, args[0])
	for i := 0; o.fields != always && i < len(pairs); i += 2 {
		if !o.fields.admits(h.has(pairs[i])) {
			c.Reply.Flag(false)
			return nil
		}
	}
	for pair := range slices.Chunk(pairs, 2) {
		if c.hasPassed(expiry) {
			h.remove(pair[0])
			continue
		}
		old, present := h.lookup(pair[0])
		if h.replace(pair[0], old, present, pair[1]); o.unit != unchanged {
			h.expire(pair[0], expiry)
		}
	}
	c.Reply.Flag(true)
	return nil
}

func hgetex(c *Call, args [][]byte) error {
	words, counted := cutFields(args[2:])
	o := c.parseFieldOptions(words, false)
	fields := c.countedFields(counted, 1, errFieldCount)
	h := c.hash(args[1])
	expiry := o.expiry(c, args[0])
	c.Reply.Array(len(fields))
	for _, field := range fields {
		value, present := h.lookup(field)
		if h.showValue(value, present); present && (o.persists || o.unit != noExpiry) {
			h.expire(field, expiry)
		}
	}
	return nil
}

func (c *Call) hasPassed(expiry int64) bool { return expiry <= c.Now().Milliseconds() }
