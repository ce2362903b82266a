package backend

import (
	"bytes"
	"fmt"
	"math"

	"github.com/harrowgate/tappet/internal/resp"
)

// A journey is checked as two holds, one on each train, which must have the same outcome.

// takeJourney is take for a journey.
func (r *request) takeJourney(reply []byte) (fits bool) {
	rest, fits := bytes.CutPrefix(reply, []byte("*3\r\n:"))
	var numbers [3]int64
	for i := 0; i < len(numbers) && fits; i++ {
		var digits []byte
		digits, rest, _ = bytes.Cut(rest, []byte("\r\n:"))
		numbers[i], fits = resp.ParseInt(bytes.TrimSuffix(digits, []byte("\r\n")))
		fits = fits && numbers[i] >= 0 && numbers[i] <= math.MaxUint32
	}
	refusedBy := numbers[0]
	if !fits || refusedBy > 2 {
		return false
	}
	if r.outcome = unchanged; refusedBy == 0 {
		r.outcome = changed
	}
	r.blameless, r.answer, r.onwardVersion = refusedBy == 2, uint64(numbers[1]), uint32(numbers[2])
	return true
}

// halves are the two holds of a journey.
type halves [2]request

func (r *request) halves() *halves {
	h := &halves{*r, *r}
	h[0].action, h[1].action = hold, hold
	h[1].train, h[1].answer, h[1].blameless = r.onward, uint64(r.onwardVersion), !r.blameless
	return h
}

// check is for when both have been settled.
func (h *halves) check() error {
	if h[0].outcome != h[1].outcome {
		return fmt.Errorf("half of a journey took effect: only one of %v and %v", &h[0], &h[1])
	}
	return nil
}
