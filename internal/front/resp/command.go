// Package resp is the Redis wire format, versions 2 and 3: commands parsed in
// place for the server, replies read for its clients, and both appended to
// byte slices. Nothing here allocates more than its input justifies.
package resp

import (
	"bytes"
	"strconv"

	"github.com/harrowgate/tappet/internal/wire"
)

// Limits on one command.
const (
	CommandBytesMax = 8 << 20
	ArgumentsMax    = 4096

	inlineBytesMax = 64 << 10
	headerBytesMax = 24 // a type byte, a 64-bit number and CRLF
)

// PipelineDepthMax is how many of one connection's commands a node works on at
// once; the rest wait unread, so sending more gains nothing.
// It must be deep enough to keep a slow network full.
const PipelineDepthMax = 16 << 10

// A ProtocolError means that the stream is not RESP, and cannot be read further.
type ProtocolError string

func (e ProtocolError) Error() string { return "Protocol error: " + string(e) }

const (
	errArrayLength   ProtocolError = "invalid multibulk length"
	errBulkLength    ProtocolError = "invalid bulk length"
	errNotBulk       ProtocolError = "expected '$'"
	errBulkEnd       ProtocolError = "expected CRLF after a bulk string; is its length right?"
	errArguments     ProtocolError = "a command may have at most 4096 arguments"
	errCommandLength ProtocolError = "a command may be at most 8 MiB"
	errInlineLength  ProtocolError = "an inline command may be at most 64 KiB"
	errQuotes        ProtocolError = "unbalanced quotes in request"
)

// ParseCommand parses the command at the start of in, and returns its
// arguments and its length in bytes. The length is 0 if the command is not all
// there yet; a blank line has a length and no arguments. The arguments reuse
// the memory of args, which it clears first, and point into in.
func ParseCommand(in []byte, args [][]byte) (_ [][]byte, length int, err error) {
	clear(args)
	args = args[:0]
	if len(in) == 0 {
		return args, 0, nil
	}
	if in[0] != '*' {
		return parseInline(in, args)
	}
	count, at, ok := parseHeader(in)
	switch {
	case !ok:
		return args, 0, errArrayLength
	case count > ArgumentsMax:
		return args, 0, errArguments
	}
	for ; count > 0; count-- {
		if at == len(in) {
			return args, 0, nil
		}
		if in[at] != '$' {
			return args, 0, errNotBulk
		}
		size, header, ok := parseHeader(in[at:])
		switch {
		case !ok || size < 0:
			return args, 0, errBulkLength
		case header == 0:
			return args, 0, nil
		case size > int64(CommandBytesMax-at-header-2):
			return args, 0, errCommandLength
		}
		start := at + header
		end := start + int(size)
		if end+2 > len(in) {
			return args, 0, nil
		}
		if in[end] != '\r' || in[end+1] != '\n' {
			return args, 0, errBulkEnd
		}
		args = append(args, in[start:end:end])
		at = end + 2
	}
	return args, at, nil
}

// parseHeader parses a line such as "$12\r\n". Its length is 0 if more input
// could complete it.
func parseHeader(in []byte) (n int64, length int, ok bool) {
	for i := 1; i < headerBytesMax; i++ {
		if i+1 >= len(in) {
			return 0, 0, true
		}
		if in[i] == '\r' {
			n, ok = ParseInt(in[1:i])
			return n, i + 2, ok && in[i+1] == '\n'
		}
	}
	return 0, 0, false
}

// ParseInt parses an integer as strictly as Redis does.
func ParseInt(b []byte) (int64, bool) { return wire.ParseInt(b) }

// parseInline parses a command as a person types it: words on one line, which
// may be quoted.
func parseInline(in []byte, args [][]byte) ([][]byte, int, error) {
	end := bytes.IndexByte(in[:min(len(in), inlineBytesMax)], '\n')
	if end < 0 {
		if len(in) >= inlineBytesMax {
			return args, 0, errInlineLength
		}
		return args, 0, nil
	}
	const spaces = " \t\r"
	for line := in[:end]; ; {
		if line = bytes.TrimLeft(line, spaces); len(line) == 0 {
			return args, end + 1, nil
		}
		if len(args) == ArgumentsMax {
			return args, 0, errArguments
		}
		var word []byte
		if line[0] == '"' || line[0] == '\'' {
			var closed bool
			word, line, closed = unquote(line)
			if !closed || len(line) > 0 && !bytes.ContainsAny(line[:1], spaces) {
				return args, 0, errQuotes
			}
		} else if n := bytes.IndexAny(line, spaces); n >= 0 {
			word, line = line[:n:n], line[n:]
		} else {
			word, line = line[:len(line):len(line)], nil
		}
		args = append(args, word)
	}
}

// unquote returns a copy of the quoted word that starts line. Double quotes
// allow escapes such as \n and \x00; single quotes allow only \'.
func unquote(line []byte) (word, rest []byte, closed bool) {
	quote := line[0]
	word = []byte{}
	for i := 1; i < len(line); i++ {
		c := line[i]
		if c == quote {
			return word, line[i+1:], true
		}
		if c == '\\' && i+1 < len(line) && (quote == '"' || line[i+1] == quote) {
			i++
			c = line[i]
			if n := bytes.IndexByte([]byte("nrtba"), c); n >= 0 {
				c = "\n\r\t\b\a"[n]
			} else if c == 'x' && i+2 < len(line) {
				if n, err := strconv.ParseUint(string(line[i+1:i+3]), 16, 8); err == nil {
					c, i = byte(n), i+2
				}
			}
		}
		word = append(word, c)
	}
	return nil, nil, false
}
