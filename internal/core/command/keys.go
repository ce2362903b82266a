package command

// These commands find and delete keys of any type.
func init() {
	register(
		Row{Name: "exists", Arity: -2, Flags: Read, Keys: allKeys, Run: exists},
		Row{Name: "type", Arity: 2, Flags: Read, Keys: oneKey, Run: typeOf},
		Row{Name: "del", Arity: -2, Flags: Write, Keys: allKeys, Run: del},
		Row{Name: "unlink", Arity: -2, Flags: Write, Keys: allKeys, Run: del},
		Row{Name: "delex", Arity: -2, Flags: Write, Keys: oneKey, Run: delex},
		Row{Name: "delifeq", Arity: 3, Flags: Write, Keys: oneKey, Run: delifeq},
		Row{Name: "mdelifeq", Arity: -4, Flags: Write, Keys: KeyRange{2, 2, 1}, FindKeys: mdelifeqKeys, Run: mdelifeq},
	)
}

func exists(c *Call, args [][]byte) error {
	var found int64
	for _, key := range args[1:] {
		if _, _, present := c.Get(key); present {
			found++
		}
	}
	c.Reply.Int(found)
	return nil
}

func typeOf(c *Call, args [][]byte) error {
	if v, _, present := c.Get(args[1]); present {
		c.Reply.Status(v.Type.String())
	} else {
		c.Reply.Status("none")
	}
	return nil
}

func del(c *Call, args [][]byte) error {
	c.Reply.Int(c.deleteAll(args[1:]))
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
	if option.test != ifEqual && option.test != ifDiffers {
		return ErrSyntax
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
	c.Reply.Flag(holds && c.deleteAll(keys) > 0)
	return err
}

func (c *Call) deleteAll(keys [][]byte) (deleted int64) {
	for _, key := range keys {
		if c.Delete(key) {
			deleted++
		}
	}
	return deleted
}
