package front

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
)

// Figures are a loop's totals since the start, which the usual dashboards for Redis draw. Those of several loops add up.
type Figures struct {
	InputBytes, OutputBytes uint64
	Errors                  map[string]uint64 // Error replies, by their codes.
}

// A script can give an error any code. One that is odd, or comes after errorCodesMax others, counts as ERR.
const errorCodesMax, errorCodeBytesMax = 128, 32

// countErrors takes so many copies of a reply, or of its beginning. It is small enough to be inlined.
func (f *Figures) countErrors(reply []byte, copies int) {
	if len(reply) > 0 && (reply[0] == '-' || reply[0] == '!') {
		f.addErrors(reply, copies)
	}
}

func (f *Figures) addErrors(reply []byte, copies int) {
	text := reply[1:]
	if reply[0] == '!' { // Its length comes first.
		_, text, _ = bytes.Cut(text, []byte("\n"))
	}
	text = text[:min(len(text), errorCodeBytesMax)]
	code := text[:max(0, bytes.IndexFunc(text, func(r rune) bool { return r < 'A' || r > 'Z' }))]
	if _, known := f.Errors[string(code)]; len(code) < 3 || !known && len(f.Errors) >= errorCodesMax {
		code = []byte("ERR")
	}
	f.Errors[string(code)] += uint64(copies)
}

func (f *Figures) clone() Figures {
	copied := *f
	copied.Errors = maps.Clone(f.Errors)
	return copied
}

func (t task) figures() (f Figures) {
	t.loop.await(func() { f = t.loop.meter.figures.clone() })
	return f
}

func (t task) figuresInfo() string {
	f := t.figures()
	var errors uint64
	for _, count := range f.Errors {
		errors += count
	}
	fields := fmt.Sprintf("total_net_input_bytes:%d total_net_output_bytes:%d total_error_replies:%d", f.InputBytes, f.OutputBytes, errors)
	return fields
}

func (t task) errorsInfo() (fields string) {
	errors := t.figures().Errors
	for _, code := range slices.Sorted(maps.Keys(errors)) {
		fields += fmt.Sprintf("errorstat_%s:count=%d ", code, errors[code])
	}
	return fields
}
