package check_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/check"
)

const (
	firstPart = `{"recorder":"r","watermark":0}
{"client":1,"op":"set","keys":["k"],"values":["a"],"call":1,"return":2,"outcome":"ok"}
{"recorder":"r","watermark":3}
`
	stalePart = `{"client":1,"op":"get","keys":["k"],"saw":[null],"call":4,"return":5,"outcome":"ok"}
`
	lastMark = `{"recorder":"r","watermark":9223372036854775807}
`
)

func checkParts(t *testing.T, parts ...string) (check.Result, error) {
	return checkPartsWith(t, check.Options{}, parts...)
}

func checkPartsWith(t *testing.T, options check.Options, parts ...string) (check.Result, error) {
	var paths []string
	for i, text := range parts {
		paths = append(paths, filepath.Join(t.TempDir(), fmt.Sprint(i)))
		if err := os.WriteFile(paths[i], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return check.Files(t.Context(), paths, options)
}

// B833.
func TestAHistoryThatIsCutOffNeverPasses(t *testing.T) {
	if r, err := checkParts(t, firstPart); err != nil || r.Verdict != check.Inconclusive {
		t.Errorf("as a file: %v, %v", r, err)
	}
	if r, err := check.Follow(t.Context(), "-", strings.NewReader(firstPart), check.Options{}); err != nil || r.Verdict != check.Inconclusive {
		t.Errorf("as a stream: %v, %v", r, err)
	}
}

// B838.
func TestACopyOfAFileIsRefused(t *testing.T) {
	for _, parts := range [][]string{{firstPart + lastMark, firstPart + lastMark}, {firstPart + stalePart + lastMark, firstPart}, {stalePart, stalePart}} {
		if r, err := checkParts(t, parts...); err == nil || !strings.Contains(err.Error(), "repeats the operations") {
			t.Errorf("%v, %v", r, err)
		}
	}
}

// B1192.
func TestFilesThatOverlapBlameNoStore(t *testing.T) {
	const take = `{"client":1,"op":"set","keys":["seat"],"values":["a"],"if":"absent","call":4,"return":5,"outcome":"ok"}` + "\n"
	const other = `{"client":1,"op":"get","keys":["j"],"saw":[null],"call":6,"return":7,"outcome":"ok"}` + "\n"
	for _, parts := range [][]string{
		{firstPart + take + lastMark, take + lastMark},
		{firstPart + take + other + countingMark(3), take + `{"recorder":"r","watermark":6}` + "\n"},
		{take + other, take},
		{other + take, take},
	} {
		if r, err := checkPartsWith(t, check.Options{OneClock: true}, parts...); err == nil && r.Verdict != check.Inconclusive {
			t.Errorf("%q: %v", parts, r)
		}
	}
}

func TestAnExcerptBesideItsHistoryBlamesNoStore(t *testing.T) {
	const get = `{"client":1,"op":"get","keys":["j"],"saw":[null],"call":%d,"return":%[1]d,"outcome":"ok"}` + "\n"
	const take = `{"client":1,"op":"set","keys":["seat"],"values":["a"],"if":"absent","call":4,"return":5,"outcome":"ok"}` + "\n"
	r, err := checkPartsWith(t, check.Options{OneClock: true}, fmt.Sprintf(get, 1)+take+fmt.Sprintf(get, 7), take)
	if err == nil && r.Verdict == check.Invalid {
		t.Error("the store is blamed")
	}
}

func TestAnExcerptBesideItsHistoryExcusesNoStore(t *testing.T) {
	const get = `{"client":1,"op":"get","keys":["n"],"saw":[%s],"call":%d,"return":%[2]d,"outcome":"ok"}` + "\n"
	const add = `{"client":1,"op":"incr","keys":["n"],"call":4,"outcome":"unknown"}` + "\n"
	appliedTwice := fmt.Sprintf(get, "null", 1) + add + fmt.Sprintf(get, `"2"`, 7)
	for other, want := range map[string]check.Verdict{add: check.Inconclusive, strings.Replace(add, "1", "2", 1): check.Valid} {
		if r, err := checkPartsWith(t, check.Options{OneClock: true}, appliedTwice, other); err != nil || r.Verdict != want {
			t.Errorf("want %v, got %v, %v", want, r, err)
		}
	}
}

// B1193. The first file, which is left out, has the write.
func TestTheLastOfRotatedFilesGetsNoVerdictByItself(t *testing.T) {
	for _, read := range []string{stalePart, strings.Replace(stalePart, "null", `"a"`, 1)} {
		r, err := checkParts(t, read+countingMark(2))
		if err != nil || r.Verdict != check.Inconclusive {
			t.Errorf("%s: %v, %v", read, r, err)
		}
	}
}

// B839.
func TestRotatedFilesAreOneHistory(t *testing.T) {
	for rest, want := range map[string]check.Verdict{countingMark(1): check.Valid, stalePart + lastMark: check.Invalid, stalePart: check.Inconclusive} {
		if r, err := checkParts(t, rest, firstPart); err != nil || r.Verdict != want {
			t.Errorf("want %v, got %v, %v", want, r, err)
		}
	}
}

func countingMark(ops int) string {
	return fmt.Sprintf(`{"recorder":"r","watermark":9223372036854775807,"ops":%d}`+"\n", ops)
}

// B953. The file that is left out has the stale read.
func TestRotatedFilesPassOnlyIfNoneIsMissing(t *testing.T) {
	if r, err := checkParts(t, firstPart, lastMark); err != nil || r.Verdict != check.Inconclusive {
		t.Errorf("with no count: %v, %v", r, err)
	}
	if r, err := checkParts(t, firstPart, countingMark(2)); err == nil || !strings.Contains(err.Error(), "wrote 2 operations, but its files have 1") {
		t.Errorf("with a count: %v, %v", r, err)
	}
}
