package check

import (
	"cmp"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/harrowgate/tappet/history"
)

// A watermark speaks only for the recorder that wrote it, and each recorder may have a clock of its own.
// So a file or a stream must be the work of one recorder. This file finds out whether it is.

var (
	errJoined = errors.New("a file or a stream must come from one recorder, so give each recorder's file by itself")
	errBelied = fmt.Errorf("this was called before a watermark above it; %w", errJoined)
)

// A sighting is a time, and the line that has it. Its zero value is none.
type sighting struct {
	time int64
	line int
}

// A provenance is what a run of lines shows about who recorded them. Its zero value is that of no lines.
type provenance struct {
	recorder              string   // whom the watermarks name, if anyone
	first, latest         sighting // the first watermark and the greatest
	call                  sighting // the earliest call
	opening, closing, sum uint64   // hashes of the first operation and the last, and the sum of those of all
	ops, counted          int64    // how many operations there are, and how many the greatest watermark says that the recorder has written
}

func provenanceOf(entry history.Entry) provenance {
	switch {
	case entry.Op != nil:
		hash := hashOf(entry.Op)
		return provenance{call: sighting{entry.Op.Call, entry.Line}, opening: hash, closing: hash, sum: hash, ops: 1}
	case entry.Fault != nil:
		return provenance{}
	}
	mark := sighting{entry.Watermark, entry.Line}
	return provenance{recorder: entry.Recorder, first: mark, latest: mark, counted: entry.Ops}
}

var hashSeed = maphash.MakeSeed()

func hashOf(op *history.Op) uint64 {
	var h maphash.Hash
	h.SetSeed(hashSeed)
	maphash.WriteComparable(&h, [...]int64{op.Call, op.Return, int64(op.Client), int64(op.Kind), int64(op.Outcome), op.By})
	for _, words := range [...][]string{op.Keys, op.Values} {
		for _, word := range words {
			h.WriteString(word)
		}
	}
	for _, v := range op.Saw {
		h.WriteString(v.Text)
	}
	return h.Sum64()
}

// add takes in the lines that come next. It fails if one recorder cannot have written both runs.
func (p *provenance) add(file string, next provenance) error {
	if next.call.line != 0 {
		if p.marked() && next.call.time < p.latest.time {
			return &lineError{file, next.call.line, errBelied}
		}
		p.opening, p.closing, p.sum = cmp.Or(p.opening, next.opening), next.closing, p.sum+next.sum
		if p.call.line == 0 || next.call.time < p.call.time {
			p.call = next.call
		}
	}
	p.ops, p.counted = p.ops+next.ops, max(p.counted, next.counted)
	switch {
	case !next.marked():
	case !p.marked():
		p.recorder, p.first, p.latest = next.recorder, next.first, next.latest
	case next.recorder != p.recorder:
		return &lineError{file, next.first.line, fmt.Errorf("this watermark's recorder is %q, and an earlier one's is %q; %w", next.recorder, p.recorder, errJoined)}
	case next.latest.time > p.latest.time:
		p.latest = next.latest
	}
	return nil
}

func (p provenance) marked() bool { return p.first.line != 0 }

// refuseCopies fails if two files have the same operations, or are by one recorder and begin or end alike. Those would count twice.
func refuseCopies(names []string, parts []provenance) error {
	for i, p := range parts {
		isCopy := func(q provenance) bool {
			return p.mayRepeat(q) && p.recorder == q.recorder && (p.sum == q.sum || p.recorder != "")
		}
		if j := slices.IndexFunc(parts[:i], isCopy); j >= 0 {
			return &lineError{names[i], p.call.line, fmt.Errorf("this file repeats the operations of %s; give only one of them", names[j])}
		}
	}
	return nil
}

func (p provenance) mayRepeat(q provenance) bool {
	return p.call.line != 0 && (p.opening == q.opening || p.closing == q.closing)
}

// whyRepeated returns why a group gets no verdict if two files have the same write, or "". To count one write twice could make a fault, or excuse one.
func whyRepeated(r *records) string {
	r.Op(r.Len() - 1)
	lastPart := r.part
	if r.Op(0); r.part == lastPart {
		return ""
	}
	firstPartOf := map[string]int{} // The keys point into the records.
	for i := range r.Len() {
		if op := r.Op(i); !op.Writes() {
			continue
		} else if part, seen := firstPartOf[r.content(i)]; seen && part != r.part {
			return fmt.Sprintf("the write on line %d of file %d is also in file %d, so one may repeat a part of the other; give each operation once", op.Line, r.part+1, part+1)
		} else if r.part != lastPart {
			firstPartOf[r.content(i)] = r.part
		}
	}
	return ""
}

// isContinuedBy reports whether the recorder went on in the next part, as it does when its file is rotated.
func (p provenance) isContinuedBy(next provenance) bool {
	end := p.latest.time
	return p.recorder != "" && next.recorder == p.recorder && next.first.time >= end && next.latest.time > end && (next.call.line == 0 || next.call.time >= end)
}

const whyUncounted = `one recorder's history is in several files, and nothing shows that none is left out; join them, or give its last watermark the number of its "ops"`

// countRotated fails if a recorder with several files has written more operations than those have, or fewer. It reports whether every such recorder has said how many.
func countRotated(names []string, parts []provenance) (allCounted bool, _ error) {
	allCounted = true
	for i, p := range parts {
		var files, ops, counted int64
		for _, q := range parts {
			if p.recorder != "" && q.recorder == p.recorder {
				files, ops, counted = files+1, ops+q.ops, max(counted, q.counted)
			}
		}
		if files > 1 && p.counted > 0 && counted != ops {
			return false, &lineError{names[i], p.latest.line, fmt.Errorf("this recorder wrote %d operations, but its files have %d; give each of them once", counted, ops)}
		}
		allCounted = allCounted && (counted > 0 || !slices.ContainsFunc(parts, p.isContinuedBy))
	}
	return allCounted, nil
}

// whyMiscounted returns why a recorder's only file is not what it wrote, or "". That may be the last of several, or have been edited.
func whyMiscounted(parts []provenance) string {
	for i, p := range parts {
		isSibling := func(q provenance) bool { return p.recorder != "" && q.recorder == p.recorder }
		switch {
		case p.counted == 0 || slices.ContainsFunc(parts[:i], isSibling) || slices.ContainsFunc(parts[i+1:], isSibling):
		case p.counted > p.ops:
			return fmt.Sprintf(`the recorder wrote %d operations, but only %d are here; give all its files, or remove "ops" if some were left out on purpose`, p.counted, p.ops)
		case p.counted < p.ops && p.latest.time == history.End:
			return fmt.Sprintf(`the recorder wrote %d operations, but %d are here; remove the lines that were saved twice, or remove "ops" if some were added on purpose`, p.counted, p.ops)
		}
	}
	return ""
}

// completeUntil returns the time up to which every part is complete. A part with no watermark is taken to be whole.
func completeUntil(parts []provenance) int64 {
	var least int64 = history.End
	for _, p := range parts {
		if p.marked() && !slices.ContainsFunc(parts, p.isContinuedBy) {
			least = min(least, p.latest.time)
		}
	}
	return least
}

// doubt returns why a refutation may not be the store's fault, or "" if it is.
//
// Where watermarks name no recorder, the one that wrote the first may have died with a write in flight,
// and another may have written the rest. That write would be missing, and could explain anything later.
func (c *checker) doubt(r *refutation, parts ...provenance) string {
	if why := whyMiscounted(parts); why != "" {
		return why
	}
	_, to := r.window(r.core)
	mayLackAWrite := func(p provenance) bool {
		return p.recorder == "" && p.first.time < p.latest.time && to >= earlier(p.first.time, c.ClockError)
	}
	if c.OneRecorder || !slices.ContainsFunc(parts, mayLackAWrite) {
		return ""
	}
	return "no order explains " + r.lines() + `, but the watermarks name no "recorder", so these may be the joined files of several, ` +
		"one of which died with a write in flight; if they are not, give --one-recorder"
}
