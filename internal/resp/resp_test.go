package resp

import (
	"bytes"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
)

var commands = []struct {
	in   string
	want []string
	err  error
}{
	{in: "*2\r\n$3\r\nGET\r\n$0\r\n\r\n", want: []string{"GET", ""}},
	{in: "*1\r\n$4\r\n\r\n\x00*\r\n", want: []string{"\r\n\x00*"}},
	{in: "*0\r\n"},
	{in: "*-1\r\n"},
	{in: "\r\n"},
	{in: "  get\t k \n", want: []string{"get", "k"}},
	{in: `set "a b\n\x41\"" 'it\'s\n' ""` + "\r\n", want: []string{"set", "a b\nA\"", `it's\n`, ""}},
	{in: "get \"k\r\n", err: errQuotes},
	{in: "get \"k\"x\r\n", err: errQuotes},
	{in: "*x\r\n", err: errArrayLength},
	{in: "*" + strings.Repeat("1", 30), err: errArrayLength},
	{in: "*131073\r\n", err: errArguments},
	{in: "*2147483648\r\n", err: errArrayLength},
	{in: "*1\r\n:1\r\n", err: errNotBulk},
	{in: "*1\r\n$-1\r\n", err: errBulkLength},
	{in: "*1\r\n$1\r\nab\r\n", err: errBulkEnd},
	{in: "*1\r\n$8388608\r\n", err: errCommandLength},
	{in: "*1\r\n$9223372036854775807\r\n", err: errBulkLength},
	{in: strings.Repeat("a", inlineBytesMax), err: errInlineLength},
}

func texts(args [][]byte) (s []string) {
	for _, arg := range args {
		s = append(s, string(arg))
	}
	return s
}

func TestParseCommand(t *testing.T) {
	for _, c := range commands {
		args, n, err := ParseCommand([]byte(c.in), nil)
		if err != c.err || err == nil && (n != len(c.in) || !slices.Equal(texts(args), c.want)) {
			t.Errorf("%.40q: got %q, %d, %v; want %q, %v", c.in, args, n, err, c.want, c.err)
		}
	}
}

// However the network cuts a stream, it must give the same commands.
func FuzzParseCommand(f *testing.F) {
	for _, c := range commands {
		f.Add([]byte(c.in[:min(len(c.in), 64)]+"PING\r\n"), uint(3))
	}
	f.Fuzz(func(t *testing.T, in []byte, cut uint) {
		before := bytes.Clone(in)
		args, n, err := ParseCommand(in, nil)
		if !bytes.Equal(in, before) {
			t.Fatal("the input was changed")
		}
		cut %= uint(len(in) + 1)
		early, earlyN, earlyErr := ParseCommand(in[:cut:cut], nil)
		switch {
		case earlyErr != nil && earlyErr != err:
			t.Fatalf("a prefix gave %v, the whole %v", earlyErr, err)
		case earlyN > 0 && (earlyN != n || !slices.Equal(texts(early), texts(args))):
			t.Fatalf("a prefix gave %q, the whole %q", early, args)
		case earlyN == 0 && n > 0 && int(cut) >= n:
			t.Fatal("a complete command was not parsed")
		}
		if n > 0 {
			again, _, err := ParseCommand(AppendCommand(nil, texts(args)...), nil)
			if err != nil || !slices.Equal(texts(again), texts(args)) {
				t.Fatalf("%q came back as %q, %v", args, again, err)
			}
		}
	})
}

// parseInPieces shows all that one parser makes of a stream that comes so many bytes at a time, and the most that it left unused.
func parseInPieces(stream []byte, piece int) (shown []string, kept int) {
	var p Parser
	var in []byte
	for arrived := range slices.Chunk(stream, piece) {
		for in = append(in, arrived...); ; {
			args, used, err := p.Next(in, nil)
			if err != nil {
				shown = append(shown, err.Error())
			}
			if _, fatal := err.(ProtocolError); fatal {
				return shown, kept
			}
			if used == 0 {
				break
			}
			shown, in = append(shown, texts(args)...), in[used:]
		}
		kept = max(kept, len(in))
	}
	return shown, kept
}

func FuzzParser(f *testing.F) {
	for _, c := range commands {
		f.Add([]byte(c.in[:min(len(c.in), 64)]+"*1\r\n$4\r\nPING\r\n"), uint8(0))
	}
	f.Fuzz(func(t *testing.T, stream []byte, piece uint8) {
		whole, _ := parseInPieces(stream, len(stream)+1)
		if cut, _ := parseInPieces(stream, int(piece)+1); !slices.Equal(cut, whole) {
			t.Fatalf("in pieces it is %q, and whole %q", cut, whole)
		}
	})
}

// If each piece had the parser start again, the smallest would take hours.
func TestAParserReadsOnAfterACommandThatIsTooLarge(t *testing.T) {
	most := slices.Repeat([]string{"k"}, ArgumentsMax)
	stream := AppendCommand(nil, most...)
	stream = AppendCommand(stream, append(most, "DEL k\r\n")...)
	stream = AppendCommand(stream, "SET", "k", strings.Repeat("DEL k\r\n", CommandBytesMax/4), "NX")
	stream = AppendCommand(stream, "PING")
	want := slices.Concat(most, []string{errArguments.Error(), errCommandLength.Error(), "PING"})
	for _, piece := range []int{5, 64 << 10, len(stream)} {
		if got, kept := parseInPieces(stream, piece); !slices.Equal(got, want) || kept > 1<<20 {
			t.Errorf("in pieces of %d it kept %d bytes, and ended with %q", piece, kept, got[max(0, len(got)-4):])
		}
	}
}

func FuzzParseInt(f *testing.F) {
	for _, s := range []string{"", "0", "-0", "01", "+1", "-", "1 ", "9223372036854775807", "9223372036854775808",
		"-9223372036854775808", "-9223372036854775809", "18446744073709551617"} {
		f.Add(s)
	}
	f.Fuzz(func(t *testing.T, s string) {
		want, err := strconv.ParseInt(s, 10, 64)
		valid := err == nil && strconv.FormatInt(want, 10) == s
		if got, ok := ParseInt([]byte(s)); ok != valid || ok && got != want {
			t.Fatalf("ParseInt(%q) = %d, %v", s, got, ok)
		}
	})
}

func TestRepliesRoundTrip(t *testing.T) {
	long := strings.Repeat("x", 100_000)
	for version, kind := range map[Version]Kind{V2: Array, V3: Map} {
		b := version.AppendMap(nil, 3)
		b = AppendError(AppendStatus(b, "OK"), "ERR a\r\n+b")
		b = AppendBulk(AppendInt(b, -7), long)
		b = version.AppendText(version.AppendNull(b), "a\nb")
		want := Value{Kind: kind, Items: []Value{
			{Kind: Status, Text: "OK"}, {Kind: Error, Text: "ERR a  +b"},
			{Kind: Int, Int: -7}, {Kind: Bulk, Text: long},
			{Kind: Null}, {Kind: Bulk, Text: "a\nb"},
		}}
		if got, err := NewReader(bytes.NewReader(b)).Read(); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("RESP%d: got %.20v, %v", version, got, err)
		}
	}
}

// A reply that was cut short must never pass for a whole one.
func TestALongStringIsReadWholeOrNotAtAll(t *testing.T) {
	for _, size := range []int{16<<10 - 2, 16<<10 - 1, 16 << 10, 32<<10 - 1, 3 << 20} {
		text := strings.Repeat("seat\r\n7", size)[:size]
		sent := string(AppendBulk(nil, []byte(text)))
		r := NewReader(strings.NewReader(sent + "=" + sent[1:] + "+OK\r\n"))
		for _, want := range []string{text, text[len("txt:"):], "OK"} {
			if v, err := r.Read(); err != nil || v.Text != want {
				t.Fatalf("read %d bytes in place of %d: %v", len(v.Text), len(want), err)
			}
		}
		short := sent[:len(sent)-1]
		for _, damaged := range []string{short, short + "x"} {
			if _, err := NewReader(strings.NewReader(damaged)).Read(); err == nil {
				t.Errorf("read %d bytes that lack their ending", size)
			}
		}
	}
}

func FuzzReader(f *testing.F) {
	f.Add([]byte("*3\r\n$1\r\na\r\n%1\r\n:1\r\n_\r\n=5\r\ntxt:a\r\n"))
	f.Fuzz(func(t *testing.T, in []byte) {
		source := bytes.NewReader(in)
		r := NewReader(source)
		if _, err := r.Read(); err != nil {
			return
		}
		used := len(in) - source.Len() - r.in.Buffered()
		if v, err := NewReader(bytes.NewReader(in[:used-1])).Read(); err == nil {
			t.Fatalf("%q was read as %v", in[:used-1], v)
		}
	})
}
