package command

import (
	"math"

	"github.com/harrowgate/tappet/internal/wire"
)

const (
	errNegative   Failure = "ERR value is out of range, must be positive"
	errNoNegation Failure = "ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807"
	errNoKeys     Failure = "ERR numkeys should be greater than 0"
	errNoSuchKey  Failure = "ERR no such key"
)

// integer parses an argument. Like the other parsers of a Call, it fails the command if it cannot.
func (c *Call) integer(arg []byte) int { return c.atLeast(math.MinInt, arg, ErrNotInteger) }

// atLeast parses an integer, and never returns less than the bound.
func (c *Call) atLeast(least int, arg []byte, err Failure) int {
	n, ok := wire.ParseInt(arg)
	c.require(ok && int(n) >= least, err)
	return max(int(n), least)
}

// signedCount parses a count whose sign chooses between two ways to count.
func (c *Call) signedCount(arg []byte) (count int, negative bool) {
	n := c.integer(arg)
	c.require(n != math.MinInt, errNoNegation)
	return max(n, -n, 0), n < 0
}

// either reports whether arg is the first of two words. It must be one of them.
func (c *Call) either(arg []byte, first, second string) bool {
	c.require(is(arg, first) || is(arg, second), ErrSyntax)
	return is(arg, first)
}

// is reports whether arg is the given word, in any case. The word must be in lower case.
func is(arg []byte, word string) bool {
	var w Word
	return len(arg) == len(word) && string(w.Of(arg)) == word
}

// options are the arguments that a command has yet to parse.
type options [][]byte

// take passes over the next argument if it is the given word, and so many operands follow it.
func (o *options) take(word string, operands int) bool {
	found := len(*o) > operands && is((*o)[0], word)
	if found {
		o.next()
	}
	return found
}

func (o *options) next() (arg []byte) {
	arg, *o = (*o)[0], (*o)[1:]
	return arg
}
