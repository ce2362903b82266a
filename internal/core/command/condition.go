package command

import "bytes"

// A condition is what a write requires of each of its keys. The zero value always holds.
type condition struct {
	test     test
	expected []byte // For ifEqual and ifDiffers.
}

type test uint8

const (
	always test = iota
	ifAbsent
	ifPresent
	ifEqual   // The key has the expected value.
	ifDiffers // The key is absent, or has another value.
)

// comparedBytesMax keeps a short command from costing the leader gigabytes of comparisons.
const comparedBytesMax = 8 << 20

const errCompared Failure = "ERR the value to compare, counted once for each key, may be at most 8 MiB"

// holds reports whether the condition holds for all the keys, which are every step'th argument.
func (c *Call) holds(cond condition, args [][]byte, step int) (bool, error) {
	if cond.test == always {
		return true, nil
	}
	if len(args)/step*len(cond.expected) > comparedBytesMax {
		return false, errCompared
	}
	for i := 0; i < len(args); i += step {
		if holds, err := c.holdsFor(cond, args[i]); !holds || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (c *Call) holdsFor(cond condition, key []byte) (bool, error) {
	v, _, present, err := c.GetString(key)
	switch cond.test {
	case ifAbsent:
		return !present, nil
	case ifPresent:
		return present, nil
	}
	equal := present && bytes.Equal(v.Bytes(), cond.expected)
	return equal == (cond.test == ifEqual), err
}
