package history

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"
)

// fields is a set of the names that a line can have.
type fields uint32

const (
	fieldClient fields = 1 << iota
	fieldOp
	fieldKeys
	fieldValues
	fieldIf
	fieldExpect
	fieldBy
	fieldTTL
	fieldKeepTTL
	fieldApart
	fieldCall
	fieldReturn
	fieldOutcome
	fieldSaw
	fieldSteps
	fieldKey
	fieldValue
	fieldWatermark
	fieldFault
	fieldRecorder
	fieldEpoch
	fieldOps
)

var fieldNames = []string{
	"client", "op", "keys", "values", "if", "expect", "by", "ttl_ms", "keep_ttl", "apart", "call", "return", "outcome", "saw",
	"steps", "key", "value", "watermark", "fault", "recorder", "epoch", "ops",
}

// first returns the name of a field in the set.
func (f fields) first() string { return fieldNames[bits.TrailingZeros32(uint32(f))] }

const (
	fieldsOfAll    = fieldClient | fieldOp | fieldKeys | fieldCall | fieldReturn | fieldOutcome | fieldSaw
	fieldsOfWrites = fieldsOfAll | fieldIf | fieldExpect
)

// fieldsOf has the fields that mean something for each Kind.
var fieldsOf = []fields{
	Get:    fieldsOfAll,
	Set:    fieldsOfWrites | fieldValues | fieldTTL | fieldKeepTTL | fieldApart,
	Del:    fieldsOfWrites,
	Incr:   fieldsOfWrites | fieldBy,
	Expire: fieldsOfWrites | fieldTTL | fieldApart,
	Append: fieldsOfWrites | fieldValues,
	Txn:    fieldsOfAll&^(fieldKeys|fieldSaw) | fieldSteps,
}

// object calls read for each field of an object, and returns those for which it reported a value.
// A field that is skipped or overwritten could be the one that shows a fault, so both are errors.
func (s *scanner) object(read func(fields) bool) (given fields) {
	var named fields
	for more := s.open('{', '}'); more; more = s.next('}') {
		name := s.string()
		s.expect(':')
		if strings.HasPrefix(name, "x_") {
			s.skip()
			continue
		}
		i := slices.Index(fieldNames, name)
		if i < 0 {
			s.fail(`there is no field %q; begin a name of your own with "x_"`, name)
			break
		}
		field := fields(1) << i
		if named&field != 0 {
			s.fail("%q is given twice", name)
		} else if read(field) {
			given |= field
		}
		named |= field
	}
	return given
}

// UnmarshalJSON reads one line of a history.
func (op *Op) UnmarshalJSON(line []byte) error {
	*op = Op{}
	entry, err := Parse(string(line), op)
	if err == nil && entry.Op == nil {
		return errors.New("the line is not an operation")
	}
	return err
}

// NoClient is the Client of an operation whose client is not known by a number.
const NoClient = -1

// An Entry is one line of a history: an operation, a fault, or else a watermark.
type Entry struct {
	Op        *Op
	Fault     *Fault
	Watermark int64
	Recorder  string // who wrote the watermark, if it says
	Epoch     int64  // the Unix time in nanoseconds at which that recorder's clock showed 0, or 0 if it does not say
	Ops       int64  // how many operations that recorder has written in all, or 0 if it does not say
	Line      int    // for the reader of a file to fill in
}

// Parse reads one line. It reuses op's slices and points its strings into line, so that it allocates nothing.
func Parse(line string, op *Op) (entry Entry, err error) {
	*op = Op{Keys: op.Keys[:0], Values: op.Values[:0], Saw: op.Saw[:0], Steps: op.Steps[:0]}
	var fault string
	s := scanner{text: line}
	given := s.object(func(field fields) bool {
		switch {
		case s.accept("null"):
			return false
		case field == fieldWatermark:
			entry.Watermark = s.integer()
		case field == fieldRecorder:
			entry.Recorder = strings.Clone(s.string())
		case field == fieldEpoch:
			entry.Epoch = s.integer()
		case field == fieldOps:
			entry.Ops = s.integer()
		case field == fieldFault:
			fault = s.string()
		default:
			op.read(&s, field)
		}
		return true
	})
	s.end()
	switch {
	case s.err != nil:
		return entry, s.err
	case given&fieldWatermark != 0:
		return entry, only(given, fieldWatermark|fieldRecorder|fieldEpoch|fieldOps, "a watermark")
	case given&fieldFault != 0 && given&fieldCall == 0:
		return entry, errNoCall
	case given&fieldFault != 0:
		entry.Fault = &Fault{strings.Clone(fault), op.Call, math.MaxInt64}
		if given&fieldReturn != 0 {
			entry.Fault.End = op.Return
		}
		return entry, only(given, fieldFault|fieldCall|fieldReturn, "a fault")
	}
	return Entry{Op: op}, op.complete(given)
}

func (op *Op) read(s *scanner, field fields) {
	switch field {
	case fieldClient:
		if c := s.peek(); c == '-' || c >= '0' && c <= '9' {
			op.Client = int(s.integer())
		} else {
			op.Client = NoClient
			s.skip()
		}
	case fieldOp:
		op.Kind = Kind(s.oneOf("op", kindNames))
	case fieldKeys:
		op.Keys = s.strings(op.Keys)
	case fieldValues:
		op.Values = s.strings(op.Values)
	case fieldIf:
		op.If = s.condition()
	case fieldExpect:
		op.Expect = s.string()
	case fieldBy:
		op.By = s.integer()
		op.ByZero = op.By == 0
	case fieldTTL:
		op.TTL = time.Duration(min(max(s.integer(), 0), math.MaxInt64/1_000_000)) * time.Millisecond
	case fieldKeepTTL:
		op.KeepTTL = s.boolean()
	case fieldApart:
		op.Apart = s.boolean()
	case fieldCall:
		op.Call = s.integer()
	case fieldReturn:
		op.Return = s.integer()
	case fieldOutcome:
		op.Outcome = Outcome(s.oneOf("outcome", outcomeNames))
	case fieldSaw:
		for more := s.open('[', ']'); more; more = s.next(']') {
			op.Saw = append(op.Saw, s.value())
		}
	case fieldSteps:
		for more := s.open('[', ']'); more; more = s.next(']') {
			key, step := s.step()
			op.Keys, op.Steps = append(op.Keys, key), append(op.Steps, step)
		}
	default:
		s.skip() // no operation has it, as complete will say
	}
}

func (s *scanner) condition() Condition {
	if s.accept(`"none"`) {
		return Always
	}
	return Condition(s.oneOf("if", conditionNames))
}

// complete checks what only the line can tell: a missing field from one that is zero.
func (op *Op) complete(given fields) error {
	has := func(field fields) bool { return given&field != 0 }
	if !has(fieldOp) {
		return errors.New(`"op" is missing`)
	}
	if err := only(given, fieldsOf[op.Kind], op.Kind.String()); err != nil {
		return err
	}
	if op.Kind == Expire && has(fieldTTL) {
		op.TTL = max(op.TTL, 1) // as in Redis, 0 means at once, not never
	}
	switch {
	case !has(fieldCall):
		return errNoCall
	case !has(fieldReturn) && op.Answered():
		return fmt.Errorf(`"return" is missing, though the outcome is %s`, op.Outcome)
	case has(fieldExpect) != op.If.Compares():
		return errExpect
	case has(fieldTTL) && op.TTL == 0:
		return errTTL
	}
	return op.Validate()
}

func only(given, allowed fields, what string) error {
	if extra := given &^ allowed; extra != 0 {
		return fmt.Errorf("%q means nothing for %s", extra.first(), what)
	}
	return nil
}
