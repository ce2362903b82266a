package history

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
)

var samples = []Op{
	{Client: 7, Kind: Set, Keys: []string{"{t1}:4"}, Values: []string{strings.Repeat("ann.", 16)}, If: IfAbsent, TTL: time.Minute, Call: 1200, Return: 5400, Outcome: OK},
	{Kind: Get, Keys: []string{"a", "b", "c"}, Call: -5, Return: 0, Outcome: OK, Saw: []Value{Some("é\xff\"\\\n😀"), {}, Some("")}},
	{Kind: Del, Keys: []string{"a"}, If: IfEquals, Call: 8000, Outcome: Unknown},
	{Kind: Incr, Keys: []string{"n"}, ByZero: true, Call: 1, Return: 2, Outcome: OK, Saw: []Value{Some("0")}},
	{Kind: Set, Keys: []string{"a"}, Values: []string{"x"}, If: IfDiffers, Expect: "y", KeepTTL: true, Call: 1, Return: 2, Outcome: Refused},
	{Kind: Expire, Keys: []string{"a"}, Call: 1, Return: 2, Outcome: Failed},
	{Kind: Append, Keys: []string{"a"}, Values: []string{""}, Call: 1, Return: 2, Outcome: OK},
	{Kind: Txn, Keys: []string{"a", "a", "n", "b"}, Call: 1, Return: 2, Outcome: OK, Steps: []Step{
		{Kind: Get, If: IfDiffers, Shown: true}, {Kind: Append, Value: "x"}, {Kind: Incr, By: -2, Saw: Some("1"), Shown: true}, {Kind: Set},
	}},
}

func readFile(path string) (ops []Op, err error) {
	text, err := os.ReadFile(path)
	if strings.HasSuffix(path, ".zst") && err == nil {
		text, err = zstd.DecodeTo(nil, text)
	}
	for line := range strings.Lines(string(text)) {
		var op Op
		err = errors.Join(err, op.UnmarshalJSON([]byte(line)))
		ops = append(ops, op)
	}
	return ops, err
}

func TestConcurrentWritesAreAllReadBack(t *testing.T) {
	const rounds = 10_000
	for _, name := range []string{"h.jsonl", "h.jsonl.zst"} {
		path := filepath.Join(t.TempDir(), name)
		w, err := Create(path)
		if err != nil {
			t.Fatal(err)
		}
		var writers sync.WaitGroup
		for i, op := range samples {
			op.Client = i
			writers.Go(func() {
				for range rounds {
					w.Write(&op)
				}
			})
		}
		writers.Wait()
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		ops, err := readFile(path)
		if err != nil || len(ops) != rounds*len(samples) {
			t.Fatalf("%s: %d operations, %v", name, len(ops), err)
		}
		for _, op := range ops {
			want := samples[op.Client]
			want.Client = op.Client
			if !reflect.DeepEqual(op, want) {
				t.Fatalf("%s: got %+v, want %+v", name, op, want)
			}
		}
	}
}

func TestCloseReportsAFailedWrite(t *testing.T) {
	reader, writer := io.Pipe()
	reader.Close()
	w := NewWriter(writer)
	w.Write(&samples[0])
	if err := w.Close(); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatal(err)
	}
}

func TestBadLinesAreExplained(t *testing.T) {
	const good = `{ "x_":{"y":[1,"}"]}, "client":"c1", "op":"incr","keys":["a"],"if":"none","ttl_ms":null,"return":null,"call":1,"outcome":"unknown"}`
	if _, err := Parse(good, new(Op)); err != nil {
		t.Error(err)
	}
	for line, want := range map[string]string{
		`[]`:                     `expected '{' at column 1`,
		`{"op":"put"}`:           `"op" is "put"`,
		`{"op":"get","keys":["a`: `cut off`,
		`{"call":1.5}`:           `expected a 64-bit integer at column 9`,
		`{"call":1}{}`:           `end of the line`,
		`{"op":"get","keys":["a"],"outcome":"unknown"}`:                                   `"call" is missing`,
		`{"op":"del","keys":["a"],"call":1,"outcome":"ok"}`:                               `"return" is missing`,
		`{"op":"del","keys":["a"],"call":2,"return":1,"outcome":"ok"}`:                    `before "call"`,
		`{"op":"get","keys":["a"],"call":1,"return":1,"outcome":"ok"}`:                    `"saw" must have`,
		`{"op":"set","keys":["a"],"call":1,"return":1,"outcome":"ok"}`:                    `"values" must have`,
		`{"op":"del","keys":["a"],"call":1,"return":1,"outcome":"refused"}`:               `can be refused`,
		`{"op":"del","keys":["a"],"if":"equals","call":1,"return":1,"outcome":"refused"}`: `"expect" goes with`,
	} {
		if _, err := Parse(line, new(Op)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", line, err, want)
		}
	}
}

func FuzzAnyBytesSurvive(f *testing.F) {
	f.Add("\x00\xed\xb2\x80\xf0\x9f\ufffd")
	f.Add(`{"op":"del","keys":["\ud83d\ude00\n"],"call":1,"outcome":"unknown"}`)
	f.Fuzz(func(t *testing.T, text string) {
		var back Op
		_, _ = Parse(text, &back) // must not panic
		line, err := json.Marshal(Op{Kind: Del, Keys: []string{text}, Outcome: Unknown})
		if err == nil {
			err = json.Unmarshal(line, &back)
		}
		if err != nil || back.Keys[0] != text {
			t.Fatalf("%s: %v", line, err)
		}
	})
}

func BenchmarkWrite(b *testing.B) {
	w := NewWriter(io.Discard)
	defer w.Close()
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			w.Write(&samples[0])
		}
	})
}

func BenchmarkParse(b *testing.B) {
	line := string(samples[0].appendJSON(nil))
	b.ReportAllocs()
	var op Op
	for b.Loop() {
		if _, err := Parse(line, &op); err != nil {
			b.Fatal(err)
		}
	}
}
