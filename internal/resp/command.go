// Package resp is the Redis wire format, versions 2 and 3: commands parsed in
// place for the server, replies read for its clients, and both appended to
// byte slices. Nothing here allocates more than its input justifies.
package resp

import (
	"math"

	"github.com/harrowgate/tappet/internal/wire"
)

// Limits on one command.
const (
	CommandBytesMax = 8 << 20
	ArgumentsMax    = 128 << 10

	// A header beyond these is not RESP, as in Redis.
	arrayLengthMax, bulkLengthMax = math.MaxInt32, 512 << 20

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
	errArrayLength  ProtocolError = "invalid multibulk length"
	errBulkLength   ProtocolError = "invalid bulk length"
	errNotBulk      ProtocolError = "expected '$'"
	errBulkEnd      ProtocolError = "expected CRLF after a bulk string; is its length right?"
	errInlineLength ProtocolError = "an inline command may be at most 64 KiB"
	errQuotes       ProtocolError = "unbalanced quotes in request"
)

// A TooLarge is the error for a valid command that passes a limit. The stream can be read on after it.
type TooLarge string

func (e TooLarge) Error() string { return "ERR " + string(e) }

const (
	errArguments     TooLarge = "a command may have at most 131072 arguments"
	errCommandLength TooLarge = "a command may be at most 8 MiB"
)

// A Parser parses the commands of one stream, however that is cut into pieces. The zero value is ready.
type Parser struct {
	// These say how far it has got in a command that is not all there, so that each new piece costs only its own length.
	left    int64 // The arguments that have yet to come.
	scanned int   // The length of those that have.

	discarding bool  // The command is too large.
	skip       int64 // It is then what remains of the present argument.
}

// Partial reports whether the parser is waiting for the rest of a command.
func (p *Parser) Partial() bool { return p.left > 0 || p.skip > 0 }

// Next parses the command at the start of in, and returns its arguments and the number of bytes that it has used up.
// The caller passes the other bytes again, with any that follow. No arguments are returned for a blank line, for
// a command that is not all there, or for one that is TooLarge. That error comes once, as soon as it is known.
// The arguments reuse the memory of args, which it clears first, and point into in.
func (p *Parser) Next(in []byte, args [][]byte) (_ [][]byte, used int, err error) {
	clear(args)
	args = args[:0]
	switch {
	case len(in) == 0:
		return args, 0, nil
	case p.discarding:
		used, err = p.discard(in)
		return args, used, err
	case p.Partial():
		args, used, err = p.parseArguments(in, args)
		if used > 0 && err == nil { // The arguments that came earlier pointed into other memory.
			return p.Next(in, args)
		}
	case in[0] == '*':
		args, used, err = p.parseArray(in, args)
	default:
		args, used, err = parseInline(in, args)
	}
	if used == 0 || err != nil {
		clear(args)
		args = args[:0]
	}
	return args, used, err
}

// ParseCommand is Parser.Next for callers that give up at any error. The length is 0 if the command is not all there yet.
func ParseCommand(in []byte, args [][]byte) (_ [][]byte, length int, err error) {
	return new(Parser).Next(in, args)
}

func (p *Parser) parseArray(in []byte, args [][]byte) (_ [][]byte, length int, err error) {
	count, header, ok := parseHeader(in)
	if !ok || count > arrayLengthMax {
		return args, 0, errArrayLength
	}
	p.left, p.scanned = count, header
	if count > ArgumentsMax {
		return args, p.startDiscarding(), errArguments
	}
	return p.parseArguments(in, args)
}

// parseArguments appends those that are left, and returns the length of the command if that is complete.
func (p *Parser) parseArguments(in []byte, args [][]byte) (_ [][]byte, length int, err error) {
	for ; p.left > 0; p.left-- {
		size, header, err := parseBulkHeader(in[p.scanned:])
		start := p.scanned + header
		end := start + int(size)
		switch {
		case header == 0:
			return args, 0, err
		case end+2 > CommandBytesMax:
			return args, p.startDiscarding(), errCommandLength
		case end+2 > len(in):
			return args, 0, nil
		case in[end] != '\r' || in[end+1] != '\n':
			return args, 0, errBulkEnd
		}
		args, p.scanned = append(args, in[start:end:end]), end+2
	}
	return args, p.scanned, nil
}

// Drop gives up the command at the start of in, if at least bytesMin of it are there, and returns how many bytes that uses up.
// It leaves the command's last byte, so there is always a further call of Next, which skips the rest.
func (p *Parser) Drop(in []byte, bytesMin int) (used int) {
	_, length, err := ParseCommand(in, nil)
	if length > 0 {
		in = in[:length-1]
	}
	var cut Parser
	if _, _, _ = cut.Next(in, nil); err != nil || p.discarding || !cut.Partial() || len(in) < bytesMin {
		return 0
	}
	*p = cut
	used = p.startDiscarding()
	more, _ := p.discard(in[used:]) // These bytes have just been parsed.
	return used + more
}

func (p *Parser) startDiscarding() (used int) {
	p.discarding = true
	return p.scanned
}

// discard uses up as much as it can of a command that is too large.
func (p *Parser) discard(in []byte) (used int, err error) {
	for p.Partial() {
		if p.skip == 0 {
			size, header, err := parseBulkHeader(in[used:])
			if header == 0 {
				return used, err
			}
			p.left, p.skip, used = p.left-1, size+2, used+header
		}
		n := min(p.skip, int64(len(in)-used))
		p.skip, used = p.skip-n, used+int(n)
		if p.skip > 0 {
			return used, nil
		}
	}
	p.discarding = false
	return used, nil
}

// parseBulkHeader is parseHeader for an argument. The length is 0 after an error too.
func parseBulkHeader(in []byte) (size int64, length int, err error) {
	if len(in) > 0 && in[0] != '$' {
		return 0, 0, errNotBulk
	}
	size, length, ok := parseHeader(in)
	if !ok || size < 0 || size > bulkLengthMax {
		return 0, 0, errBulkLength
	}
	return size, length, nil
}

// parseHeader parses a line such as "$12\r\n". Its length is 0 if more input
// could complete it.
func parseHeader(in []byte) (n int64, length int, ok bool) {
	if len(in) >= 5 { // Nearly all have one digit or two.
		switch first, second := in[1]-'0', in[2]-'0'; {
		case first <= 9 && string(in[2:4]) == "\r\n":
			return int64(first), 4, true
		case first-1 < 9 && second <= 9 && string(in[3:5]) == "\r\n":
			return int64(10*first + second), 5, true
		}
	}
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
