package resp

import (
	"bytes"
	"strconv"
)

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
