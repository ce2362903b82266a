package syntax

import (
	"fmt"
	"strings"

	"github.com/harrowgate/tappet/internal/script/numeral"
)

// An Error is a fault in the source.
type Error struct {
	Line int
	Text string
}

func (e *Error) Error() string { return fmt.Sprintf("%d: %s", e.Line, e.Text) }

// A token's kind is one of these, or else its own text.
const (
	nameToken   = "<name>"
	numberToken = "<number>"
	stringToken = "<string>"
	endToken    = "<eof>"
)

type token struct {
	kind  string
	text  string // This is how an error quotes it.
	value any    // A number or a string has one.
}

// A lexer splits the source into tokens. It panics with an *Error. A copy of it can look ahead.
type lexer struct {
	source string
	at     int
	token
	line     int // This is where the token ends.
	lastLine int // This is where the one before it does.
}

func (l *lexer) failNear(text, why string) {
	text, _, _ = strings.Cut(text, "\x00")
	panic(&Error{l.line, fmt.Sprintf("%s near '%s'", why, text)})
}

func (l *lexer) fail(why string) { l.failNear(l.text, why) }

// peek returns the byte that lies so far ahead, or 0 past the end.
func (l *lexer) peek(ahead int) byte {
	if l.at+ahead >= len(l.source) {
		return 0
	}
	return l.source[l.at+ahead]
}

func isDigit(c byte) bool   { return '0' <= c && c <= '9' }
func isLetter(c byte) bool  { return 'a' <= c|0x20 && c|0x20 <= 'z' || c == '_' }
func isNewline(c byte) bool { return c == '\n' || c == '\r' }

func isKeyword(word string) bool {
	switch word {
	case "and", "break", "do", "else", "elseif", "end", "false", "for", "function", "if", "in",
		"local", "nil", "not", "or", "repeat", "return", "then", "true", "until", "while":
		return true
	}
	return false
}

// next moves on to the next token.
func (l *lexer) next() {
	l.lastLine = l.line
	l.skipSpace()
	switch c := l.peek(0); {
	case l.at == len(l.source):
		l.token = token{kind: endToken, text: endToken}
	case isLetter(c):
		l.readWord()
	case isDigit(c) || c == '.' && isDigit(l.peek(1)):
		l.readNumber()
	case c == '"' || c == '\'':
		l.readQuoted(c)
	case c == '[' && (l.peek(1) == '[' || l.peek(1) == '='):
		l.readLongString()
	default:
		l.readSymbol()
	}
}

func (l *lexer) skipSpace() {
	for {
		switch c := l.peek(0); {
		case isNewline(c):
			l.skipNewline()
		case strings.IndexByte(numeral.Spaces, c) >= 0:
			l.at++
		case c == '-' && l.peek(1) == '-':
			l.at += len("--")
			l.skipComment()
		default:
			return
		}
	}
}

// skipNewline takes a carriage return and a line feed, in either order, as one.
func (l *lexer) skipNewline() {
	if isNewline(l.peek(1)) && l.peek(1) != l.peek(0) {
		l.at++
	}
	l.at++
	l.line++
}

func (l *lexer) skipComment() {
	if level, opens := l.longBracket(); opens {
		l.readBracketed(level, "comment")
		return
	}
	for l.at < len(l.source) && !isNewline(l.peek(0)) {
		l.at++
	}
}

func (l *lexer) skipAlphanumerics() {
	for isLetter(l.peek(0)) || isDigit(l.peek(0)) {
		l.at++
	}
}

func (l *lexer) readWord() {
	start := l.at
	l.skipAlphanumerics()
	if l.token = (token{kind: nameToken, text: l.source[start:l.at]}); isKeyword(l.text) {
		l.kind = l.text
	}
}

func (l *lexer) readNumber() {
	start := l.at
	for isDigit(l.peek(0)) || l.peek(0) == '.' {
		l.at++
	}
	if l.peek(0)|0x20 == 'e' && (l.peek(1) == '+' || l.peek(1) == '-') {
		l.at += len("e+")
	}
	l.skipAlphanumerics()
	n, ok := numeral.Parse(l.source[start:l.at])
	if l.token = (token{numberToken, l.source[start:l.at], n}); !ok {
		l.fail("malformed number")
	}
}

func (l *lexer) readSymbol() {
	symbol := l.source[l.at : l.at+1]
	for _, longer := range [...]string{"...", "..", "==", "~=", "<=", ">="} {
		if strings.HasPrefix(l.source[l.at:], longer) {
			symbol = longer
			break
		}
	}
	l.at += len(symbol)
	if l.token = (token{kind: symbol, text: symbol}); symbol[0] < ' ' || symbol[0] == 0x7f {
		l.text = fmt.Sprintf("char(%d)", symbol[0])
	}
}

func (l *lexer) readQuoted(quote byte) {
	text := []byte{quote}
	for l.at++; l.peek(0) != quote; {
		switch c := l.peek(0); {
		case l.at >= len(l.source):
			l.failNear(endToken, "unfinished string")
		case isNewline(c):
			l.failNear(string(text), "unfinished string")
		case c == '\\':
			l.at++
			text = append(text, l.readEscape(text))
		default:
			text = append(text, c)
			l.at++
		}
	}
	l.at++
	quoted := string(append(text, quote))
	l.token = token{stringToken, quoted, quoted[1 : len(quoted)-1]}
}

// readEscape reads what follows a backslash.
func (l *lexer) readEscape(before []byte) byte {
	const letters, meanings, digitsMax = "abfnrtv", "\a\b\f\n\r\t\v", 3
	c := l.peek(0)
	switch i := strings.IndexByte(letters, c); {
	case i >= 0:
		c = meanings[i]
	case isNewline(c):
		l.skipNewline()
		return '\n'
	case isDigit(c):
		code := 0
		for end := l.at + digitsMax; l.at < end && isDigit(l.peek(0)); l.at++ {
			code = 10*code + int(l.peek(0)-'0')
		}
		if code > 0xff {
			l.failNear(string(before), "escape sequence too large")
		}
		return byte(code)
	}
	l.at++
	return c
}

// longBracket counts the equals signs after a "[", and reports whether a second one follows them.
func (l *lexer) longBracket() (level int, opens bool) {
	if l.peek(0) != '[' {
		return 0, false
	}
	for l.peek(1+level) == '=' {
		level++
	}
	return level, l.peek(1+level) == '['
}

func (l *lexer) readLongString() {
	level, opens := l.longBracket()
	if !opens {
		l.failNear(l.source[l.at:l.at+1+level], "invalid long string delimiter")
	}
	value, signs := l.readBracketed(level, "string"), strings.Repeat("=", level)
	l.token = token{stringToken, "[" + signs + "[" + value + "]" + signs + "]", value}
}

// readBracketed returns what lies between two long brackets, less a newline at its start.
func (l *lexer) readBracketed(level int, what string) string {
	closing := "]" + strings.Repeat("=", level) + "]"
	if l.at += len(closing); isNewline(l.peek(0)) {
		l.skipNewline()
	}
	length, closed := strings.Index(l.source[l.at:], closing), true
	if length < 0 {
		length, closed = len(l.source)-l.at, false
	}
	text := make([]byte, 0, length)
	for end := l.at + length; l.at < end; {
		if c := l.peek(0); isNewline(c) {
			text = append(text, '\n')
			l.skipNewline()
		} else {
			text = append(text, c)
			l.at++
		}
	}
	if !closed {
		l.failNear(endToken, "unfinished long "+what)
	}
	l.at += len(closing)
	return string(text)
}
