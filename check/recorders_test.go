package check_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

const unnamedEnd = `{"watermark":9223372036854775807}` + "\n"

func TestJoinedFilesOfTwoRecordersBlameNobody(t *testing.T) {
	const (
		set  = `{"op":"set","keys":["k"],"values":["a"],"call":1,"return":2,"outcome":"ok"}` + "\n"
		ends = `{"op":"get","keys":["k"],"saw":["b"],"call":11,"return":12,"outcome":"ok"}` + "\n" + unnamedEnd + "\n"
		dies = `{"op":"get","keys":["k"],"saw":["a"],"call":3,"return":4,"outcome":"ok"}` + "\n" + `{"watermark":10}` + "\n"
	)
	far := strings.Repeat(`{"watermark":10}`+"\n", 200_000) // into another chunk
	for i, text := range []string{set + ends + dies, dies + set + ends, dies + far + set + ends, dies + set} {
		result, err := check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", text)}, unhurried)
		if err == nil || !strings.Contains(err.Error(), "before a watermark") {
			t.Errorf("case %d: %v\n%s", i, err, result)
		}
	}
}

// The first recorder died with a write of b in flight. The second began after its last watermark, so one sound recorder could have written the file.
func TestJoinedFilesOfRecordersThatRanInTurnBlameNobody(t *testing.T) {
	const (
		dies = `{"op":"set","keys":["k"],"values":["a"],"call":1,"return":2,"outcome":"ok"}` + "\n" + `{"watermark":10}` + "\n"
		ends = `{"op":"get","keys":["k"],"saw":["b"],"call":11,"return":12,"outcome":"ok"}` + "\n" + unnamedEnd + "\n"
	)
	dir := t.TempDir()
	if result, err := check.Files(t.Context(), []string{writeFile(t, dir, "dies", dies), writeFile(t, dir, "ends", ends)}, unhurried); err != nil || result.Verdict != check.Inconclusive {
		t.Fatalf("as two files: %v\n%s", err, result)
	}
	if result, _ := check.Files(t.Context(), []string{writeFile(t, dir, "joined", dies+ends)}, unhurried); result.Verdict == check.Invalid {
		t.Errorf("joined, they blame the store:\n%s", result)
	}
}

func setAt(call int64, value string) string {
	return fmt.Sprintf(`{"op":"set","keys":["k"],"values":[%q],"call":%d,"return":%d,"outcome":"ok"}`+"\n", value, call, call+1)
}

func getAt(call int64, saw string) string {
	return fmt.Sprintf(`{"op":"get","keys":["k"],"saw":[%s],"call":%d,"return":%d,"outcome":"ok"}`+"\n", saw, call, call+1)
}

// fileOf puts lines between a first watermark, which may have more fields, and a last.
func fileOf(recorder, fields, lines string) string {
	return fmt.Sprintf(`{"recorder":%q,%s"watermark":0}`+"\n%s"+`{"recorder":%[1]q,"watermark":%[4]d}`+"\n", recorder, fields, lines, history.End)
}

func said(result check.Result, err error) string {
	if err != nil {
		return "unusable: " + err.Error()
	}
	return result.String()
}

func TestNoVerdictRestsOnUnrelatedClocks(t *testing.T) {
	const early, late, unix = `"epoch":1800000000000000000,`, `"epoch":1800000000000001000,`, 1_800_000_000_000_000_000
	// The reader began 1000 ns after the writer, so its read at 10 came after the write at 500.
	write, lost, found := setAt(500, "a"), getAt(10, "null"), getAt(10, `"a"`)
	near, oneClock := check.Options{ClockError: 100}, check.Options{OneClock: true}
	for name, c := range map[string]struct {
		writer, reader string
		options        check.Options
		verdict, cause string
	}{
		"a lost write":                {fileOf("w", early, write), fileOf("r", late, lost), near, "invalid", "answered 509ns before"},
		"a correct store":             {fileOf("w", early, write), fileOf("r", late, found), near, "valid", ""},
		"no bound on the wall clocks": {fileOf("w", early, write), fileOf("r", late, lost), oneClock, "inconclusive", "--clock-error"},
		"one epoch":                   {fileOf("w", early, write), fileOf("r", early, lost), check.Options{}, "valid", ""},
		"only one has an epoch":       {fileOf("w", early, write), lost, near, "inconclusive", "others do not"},
		"epochs in seconds":           {fileOf("w", `"epoch":1800000000,`, write), fileOf("r", `"epoch":1800000001,`, lost), near, "inconclusive", "nanoseconds"},
		"no epochs":                   {fileOf("w", "", write), fileOf("r", "", lost), near, "inconclusive", "--one-clock"},
		"no names, a lost write":      {fileOf("", "", write), fileOf("", "", lost), near, "inconclusive", "--one-clock"},
		"no names, a correct store":   {fileOf("", "", write), fileOf("", "", found), check.Options{OneRecorder: true}, "inconclusive", "--one-clock"},
		"said to be on one clock":     {fileOf("w", "", write), fileOf("r", "", found), oneClock, "invalid", ""},
		"Unix times":                  {fileOf("w", "", setAt(unix, "a")), fileOf("r", "", getAt(unix+900, "null")), near, "invalid", ""},
		"one recorder's two files":    {fileOf("w", early, write), fileOf("w", "", getAt(900, "null")), check.Options{}, "invalid", ""},
	} {
		dir := t.TempDir()
		got := said(check.Files(t.Context(), []string{writeFile(t, dir, "reader", c.reader), writeFile(t, dir, "writer", c.writer)}, c.options))
		if !strings.HasPrefix(got, c.verdict) || !strings.Contains(got, c.cause) {
			t.Errorf("%s: want %s and %q, got %s", name, c.verdict, c.cause, got)
		}
	}
}

func TestJoinedFilesGetNoVerdictWholeOrFollowed(t *testing.T) {
	var padding strings.Builder // puts the second recorder far beyond the line that seems wrong
	for i := range 50_000 {
		fmt.Fprintf(&padding, `{"op":"del","keys":["j"],"call":%d,"outcome":"unknown"}`+"\n"+`{"recorder":"r","watermark":%[1]d}`+"\n", 100+i)
	}
	for name, text := range map[string]string{
		"a correct store":          fileOf("r", "", getAt(10, `"a"`)) + fileOf("w", "", setAt(5, "a")),
		"a long first file":        fileOf("r", "", getAt(10, `"a"`)+padding.String()) + fileOf("w", "", setAt(5, "a")),
		"a lost write":             fileOf("w", "", setAt(500, "a")) + fileOf("r", "", getAt(10, "null")),
		"a lost write, no names":   fileOf("", "", setAt(500, "a")) + fileOf("", "", getAt(10, "null")),
		"the first died at once":   `{"recorder":"w","watermark":0}` + "\n" + fileOf("r", "", getAt(10, `"a"`)),
		"only the first is named":  `{"recorder":"w","watermark":0}` + "\n" + getAt(10, `"a"`) + unnamedEnd,
		"only the second is named": `{"watermark":0}` + "\n" + fileOf("r", "", getAt(10, `"a"`)),
	} {
		path := writeFile(t, t.TempDir(), "h", text)
		for how, got := range map[string]string{
			"whole":    said(check.Files(t.Context(), []string{path}, unhurried)),
			"followed": said(check.FollowFile(t.Context(), path, unhurried)),
			"eagerly":  said(check.FollowEagerly(t.Context(), text, unhurried, 0)),
		} {
			if !strings.HasPrefix(got, "unusable") || !strings.Contains(got, "must come from one recorder") {
				t.Errorf("%s, %s: %s", name, how, got)
			}
		}
	}
}

func TestUnnamedWatermarksAreTrustedOnlyOnTheCallersWord(t *testing.T) {
	text := setAt(1, "a") + `{"watermark":5}` + "\n" + getAt(10, "null") + `{"watermark":20}` + "\n"
	for oneRecorder, want := range map[bool]string{false: "no order explains the operations on line 1 and 3, but", true: "invalid: stale read"} {
		options := check.Options{OneRecorder: oneRecorder}
		stillOpen, out := io.Pipe()
		for _, got := range []string{
			said(check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", text)}, options)),
			said(check.Follow(t.Context(), "h", io.MultiReader(strings.NewReader(text), stillOpen), options)),
		} {
			if !strings.Contains(got, want) {
				t.Errorf("want %q, got %s", want, got)
			}
		}
		out.Close()
	}
}

func TestTheRecordersOfOneProcessShareAClock(t *testing.T) {
	for found, want := range map[bool]check.Verdict{true: check.Valid, false: check.Invalid} {
		var paths []string
		record := func(calls func(*history.Recorder)) {
			path := filepath.Join(t.TempDir(), "h.jsonl.zst")
			w, err := history.Create(path)
			if err != nil {
				t.Fatal(err)
			}
			rec := history.NewRecorder(w)
			begun, err := os.ReadFile(path)
			calls(rec)
			if err := errors.Join(err, rec.Close()); err != nil || len(begun) == 0 {
				t.Fatalf("the file had %d bytes before the first call: %v", len(begun), err)
			}
			paths = append(paths, path)
		}
		record(func(rec *history.Recorder) {
			time.Sleep(20 * ms)
			rec.Set("k", "a", func() error { return nil })
		})
		record(func(rec *history.Recorder) { rec.Get("k", func() (string, bool, error) { return "a", found, nil }) })
		if result, err := check.Files(t.Context(), paths, unhurried); result.Verdict != want {
			t.Errorf("want %s: %v\n%s", want, err, result)
		}
	}
}

// B3102.
func TestAFileWithALineTooManyGetsNoVerdict(t *testing.T) {
	const (
		incr       = `{"op":"incr","keys":["k"],"call":1,"return":2,"outcome":"ok","saw":["1"]}` + "\n"
		unanswered = `{"op":"incr","keys":["k"],"call":1,"outcome":"unknown"}` + "\n"
		begins     = `{"recorder":"r","watermark":0}` + "\n"
		ends       = `{"recorder":"r","watermark":9223372036854775807,"ops":2}` + "\n"
	)
	far := strings.Repeat(`{"recorder":"r","watermark":10}`+"\n", 200_000) // A follower finds the fault before it reads the count.
	for i, lines := range []string{incr + incr + getAt(3, `"1"`), incr + incr + getAt(3, `"1"`) + far, unanswered + unanswered + getAt(3, `"2"`)} {
		text := begins + lines + ends
		for _, got := range []string{
			said(check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", text)}, unhurried)),
			said(check.Follow(t.Context(), "h", strings.NewReader(text), unhurried)),
		} {
			if !strings.HasPrefix(got, "inconclusive") || !strings.Contains(got, "wrote 2 operations, but 3 are here") {
				t.Errorf("case %d: %s", i, got)
			}
		}
	}
}

// B3100. Each of these may hide a stale read.
func TestValidSaysWhatItRestsOn(t *testing.T) {
	const minute, cut, late = int64(time.Minute), "taken to be whole", `write of "k" (line 2) takes effect 1h10m0s after`
	sound := setAt(minute, "free") + setAt(70*minute, "ann")
	excused := fileOf("r", "", `{"op":"set","keys":["k"],"values":["free"],"call":0,"outcome":"unknown"}`+"\n"+sound+getAt(80*minute, `"free"`))
	file := func(text string) string {
		return said(check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", text)}, unhurried))
	}
	for _, c := range [][2]string{
		{file(sound), cut},
		{file(excused), late},
		{said(check.Follow(t.Context(), "h", strings.NewReader(excused), unhurried)), late},
		{file("0 :invoke :read nil\n" + strings.Repeat("\x00", 20) + "\n"), "h:2: the line has zero bytes"},
	} {
		if !strings.Contains(c[0], c[1]) {
			t.Errorf("%q is missing from: %s", c[1], c[0])
		}
	}
	if got := file(fileOf("r", "", sound)); got != "valid: one order explains all 2 operations on 1 key." {
		t.Error(got)
	}
}
