package resp

import "strconv"

// A Version is the protocol that a connection speaks: 2, until HELLO says 3.
type Version uint8

const (
	V2 Version = 2
	V3 Version = 3
)

// AppendCommand appends a command as a client sends it.
func AppendCommand(b []byte, args ...string) []byte {
	b = AppendArray(b, len(args))
	for _, arg := range args {
		b = AppendBulk(b, arg)
	}
	return b
}

// AppendArray starts an array; its n elements must follow.
func AppendArray(b []byte, n int) []byte { return appendNumber(b, '*', int64(n)) }

// AppendInt appends an integer.
func AppendInt(b []byte, n int64) []byte { return appendNumber(b, ':', n) }

// AppendBulk appends a binary-safe string.
func AppendBulk[S string | []byte](b []byte, s S) []byte {
	b = append(appendNumber(b, '$', int64(len(s))), s...)
	return append(b, '\r', '\n')
}

// AppendStatus appends a simple string, such as OK.
func AppendStatus(b []byte, s string) []byte { return appendLine(b, '+', s) }

// AppendError appends an error, whose first word is its code.
func AppendError(b []byte, s string) []byte { return appendLine(b, '-', s) }

// AppendNull appends an absent value.
func (v Version) AppendNull(b []byte) []byte {
	if v >= V3 {
		return append(b, "_\r\n"...)
	}
	return append(b, "$-1\r\n"...)
}

// AppendMap starts a map; its n keys and values must follow, alternately.
func (v Version) AppendMap(b []byte, n int) []byte {
	if v == V3 {
		return appendNumber(b, '%', int64(n))
	}
	return AppendArray(b, 2*n)
}

// AppendText appends lines that a terminal should show as they are.
func (v Version) AppendText(b []byte, s string) []byte {
	if v == V3 {
		b = append(appendNumber(b, '=', int64(len(s)+4)), "txt:"...)
		return append(append(b, s...), '\r', '\n')
	}
	return AppendBulk(b, s)
}

func appendNumber(b []byte, kind byte, n int64) []byte {
	return append(strconv.AppendInt(append(b, kind), n, 10), '\r', '\n')
}

// appendLine blanks line breaks, with which a client whose words are quoted in
// an error could otherwise forge a second reply.
func appendLine[S string | []byte](b []byte, kind byte, s S) []byte {
	b = append(b, kind)
	for i := range len(s) {
		c := s[i]
		if c == '\r' || c == '\n' {
			c = ' '
		}
		b = append(b, c)
	}
	return append(b, '\r', '\n')
}

// AppendPush starts an array that answers no command. Its n elements must follow.
func (v Version) AppendPush(b []byte, n int) []byte {
	if v == V3 {
		return appendNumber(b, '>', int64(n))
	}
	return AppendArray(b, n)
}
