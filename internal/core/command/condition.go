package command

import "bytes"

// A condition is what a write requires of each of its keys. The zero value always holds.
type condition struct {
	test     test
	expected []byte // For the tests that compare.
}

type test uint8

const (
	always test = iota
	ifAbsent
	ifPresent
	ifEqual   // The key has the expected value.
	ifDiffers // The key is absent, or has another value.
	ifDigestEqual
	ifDigestDiffers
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
	if c.refusedAbroad(cond) {
		return false, nil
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
	case ifDigestEqual, ifDigestDiffers:
		digest := c.digestOf(v)
		if present && err == nil && len(cond.expected) != len(digest) {
			return false, Failure("ERR must be exactly 16 hexadecimal characters")
		}
		return (present && bytes.EqualFold(digest, cond.expected)) == (cond.test == ifDigestEqual), err
	}
	equal := present && bytes.Equal(v.Bytes(), cond.expected)
	return equal == (cond.test == ifEqual), err
}
