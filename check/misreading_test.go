package check_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/lab/known"
)

const lastWatermark = `{"watermark":9223372036854775807}` + "\n"

func fileWith(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "h")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// roundsOfWrites is a run of a test that writes and reads one key. Its fourth read is stale, if asked.
func roundsOfWrites(rounds int, stale bool) string {
	var b strings.Builder
	for i := range rounds {
		saw := i
		if stale && i == 3 {
			saw--
		}
		at := 100_000 + 40*i
		fmt.Fprintf(&b, `{"op":"set","keys":["k"],"values":["%04d"],"call":%d,"return":%d,"outcome":"ok"}`+"\n", i, at, at+10)
		fmt.Fprintf(&b, `{"op":"get","keys":["k"],"saw":["%04d"],"call":%d,"return":%d,"outcome":"ok"}`+"\n", saw, at+20, at+30)
	}
	return b.String()
}

// The file is emptied and written anew while it is followed, as `my-test > FILE` and log rotation do.
func TestAFollowedFileThatIsRewrittenIsNotValid(t *testing.T) {
	known.Bug(t, 16, `with a stale read is valid`)
	for _, rounds := range []int{10, 100} { // so it ends shorter, or longer, than it was
		t.Run(fmt.Sprint(rounds), func(t *testing.T) {
			path := fileWith(t, roundsOfWrites(50, false))
			synctest.Test(t, func(t *testing.T) {
				if err := os.Chtimes(path, time.Time{}, time.Now()); err != nil {
					t.Fatal(err)
				}
				in, _ := os.Open(path)
				defer in.Close()
				go func() {
					time.Sleep(2 * time.Second)
					os.Truncate(path, 0)
					time.Sleep(time.Second)
					os.WriteFile(path, []byte(roundsOfWrites(rounds, true)+lastWatermark), 0o600)
				}()
				result, err := check.Follow(t.Context(), "h", in, check.Options{LagMax: time.Minute})
				if time.Sleep(5 * time.Second); err == nil && result.Verdict == check.Valid {
					t.Errorf("a file of %d operations with a stale read is %v", 2*rounds, result)
				}
			})
		})
	}
}

func TestAJepsenHistoryIsNotMisread(t *testing.T) {
	known.Bug(t, 17, `: valid`)
	for _, c := range []struct{ name, text string }{
		{"times that are not whole numbers, and show the read to be before the write", `
{"process":0,"type":"invoke","f":"write","value":1,"time":3.5}
{"process":0,"type":"ok","f":"write","value":1,"time":4.5}
{"process":1,"type":"invoke","f":"read","value":null,"time":1.5}
{"process":1,"type":"ok","f":"read","value":1,"time":2.5}
`},
		{"the only write is discarded, as EDN's #_ says", `
#_{:process 0, :type :invoke, :f :write, :value 7}
#_{:process 0, :type :ok, :f :write, :value 7}
{:process 1, :type :invoke, :f :read, :value nil}
{:process 1, :type :ok, :f :read, :value 7}
`},
		{"log lines with a key and a value", `
0 :invoke :write "x" 1
0 :ok :write "x" 1
1 :invoke :read "x" nil
1 :ok :read "x" 2
`},
	} {
		result, err := check.Files(t.Context(), []string{fileWith(t, c.text)}, check.Options{})
		if err == nil && result.Verdict == check.Valid {
			t.Errorf("%s: %v", c.name, result.Verdict)
		}
	}
}

// The watermark shows that the write of b was in flight when the recorder died. Following says
// inconclusive, and advises to "check it as a file".
func TestAFileWhoseRecorderDiedDoesNotBlameTheStore(t *testing.T) {
	known.Bug(t, 19, `invalid: phantom value`)
	const text = `{"op":"set","keys":["k"],"values":["a"],"call":1,"return":2,"outcome":"ok"}
{"op":"get","keys":["k"],"saw":["b"],"call":11,"return":12,"outcome":"ok"}
{"watermark":10}
`
	if result, _ := check.Files(t.Context(), []string{fileWith(t, text)}, check.Options{}); result.Verdict == check.Invalid {
		t.Error(result)
	}
}

// docs/checker.md: "A null is a field left out." Many encoders write every field.
func TestANullInAWritingStepIsNotAnObservation(t *testing.T) {
	known.Bug(t, 19, `two plain writes are invalid`)
	const text = `{"op":"set","keys":["a"],"values":["1"],"if":null,"saw":null,"call":1,"return":2,"outcome":"ok"}
{"op":"txn","steps":[{"op":"set","key":"a","value":"2","if":null,"saw":null}],"call":3,"return":4,"outcome":"ok"}
`
	if result, _ := check.Files(t.Context(), []string{fileWith(t, text)}, check.Options{}); result.Verdict == check.Invalid {
		t.Errorf("two plain writes are %v", result)
	}
}
