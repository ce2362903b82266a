package check_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/lab/known"
)

// All events are on one line, as most encoders write an array, and two calls have the same time.
func TestTheQuotedCoreIsTheOneThatWasProved(t *testing.T) {
	known.Bug(t, 20, `the core has an operation on b`)
	var events []string
	for i, e := range []struct {
		kind, f, value string
	}{
		{"invoke", "write", `["a",1]`}, {"invoke", "write", `["b",7]`}, {"ok", "write", `["a",1]`}, {"ok", "write", `["b",7]`},
		{"invoke", "read", `["a",null]`}, {"invoke", "read", `["b",null]`}, {"ok", "read", `["a",null]`}, {"ok", "read", `["b",7]`},
	} {
		events = append(events, fmt.Sprintf(`{"process":%d,"type":%q,"f":%q,"value":%s,"time":%d}`, i%2, e.kind, e.f, e.value, 10*(i/2)))
	}
	path := fileWith(t, "["+strings.Join(events, ",")+"]")
	result, err := check.Files(t.Context(), []string{path}, check.Options{UnknownWithin: time.Second})
	if err != nil || result.Verdict != check.Invalid {
		t.Fatal(result, err)
	}
	for _, q := range result.Core {
		if q.Keys[0] != "a" {
			t.Fatalf("the fault is on a, and the core has an operation on %s:\n%v", q.Keys[0], result)
		}
	}
}

// The read and the refusal have no order, whether the del takes effect or not.
func TestACoreOfAStreamIsMinimalIfItSaysSo(t *testing.T) {
	known.Bug(t, 20, `there is still no order`)
	const stream = `{"op":"get","keys":["a","b"],"saw":[null,null],"call":10,"return":20,"outcome":"ok"}
{"watermark":25}
{"op":"del","keys":["b"],"call":30,"return":40,"outcome":"ok"}
{"watermark":45}
{"op":"set","keys":["a","b"],"values":["x","x"],"if":"absent","call":50,"return":60,"outcome":"refused"}
` + lastWatermark
	result, err := check.FollowEagerly(t.Context(), stream, check.Options{}, 0)
	if err != nil || result.Verdict != check.Invalid {
		t.Fatal(result, err)
	}
	if result.Minimal && len(result.Core) == 3 && len(result.Core[0].Keys) == 2 {
		t.Errorf("without (2) there is still no order:\n%v", result)
	}
}

func TestALargeCountThatAnIncrementLeftIsNoPhantom(t *testing.T) {
	known.Bug(t, 20, `left what was read`)
	const text = `{"op":"set","keys":["id"],"values":["4000000000000000000"],"call":1,"return":2,"outcome":"ok"}
{"op":"incr","keys":["id"],"saw":["4000000000000000001"],"call":3,"return":4,"outcome":"ok"}
{"op":"incr","keys":["id"],"saw":["4000000000000000002"],"call":5,"return":6,"outcome":"ok"}
{"op":"get","keys":["id"],"saw":["4000000000000000001"],"call":7,"return":8,"outcome":"ok"}
`
	result, err := check.Files(t.Context(), []string{fileWith(t, text)}, check.Options{})
	if err != nil || result.Verdict != check.Invalid || result.Anomaly == "phantom value" {
		t.Errorf("line 2 left what was read: %v\n%v", err, result)
	}
}
