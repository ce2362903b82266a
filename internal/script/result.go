package script

import (
	"errors"
	"strings"

	lua "github.com/mmcdole/lunar"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/script/sandbox"
)

// These natives take a script's result out, as redis.lua walks it.

const (
	replyBytesMax = 16 << 20
	lineBytesMax  = 8 << 10 // Clients read a status or an error into a buffer of fixed size.
)

var (
	errDepth     = errors.New("ERR reached lua stack limit")
	errReplySize = errors.New("ERR the script's reply is too large, as the limit is 16 MiB, and it changed nothing")
	errLineSize  = errors.New("ERR the script's status or error reply is too large, as the limit is 8 KiB, and it changed nothing")
)

// put writes any value but a table, for which it returns true.
func (r *run) put(f lua.Frame) lua.Outcome {
	switch f.Kind(0) {
	case lua.TableKind:
		return f.ReturnBool(true)
	case lua.StringKind:
		s, _ := f.String(0)
		return r.grow(f, resp.AppendBulk(r.out, s))
	case lua.NumberKind:
		n, _ := f.Number(0)
		return r.grow(f, resp.AppendInt(r.out, sandbox.Truncate(n)))
	case lua.BoolKind:
		if truth, _ := f.Bool(0); r.calling == resp.V3 {
			return r.grow(f, r.Version.AppendBool(r.out, truth))
		} else if truth {
			return r.grow(f, resp.AppendInt(r.out, 1))
		}
	}
	return r.grow(f, r.Version.AppendNull(r.out))
}

// putSpecial takes a type in RESP, and its text, its number or its length.
func (r *run) putSpecial(f lua.Frame) lua.Outcome {
	kind, _ := f.String(0)
	text, _ := f.String(1)
	n, _ := f.Number(1)
	switch kind {
	case "*":
		return r.grow(f, resp.AppendArray(r.out, int(n)))
	case "%":
		return r.grow(f, r.Version.AppendMap(r.out, int(n)))
	case "~":
		return r.grow(f, r.Version.AppendSet(r.out, int(n)))
	case ",":
		return r.grow(f, r.Version.AppendDouble(r.out, n))
	case "=":
		format, _ := f.String(2)
		return r.grow(f, r.Version.AppendVerbatim(r.out, format, text))
	}
	if text, _, _ = strings.Cut(text, "\x00"); len(text) > lineBytesMax { // In Redis these are C strings.
		sandbox.Stop(f, errLineSize)
	}
	switch kind {
	case "(":
		return r.grow(f, r.Version.AppendBigNumber(r.out, text))
	case "+":
		return r.grow(f, resp.AppendStatus(r.out, text))
	}
	return r.grow(f, resp.AppendError(r.out, text))
}

func (r *run) grow(f lua.Frame, out []byte) lua.Outcome {
	if r.out = out; len(out) > r.outMax {
		sandbox.Stop(f, errReplySize)
	}
	return f.Return()
}

// raise takes the text of an error that the script did not catch, and words that say where it was. Only the first call counts.
func (r *run) raise(f lua.Frame) lua.Outcome {
	if r.failure == nil {
		text, _ := f.String(0)
		place, _ := f.String(1)
		r.failure = errors.New(shorten(text) + " script: " + r.Script.SHA.String() + place + ".")
	}
	return f.Return()
}

func tooDeep(f lua.Frame) lua.Outcome {
	sandbox.Stop(f, errDepth)
	return f.Return()
}
