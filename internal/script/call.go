package script

import (
	"bytes"
	"errors"

	lua "github.com/mmcdole/lunar"

	"github.com/harrowgate/tappet/internal/front/resp"
	"github.com/harrowgate/tappet/internal/script/sandbox"
)

// These natives bring values into a script: its keys and arguments, and its commands' replies.

var errCommandSize = errors.New("ERR the script sent a command that is too large, as the limit is 8 MiB, and changed nothing")

func (r *run) returnStrings(f lua.Frame, list [][]byte) lua.Outcome {
	r.values = r.values[:0]
	for _, s := range list {
		r.values = append(r.values, newString(f, s))
	}
	defer clear(r.values)
	return f.ReturnValues(r.values...)
}

func newString(f lua.Frame, s []byte) lua.Value {
	sandbox.CheckLength(f, len(s))
	return lua.String(string(s))
}

// call runs a command, and returns the first item of its reply as take does.
func (r *run) call(f lua.Frame) lua.Outcome {
	if f.ArgumentCount() == 0 {
		r.reply = resp.AppendError(nil, "ERR Please specify at least one argument for this call")
	} else if !r.readArguments(f) {
		r.reply = resp.AppendError(nil, "ERR Command arguments must be strings or integers")
	} else {
		r.inHost = true
		reply, err := r.Host.Call(r.args, r.calling)
		if r.inHost, r.reply = false, reply; err != nil {
			sandbox.Stop(f, err)
		}
	}
	return r.take(f)
}

func (r *run) readArguments(f lua.Frame) (ok bool) {
	r.args, r.argText = r.args[:0], r.argText[:0]
	for i := range f.ArgumentCount() {
		start := len(r.argText)
		if s, ok := f.String(i); ok {
			r.argText = append(r.argText, s...)
		} else if n, ok := f.Number(i); ok {
			r.argText = resp.SpellDouble(r.argText, n) // Lua's own spelling would keep only 14 digits.
		} else {
			return false
		}
		end := len(r.argText)
		if r.args = append(r.args, r.argText[start:end:end]); end > resp.CommandBytesMax {
			sandbox.Stop(f, errCommandSize)
		}
	}
	return true
}

// take returns the next item of a command's reply. If redis.lua has to build a table for it, the second
// result is its type in RESP, and the first is its text, its number or its length.
func (r *run) take(f lua.Frame) lua.Outcome {
	kind := r.reply[:1]
	line, rest, _ := bytes.Cut(r.reply[1:], []byte("\r\n"))
	n, _ := resp.ParseInt(line)
	var value lua.Value
	switch r.reply = rest; kind[0] {
	case ':':
		return f.ReturnNumber(float64(n))
	case '_':
		return f.ReturnNil()
	case '#':
		return f.ReturnBool(string(line) == "t")
	case ',':
		x, _ := sandbox.ParseNumber(string(line))
		value = lua.Number(x)
	case '+', '-', '(':
		value = newString(f, line)
	case '*', '%', '~':
		if value = lua.Number(float64(n)); n < 0 {
			return f.ReturnBool(false)
		}
	case '$', '=':
		if n < 0 {
			return f.ReturnBool(false)
		}
		if value, r.reply = newString(f, rest[:n]), rest[n+2:]; kind[0] == '$' {
			return f.ReturnValue(value)
		}
	}
	return f.ReturnValues(value, newString(f, kind))
}

func (r *run) setVersion(f lua.Frame) lua.Outcome {
	version, _ := f.Number(0)
	r.calling = resp.Version(version)
	return f.Return()
}

// permits returns nil for a command that does not exist.
func (r *run) permits(f lua.Frame) lua.Outcome {
	name, _ := f.CoerceString(0)
	if permitted, known := r.Host.Permits([]byte(name)); known {
		return f.ReturnBool(permitted)
	}
	return f.ReturnNil()
}
