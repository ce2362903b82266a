package check_test

import (
	"testing"

	"github.com/harrowgate/tappet/check"
)

func TestAJepsenHistoryIsNotMisread(t *testing.T) {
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
		result, err := check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", c.text)}, check.Options{})
		if err == nil && result.Verdict == check.Valid {
			t.Errorf("%s: %v", c.name, result.Verdict)
		}
	}
}

// Many encoders write every field.
func TestANullInAWritingStepIsNotAnObservation(t *testing.T) {
	const text = `{"op":"set","keys":["a"],"values":["1"],"if":null,"saw":null,"call":1,"return":2,"outcome":"ok"}
{"op":"txn","steps":[{"op":"set","key":"a","value":"2","if":null,"saw":null}],"call":3,"return":4,"outcome":"ok"}
`
	if result, _ := check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", text)}, check.Options{}); result.Verdict == check.Invalid {
		t.Errorf("two plain writes are %v", result)
	}
}
