package front

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// Figures are totals since the start, which the usual dashboards for Redis draw.
type Figures struct {
	// Only a leader looks keys up, so a plain address has none of these two.
	Hits, Misses            uint64
	InputBytes, OutputBytes uint64
	Errors                  map[string]uint64 // Error replies, by their codes.
}

// A script can give an error any code. One that is odd, or comes after errorCodesMax others, counts as ERR.
const errorCodesMax, errorCodeBytesMax = 128, 32

// countErrors takes so many copies of a reply, or of its beginning. It is small enough to be inlined.
func (m *meter) countErrors(reply []byte, copies int) {
	if len(reply) > 0 && (reply[0] == '-' || reply[0] == '!') {
		m.addErrors(reply, copies)
	}
}

func (m *meter) addErrors(reply []byte, copies int) {
	text := reply[1:]
	if reply[0] == '!' { // Its length comes first.
		_, text, _ = bytes.Cut(text, []byte("\n"))
	}
	text = text[:min(len(text), errorCodeBytesMax)]
	code := text[:max(0, bytes.IndexFunc(text, func(r rune) bool { return r < 'A' || r > 'Z' }))]
	_, known := m.figures.Errors[string(code)]
	if !known && len(code) >= 3 {
		known, _ = m.names.errorCodes.admit(string(code), errorCodesMax)
	}
	if !known {
		code = []byte("ERR")
	}
	m.figures.Errors[string(code)] += uint64(copies)
}

func (f *Figures) add(more *Figures) {
	f.Hits, f.Misses = f.Hits+more.Hits, f.Misses+more.Misses
	f.InputBytes, f.OutputBytes = f.InputBytes+more.InputBytes, f.OutputBytes+more.OutputBytes
	for code, count := range more.Errors {
		f.Errors[code] += count
	}
}

// keyspaceFigures are the fields of INFO that come from leaders. A plain address gives the sums of the nodes'.
var keyspaceFigures = [...]string{"keyspace_hits", "keyspace_misses", "expired_keys"}

type keyspaceSums [len(keyspaceFigures)]RisingSum[string]

// add takes in the INFO of the process with the given id.
func (sums *keyspaceSums) add(id, info string) {
	for i, name := range keyspaceFigures {
		_, rest, _ := strings.Cut(info, "\n"+name+":")
		digits, _, _ := strings.Cut(rest, "\r")
		if count, err := strconv.ParseUint(digits, 10, 64); err == nil {
			sums[i].Note(id, count)
		}
	}
}

func (t task) figuresInfo() string {
	f := t.usageNow()
	var errors uint64
	for _, count := range f.Errors {
		errors += count
	}
	fields := fmt.Sprintf("total_net_input_bytes:%d total_net_output_bytes:%d total_error_replies:%d", f.InputBytes, f.OutputBytes, errors)
	count, _ := t.keyCount()
	ofKeyspace := [len(keyspaceFigures)]uint64{f.Hits, f.Misses, count.Expired}
	for i, name := range keyspaceFigures {
		if t.isPlain() {
			ofKeyspace[i] = t.clusterKeyCount.sums[i].Total()
		}
		fields += fmt.Sprintf(" %s:%d", name, ofKeyspace[i])
	}
	return fields
}

// errorsInfo shows nothing to a user with limits, since a code may be the first word of what another user's script has said.
func (t task) errorsInfo() (fields string) {
	if t.rights.Limits != nil {
		return ""
	}
	errors := t.usageNow().Errors
	for _, code := range slices.Sorted(maps.Keys(errors)) {
		fields += fmt.Sprintf("errorstat_%s:count=%d ", code, errors[code])
	}
	return fields
}

// A RisingSum adds up counters that come and go, and never falls: a dashboard would take that for a restart, and draw a spike.
// It may be used from any goroutine.
type RisingSum[K comparable] struct {
	mu            sync.Mutex
	recent, older map[K]uint64 // These have the last value of each counter.
	total         uint64
}

// countersKept is the size of each generation. A counter that has been forgotten is counted again from 0.
const countersKept = 4096

// Note takes a counter's present value. One that has fallen has begun again.
func (s *RisingSum[K]) Note(counter K, value uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, known := s.recent[counter]
	if !known {
		if last = s.older[counter]; s.recent == nil || len(s.recent) == countersKept {
			s.recent, s.older = map[K]uint64{}, s.recent
		}
	}
	if value < last {
		last = 0
	}
	s.recent[counter], s.total = value, s.total+value-last
}

// Total returns all that the counters have risen by.
func (s *RisingSum[K]) Total() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.total
}
