package command

import "github.com/harrowgate/tappet/internal/core/kv"

// These commands find, rename, copy and delete keys of any type.
func init() {
	register(
		Row{Name: "exists", Arity: -2, Flags: Read, Keys: allKeys, Run: exists},
		Row{Name: "touch", Arity: -2, Flags: Read, Keys: allKeys, Run: exists},
		Row{Name: "type", Arity: 2, Flags: Read, Keys: oneKey, Run: typeOf},
		Row{Name: "rename", Arity: 3, Flags: Write, Keys: twoKeys, Run: rename},
		Row{Name: "renamenx", Arity: 3, Flags: Write, Keys: twoKeys, Run: renamenx},
		Row{Name: "copy", Arity: -3, Flags: Write, Keys: twoKeys, Run: copyKey},
		Row{Name: "del", Arity: -2, Flags: Write, Keys: allKeys, Run: del},
		Row{Name: "unlink", Arity: -2, Flags: Write, Keys: allKeys, Run: del},
		Row{Name: "delex", Arity: -2, Flags: Write, Keys: oneKey, Run: delex},
		Row{Name: "delifeq", Arity: 3, Flags: Write, Keys: oneKey, Run: delifeq},
		Row{Name: "mdelifeq", Arity: -4, Flags: Write, Keys: secondKey, FindKeys: mdelifeqKeys, Run: mdelifeq},
	)
}

func exists(c *Call, args [][]byte) error {
	c.Reply.Count(countIf(args[1:], c.has))
	return nil
}

func (c *Call) has(key []byte) bool {
	_, _, present := c.Get(key)
	return present
}

func typeOf(c *Call, args [][]byte) error {
	if v, _, present := c.Get(args[1]); present {
		c.Reply.Status(v.Type.String())
	} else {
		c.Reply.Status("none")
	}
	return nil
}

func rename(c *Call, args [][]byte) error {
	c.require(c.Rename(args[1], args[2]), errNoSuchKey)
	if string(args[1]) != string(args[2]) {
		c.noteDeletion(args[2])
	}
	c.Reply.OK()
	return nil
}

func renamenx(c *Call, args [][]byte) error {
	c.require(c.has(args[1]), errNoSuchKey)
	c.Reply.Flag(!c.has(args[2]) && c.Rename(args[1], args[2]))
	return nil
}

func copyKey(c *Call, args [][]byte) error {
	from, to, replaces := args[1], args[2], false
	for o := options(args[3:]); len(o) > 0; {
		switch {
		case o.take("replace", 0):
			replaces = true
		case o.take("db", 1):
			c.requireOwnDatabase(o.next())
		default:
			return ErrSyntax
		}
	}
	c.require(string(from) != string(to), "ERR source and destination objects are the same")
	copied := (replaces || !c.has(to)) && c.duplicate(from, to)
	if copied && replaces {
		c.noteDeletion(to)
	}
	c.Reply.Flag(copied)
	return nil
}

// duplicate gives a key the value and the expiry of another, and reports whether that was there.
func (c *Call) duplicate(from, to []byte) bool {
	store, present := c.contentsOf(from)
	if present {
		store(to)
	}
	return present
}

// contentsOf returns a function that gives a key the value and the expiry which this one has now.
func (c *Call) contentsOf(from []byte) (store func(to []byte), present bool) {
	v, expiry, present := c.Get(from)
	if v.Type == kv.String {
		return func(to []byte) { c.Put(to, v.Bytes(), c.passesOn(from, expiry)) }, present
	}
	source := c.collection(from, v.Type)
	if source.timed {
		fields := source.liveFields()
		return func(to []byte) {
			c.Create(to, kv.Hash, c.passesOn(from, expiry))
			target := c.collection(to, kv.Hash)
			for _, f := range fields {
				target.putField(f)
			}
		}, present
	}
	elements := source.collect(span{0, source.elements()})
	return func(to []byte) {
		c.Create(to, v.Type, c.passesOn(from, expiry))
		target := c.collection(to, v.Type)
		for _, e := range elements {
			target.put(e[0], e[1])
		}
	}, present
}

func del(c *Call, args [][]byte) error {
	c.Reply.Count(countIf(args[1:], c.deleteForGood))
	return nil
}

func delex(c *Call, args [][]byte) error {
	if len(args) == 2 {
		return del(c, args)
	}
	if len(args) != 4 {
		return ErrArity("delex")
	}
	option, _ := setOptionOf(args[2])
	if option.test == always || !option.hasOperand {
		return ErrSyntax
	}
	if v, _, _ := c.Get(args[1]); v.Type != kv.String {
		return Failure("ERR Key should be of string type if conditions are specified")
	}
	return c.deleteIf(condition{option.test, args[3]}, args[1:2])
}

func delifeq(c *Call, args [][]byte) error { return c.deleteIf(condition{ifEqual, args[2]}, args[1:2]) }

func mdelifeq(c *Call, args [][]byte) error {
	keys := keysBeforeValue(args)
	if keys == nil {
		return errKeyCount
	}
	return c.deleteIf(condition{ifEqual, args[len(args)-1]}, keys)
}

func mdelifeqKeys(keys, args [][]byte) [][]byte { return append(keys, keysBeforeValue(args)...) }

// keysBeforeValue returns the keys of MDELIFEQ, or nil if their number is wrong.
func keysBeforeValue(args [][]byte) [][]byte {
	keys, rest, err := cutCounted(args[1:], 1)
	if err != nil || len(rest) != 1 {
		return nil
	}
	return keys
}

// deleteIf deletes the keys if the condition holds for every one, and replies whether any went.
func (c *Call) deleteIf(cond condition, keys [][]byte) error {
	holds, err := c.holds(cond, keys, 1)
	c.Reply.Flag(holds && countIf(keys, c.Delete) > 0)
	return err
}
