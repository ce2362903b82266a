package check_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/check/internal/synth"
	"github.com/harrowgate/tappet/history"
)

// TestTranscripts checks each history in testdata as a file. Run it with -rewrite, and read the diff.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata/transcripts", func(t *testing.T, path string) {
		dir := t.TempDir()
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var options check.Options
			for _, arg := range d.CmdArgs {
				switch arg.Key {
				case "final-newline": // which a transcript cannot show
					d.Input += "\n"
				case "initial":
					if err := options.Initial.UnmarshalText([]byte(arg.Vals[0])); err != nil {
						return err.Error()
					}
				case "clock-error":
					options.ClockError, _ = time.ParseDuration(arg.Vals[0])
				case "unknown-within":
					options.UnknownWithin, _ = time.ParseDuration(arg.Vals[0])
				case "clock-rate-error":
					options.ClockRateError, _ = strconv.ParseFloat(arg.Vals[0], 64)
				}
			}
			result, err := check.Files(t.Context(), []string{writeFile(t, dir, "h", d.Input)}, options)
			text := result.String()
			if err != nil {
				text = "unusable: " + err.Error()
			} else if d.HasArg("json") {
				line, _ := json.Marshal(result)
				text = string(line)
			}
			return strings.NewReplacer(dir+string(filepath.Separator), "", "\n\n", "\n").Replace(text) + "\n"
		})
	})
}

func writeFile(t *testing.T, dir, name, text string) string {
	path := filepath.Join(dir, name)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAFileWhoseRecorderDiedIsBlamedOnlyForWhatIsBeforeItsWatermark(t *testing.T) {
	const (
		set       = `{"op":"set","keys":["k"],"values":["a"],"call":1,"return":2,"outcome":"ok"}` + "\n"
		stale     = `{"op":"get","keys":["k"],"saw":[null],"call":3,"return":4,"outcome":"ok"}` + "\n"
		unwritten = `{"op":"get","keys":["k"],"saw":["b"],"call":11,"return":12,"outcome":"ok"}` + "\n"
		died      = `{"recorder":"r","watermark":10}` + "\n"
	)
	for _, c := range []struct {
		files []string
		want  string
	}{
		{[]string{set + unwritten}, "invalid"},
		{[]string{set + unwritten + died}, "no word that it is complete"},
		{[]string{set + unwritten + `{"recorder":"r","watermark":13}`}, "invalid"},
		{[]string{set + died + unwritten + endMark}, "invalid"},
		{[]string{set + stale + unwritten + died}, "invalid: stale read"},
		{[]string{set + died, `{"recorder":"r","watermark":0}` + "\n" + unwritten + endMark}, "no word that it is complete"}, // They ran side by side.
	} {
		var paths []string
		for _, text := range c.files {
			paths = append(paths, writeFile(t, t.TempDir(), "h", text))
		}
		if result, err := check.Files(t.Context(), paths, unhurried); !strings.Contains(result.String(), c.want) {
			t.Errorf("%q: want %q: %v\n%s", c.files, c.want, err, result)
		}
	}
}

// All events are on one line, as most encoders write an array, and calls have the same time.
func TestTheQuotedCoreIsTheOneThatWasProved(t *testing.T) {
	event := func(process int, kind, f, value string, time int) string {
		return fmt.Sprintf(`{"process":%d,"type":%q,"f":%q,"value":%s,"time":%d}`, process, kind, f, value, time)
	}
	for name, events := range map[string][]string{
		"two processes": {
			event(0, "invoke", "write", `["a",1]`, 0), event(1, "invoke", "write", `["b",7]`, 0),
			event(0, "ok", "write", `["a",1]`, 10), event(1, "ok", "write", `["b",7]`, 10),
			event(0, "invoke", "read", `["a",null]`, 20), event(1, "invoke", "read", `["b",null]`, 20),
			event(0, "ok", "read", `["a",null]`, 30), event(1, "ok", "read", `["b",7]`, 30),
		},
		"one process, and a coarse clock": {
			event(0, "invoke", "write", `["b",7]`, 0), event(0, "ok", "write", `["b",7]`, 0),
			event(0, "invoke", "write", `["a",1]`, 0), event(0, "ok", "write", `["a",1]`, 0),
			event(0, "invoke", "read", `["a",null]`, 20), event(0, "ok", "read", `["a",null]`, 20),
			event(0, "invoke", "read", `["b",null]`, 20), event(0, "ok", "read", `["b",7]`, 20),
		},
	} {
		path := writeFile(t, t.TempDir(), "h", "["+strings.Join(events, ",")+"]")
		result, err := check.Files(t.Context(), []string{path}, check.Options{UnknownWithin: time.Second})
		if result.Verdict != check.Invalid || slices.ContainsFunc(result.Core, func(q check.Quote) bool { return q.Keys[0] != "a" }) {
			t.Errorf("%s: the fault is on a: %v\n%s", name, err, result)
		}
	}
}

func TestALargeCountThatAnIncrementLeftIsNoPhantom(t *testing.T) {
	const text = `{"op":"set","keys":["id"],"values":["4000000000000000000"],"call":1,"return":2,"outcome":"ok"}
{"op":"incr","keys":["id"],"saw":["4000000000000000001"],"call":3,"return":4,"outcome":"ok"}
{"op":"incr","keys":["id"],"saw":["4000000000000000002"],"call":5,"return":6,"outcome":"ok"}
{"op":"get","keys":["id"],"saw":["4000000000000000001"],"call":7,"return":8,"outcome":"ok"}
`
	result, err := check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", text)}, unhurried)
	if result.Verdict != check.Invalid || result.Anomaly == "phantom value" {
		t.Errorf("line 2 left what was read: %v\n%s", err, result)
	}
}

func TestAHistoryMayBeSpreadOverFiles(t *testing.T) {
	// The values differ only in the middle, and are too long to be kept as they are.
	long := func(c string) string { return strings.Repeat("x", 40) + c + strings.Repeat("x", 40) }
	dir := t.TempDir()
	writes := writeFile(t, dir, "writes", fmt.Sprintf(
		`{"client":4,"op":"set","keys":["<k>"],"values":[%q],"call":1,"return":2,"outcome":"ok"}`, long("a")))
	for saw, want := range map[string]check.Verdict{long("a"): check.Valid, long("b"): check.Invalid} {
		reads := writeFile(t, dir, "reads", fmt.Sprintf(
			"\n"+`{"client":5,"op":"get","keys":["<k>"],"call":3,"return":4,"outcome":"ok","saw":[%q]}`, saw))
		result, err := check.Files(t.Context(), []string{reads, writes}, unhurried)
		if result.Verdict != want {
			t.Fatalf("%v\n%s", err, result)
		}
		var page bytes.Buffer
		if err := result.WriteHTML(&page); err != nil || !strings.Contains(page.String(), ">"+want.String()+"<") || strings.Contains(page.String(), "<k>") {
			t.Errorf("%v\n%s", err, &page)
		}
		if want == check.Invalid {
			if read := result.Core[1]; read.File != reads || read.Line != 2 || read.Client != 5 || read.Saw[0].Text != saw {
				t.Errorf("the read is quoted as %+v", read)
			}
		}
	}
}

func TestTheFirstBadLineOfALargeFileIsNamed(t *testing.T) {
	const good = `{"op":"del","keys":["k"],"call":1,"return":2,"outcome":"ok"}` + "\n"
	path := writeFile(t, t.TempDir(), "h", "\r\n"+strings.Repeat(good, 49_999)+strings.Repeat("?\n"+strings.Repeat(good, 9), 9_000))
	if _, err := check.Files(t.Context(), []string{path}, unhurried); err == nil || !strings.HasPrefix(err.Error(), path+":50001: ") {
		t.Fatal(err)
	}
}

func TestAFileThatIsCutOffIsUnusable(t *testing.T) {
	for _, name := range []string{"h.jsonl", "h.jsonl.zst"} {
		path := filepath.Join(t.TempDir(), name)
		w, err := history.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		synth.Workload{Ops: 20_000, Clients: 3}.Record(w)
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
		if result, err := check.Files(t.Context(), []string{path}, unhurried); result.Verdict != check.Valid || result.Ops != 20_000 {
			t.Errorf("%s: %v\n%s", name, err, result)
		}
		whole, _ := os.ReadFile(path)
		writeFile(t, "", path, string(whole[:len(whole)-3]))
		if _, err := check.Files(t.Context(), []string{path}, unhurried); err == nil || !strings.Contains(err.Error(), "cut off") {
			t.Errorf("%s cut short: got %v", name, err)
		}
	}
}

func TestAnEmptyOrMalformedHistoryInMemoryIsUnusable(t *testing.T) {
	for _, ops := range [][]history.Op{nil, {{Kind: history.Get}}} {
		if result, err := check.Ops(t.Context(), ops, unhurried); err == nil || result.Verdict != check.Inconclusive {
			t.Errorf("%v: %s", ops, result)
		}
	}
}

// pigeonholes has no order, since its n+1 reads each need a write of their own and there are n, and
// yet no short proof of that: each write has an expiry of its own, and can serve any read.
func pigeonholes(key string) (ops []history.Op) {
	const n = 40
	keys := []string{key}
	for i := range int64(n + 1) {
		if i < n {
			ops = append(ops, history.Op{Kind: history.Set, Keys: keys, Values: []string{"x"}, TTL: time.Hour + time.Duration(i), Outcome: history.Unknown})
		}
		ops = append(ops,
			history.Op{Kind: history.Del, Keys: keys, Call: 4 * i, Return: 4*i + 1, Outcome: history.OK},
			history.Op{Kind: history.Get, Keys: keys, Call: 4*i + 2, Return: 4*i + 3, Outcome: history.OK, Saw: []history.Value{history.Some("x")}})
	}
	return ops
}

func TestALimitGivesInconclusive(t *testing.T) {
	easy := synth.Workload{Ops: 100, Clients: 3}.History()
	interrupted, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	for _, c := range []struct {
		ctx     context.Context
		options check.Options
		reason  string
	}{
		{t.Context(), check.Options{Timeout: time.Second}, "the time limit of"},
		{t.Context(), check.Options{MemoryBytesMax: 1 << 20, Timeout: time.Hour}, "the search reached the memory limit"},
		{interrupted, check.Options{Progress: func(p check.Progress) {
			if p.Stage == "checking" && p.Done > 0 {
				interrupt()
			}
		}}, "the check was interrupted"},
	} {
		result, err := check.Ops(c.ctx, append(pigeonholes("hard"), easy...), c.options)
		// On a busy machine the easy key may need longer than that too.
		for c.options.Timeout > 0 && c.options.Timeout < time.Minute && len(result.Unfinished) == 1 && len(result.Unfinished[0].Keys) != 1 {
			c.options.Timeout *= 4
			result, err = check.Ops(c.ctx, append(pigeonholes("hard"), easy...), c.options)
		}
		if err != nil || result.Verdict != check.Inconclusive || !strings.Contains(result.String(), `1 key ("hard"): `+c.reason) {
			t.Errorf("want %q: %v\n%s", c.reason, err, result)
		}
	}
	if result, err := check.Ops(t.Context(), easy, check.Options{MemoryBytesMax: 1000}); !strings.Contains(result.String(), "over the memory limit") {
		t.Errorf("%v\n%s", err, result)
	}
	if result, err := check.Ops(interrupted, easy, unhurried); err != nil || result.Verdict != check.Inconclusive {
		t.Errorf("interrupted before the start: %v\n%s", err, result)
	}
}

func TestGivingUpSaysWhere(t *testing.T) {
	result, err := check.Ops(t.Context(), pigeonholes("hard"), check.Options{MemoryBytesMax: 1 << 20})
	if !strings.Contains(result.String(), "with 1 operation in flight and 40 unanswered writes behind it, at 161ns (line 121)") {
		t.Errorf("%v\n%s", err, result)
	}
}

func TestHardKeysDoNotHideAnInvalidOne(t *testing.T) {
	ops := []history.Op{{Kind: history.Get, Keys: []string{"wrong"}, Outcome: history.OK, Saw: []history.Value{history.Some("x")}}}
	for i := range 40 {
		ops = append(ops, pigeonholes(fmt.Sprint("hard", i))...)
	}
	result, err := check.Ops(t.Context(), ops, unhurried)
	if result.Verdict != check.Invalid || !slices.Equal(result.CoreKeys, []string{"wrong"}) {
		t.Errorf("%v\n%s", err, result)
	}
}
