package command

import (
	"fmt"
	"strings"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// These commands say how a key is stored.
func init() {
	register(
		Row{Name: "object", Arity: -2, Flags: Read, Keys: secondKey, FindKeys: keyAfterSubcommand, Run: object},
		Row{Name: "memory", Arity: -2, Flags: Read, Keys: secondKey, FindKeys: keyAfterSubcommand, Run: memory},
	)
}

func keyAfterSubcommand(keys, args [][]byte) [][]byte {
	return append(keys, args[2:min(3, len(args))]...)
}

// ErrSubcommand returns the error for a command whose second word is none of those that are known.
func ErrSubcommand(args [][]byte, known string) error {
	return Failure(fmt.Sprintf("ERR unknown subcommand '%.64s', or wrong number of arguments; Tappet has %s %s",
		args[1], strings.ToUpper(string(args[0])), known))
}

// encodings has the name that Redis gives each type's encoding for large values. Tools know no others.
var encodings = map[kv.Type]string{
	kv.String: "raw", kv.Hash: "hashtable", kv.Set: "hashtable", kv.SortedSet: "skiplist", kv.List: "quicklist", kv.Stream: "stream",
}

func object(c *Call, args [][]byte) error {
	if is(args[1], "idletime") || is(args[1], "freq") {
		return Failure("ERR Tappet evicts nothing, so it does not track when or how often a key is used")
	}
	if len(args) != 3 || !is(args[1], "encoding") && !is(args[1], "refcount") {
		return ErrSubcommand(args, "ENCODING and REFCOUNT")
	}
	switch v, _, present := c.Get(args[2]); {
	case !present:
		c.Reply.Null()
	case is(args[1], "encoding"):
		c.Reply.Bulk([]byte(encodings[v.Type]))
	default:
		c.Reply.Int(1)
	}
	return nil
}

func memory(c *Call, args [][]byte) error {
	if len(args) < 3 || !is(args[1], "usage") {
		return ErrSubcommand(args, "USAGE")
	}
	o := options(args[3:])
	for o.take("samples", 1) { // A collection knows its size, so nothing is sampled.
		c.require(c.integer(o.next()) >= 0, ErrSyntax)
	}
	c.require(len(o) == 0, ErrSyntax)
	if bytes, present := c.SizeOf(args[2]); present {
		c.Reply.Count(bytes)
	} else {
		c.Reply.Null()
	}
	return nil
}
