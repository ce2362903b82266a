package load

import (
	"encoding/json"
	"math"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Millis is a wait in milliseconds. It may be infinite, which JSON holds as "never".
type Millis float64

// Never is the wait of a request that failed or timed out.
var Never = Millis(math.Inf(1))

// MillisOf converts a duration.
func MillisOf(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

func (m Millis) String() string {
	switch {
	case m == Never:
		return "never"
	case m < 10:
		return strconv.FormatFloat(float64(m), 'f', 2, 64) + " ms"
	case m < 100:
		return strconv.FormatFloat(float64(m), 'f', 1, 64) + " ms"
	}
	return strconv.FormatFloat(float64(m), 'f', 0, 64) + " ms"
}

func (m Millis) MarshalJSON() ([]byte, error) {
	if m == Never {
		return json.Marshal("never")
	}
	return json.Marshal(float64(m))
}

func (m *Millis) UnmarshalJSON(data []byte) error {
	if string(data) == `"never"` {
		*m = Never
		return nil
	}
	return json.Unmarshal(data, (*float64)(m))
}

// Waits is how long some requests waited, to within 1% and never less. The zero value is empty.
type Waits struct {
	Failed   int64                   // requests that never got an answer
	answered *hdrhistogram.Histogram // microseconds
	packed   []byte                  // instead, in a hundredth of the room
}

const waitMax = time.Hour

func (w *Waits) histogram() *hdrhistogram.Histogram {
	if w.packed != nil {
		w.answered, _ = hdrhistogram.Decode(w.packed) // it was encoded, or has been decoded before
		w.packed = nil
	} else if w.answered == nil {
		w.answered = hdrhistogram.New(1, waitMax.Microseconds(), 2)
	}
	return w.answered
}

func (w *Waits) pack() {
	if w.answered != nil {
		w.packed, _ = w.answered.Encode(hdrhistogram.V2CompressedEncodingCookieBase) // to memory
		w.answered = nil
	}
}

// Add counts a request that was answered.
func (w *Waits) Add(wait time.Duration) { w.add(wait, true) }

func (w *Waits) add(wait time.Duration, answered bool) {
	if answered {
		_ = w.histogram().RecordValue(min(max(wait, 0), waitMax).Microseconds()) // it is in range
	} else {
		w.Failed++
	}
}

// Merge adds other's requests to w.
func (w *Waits) Merge(other Waits) {
	w.Failed += other.Failed
	if other.answered != nil || other.packed != nil {
		w.histogram().Merge(other.histogram())
	}
}

// Answered is the number of requests that got an answer.
func (w Waits) Answered() int64 { return w.histogram().TotalCount() }

// Count is the number of requests.
func (w Waits) Count() int64 { return w.Answered() + w.Failed }

// P returns a percentile, such as 99.9, counting each failure as infinitely slow.
func (w Waits) P(percent float64) Millis {
	answered := w.histogram()
	rank := math.Ceil(percent/100*float64(w.Count()) - 1e-6)
	switch {
	case w.Count() == 0:
		return 0
	case rank > float64(w.Answered()):
		return Never
	}
	return Millis(answered.ValueAtPercentile(100*rank/float64(w.Answered()))) / 1000
}

// waitsJSON has the usual figures for a reader, and the histogram so that reports can be merged.
type waitsJSON struct {
	Count     int64  `json:"count"`
	Failed    int64  `json:"failed"`
	P50       Millis `json:"p50_ms"`
	P99       Millis `json:"p99_ms"`
	P999      Millis `json:"p99.9_ms"`
	Max       Millis `json:"max_ms"`
	Histogram string `json:"histogram,omitempty"`
}

func (w Waits) MarshalJSON() ([]byte, error) {
	w.histogram()
	out := waitsJSON{Count: w.Count(), Failed: w.Failed, P50: w.P(50), P99: w.P(99), P999: w.P(99.9), Max: w.P(100)}
	if w.Answered() > 0 {
		w.pack()
		out.Histogram = string(w.packed)
	}
	return json.Marshal(out)
}

func (w *Waits) UnmarshalJSON(data []byte) (err error) {
	var in waitsJSON
	if err := json.Unmarshal(data, &in); err != nil {
		return err
	}
	if *w = (Waits{Failed: in.Failed}); in.Histogram != "" {
		w.packed = []byte(in.Histogram)
		_, err = hdrhistogram.Decode(w.packed)
	}
	return err
}
