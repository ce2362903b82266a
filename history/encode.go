package history

import (
	"strconv"
	"unicode/utf8"
)

// MarshalJSON returns op as one line of a history, without the newline.
func (op Op) MarshalJSON() ([]byte, error) { return op.appendJSON(nil), nil }

// appendJSON also writes a field that op should not have, so that the line is refused and not misread.
func (op *Op) appendJSON(b []byte) []byte {
	b = strconv.AppendInt(append(b, `{"client":`...), int64(op.Client), 10)
	b = appendString(append(b, `,"op":`...), op.Kind.String())
	if len(op.Steps) == len(op.Keys) {
		b = op.appendSteps(append(b, `,"steps":`...))
	} else {
		b = appendStrings(append(b, `,"keys":`...), op.Keys)
	}
	if len(op.Values) > 0 {
		b = appendStrings(append(b, `,"values":`...), op.Values)
	}
	b = appendCondition(b, op.If, op.Expect)
	if op.Kind == Incr || op.By != 0 {
		b = strconv.AppendInt(append(b, `,"by":`...), op.amount(), 10)
	}
	if op.TTL > 0 {
		b = strconv.AppendInt(append(b, `,"ttl_ms":`...), max(op.TTL.Milliseconds(), 1), 10)
	}
	if op.Apart {
		b = append(b, `,"apart":true`...)
	}
	if op.KeepTTL {
		b = append(b, `,"keep_ttl":true`...)
	}
	b = strconv.AppendInt(append(b, `,"call":`...), op.Call, 10)
	if op.Answered() || op.Return != 0 {
		b = strconv.AppendInt(append(b, `,"return":`...), op.Return, 10)
	}
	b = appendString(append(b, `,"outcome":`...), op.Outcome.String())
	if len(op.Saw) > 0 {
		b = append(b, `,"saw":[`...)
		for _, v := range op.Saw {
			b = append(appendValue(b, v), ',')
		}
		b[len(b)-1] = ']'
	}
	return append(b, '}')
}

func appendCondition(b []byte, c Condition, expect string) []byte {
	if c != Always {
		b = appendString(append(b, `,"if":`...), c.String())
	}
	if c.Compares() || expect != "" {
		b = appendString(append(b, `,"expect":`...), expect)
	}
	return b
}

func appendValue(b []byte, v Value) []byte {
	if !v.Present {
		return append(b, "null"...)
	}
	return appendString(b, v.Text)
}

func appendStrings(b []byte, texts []string) []byte {
	b = append(b, '[')
	for i, text := range texts {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendString(b, text)
	}
	return append(b, ']')
}

// appendString differs from encoding/json in that no two strings come out the same.
func appendString(b []byte, s string) []byte {
	const hex = "0123456789abcdef"
	b = append(b, '"')
	copied := 0
	for i := 0; i < len(s); i++ {
		c := s[i]
		if c >= ' ' && c < utf8.RuneSelf && c != '"' && c != '\\' {
			continue
		}
		if _, size := utf8.DecodeRuneInString(s[i:]); size > 1 {
			i += size - 1
			continue
		}
		b = append(b, s[copied:i]...)
		copied = i + 1
		switch {
		case c < ' ':
			b = append(b, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		case c >= utf8.RuneSelf:
			b = append(b, '\\', 'u', 'd', 'c', hex[c>>4], hex[c&15])
		default:
			b = append(b, '\\', c)
		}
	}
	return append(append(b, s[copied:]...), '"')
}
