package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

var (
	errCondition = errors.New(`"if" must be absent, present, equals or differs`)
	errNoCall    = errors.New(`"call" is missing`)
	errExpect    = errors.New(`"expect" goes with an "if" of equals or differs, and with no other`)
	errTTL       = errors.New(`"ttl_ms" must be positive; leave it out for no expiry`)
)

// Validate returns an error if op makes no sense whatever the store did, or could be read in two ways.
func (op *Op) Validate() error {
	switch {
	case op.Kind.String() == "":
		return errors.New(`"op" must be get, set, del, incr, expire, append or txn`)
	case op.Outcome.String() == "":
		return errors.New(`"outcome" must be ok, refused, failed or unknown`)
	case op.If > IfDiffers:
		return errCondition
	case len(op.Keys) == 0:
		return errors.New(`"keys" must name at least one key`)
	}
	if err := cmp.Or(only(op.given(), fieldsOf[op.Kind], op.Kind.String()), op.validateRequest()); err != nil {
		return err
	}
	firsts := map[string]int{}
	for i := range op.Steps {
		first, seen := firsts[op.Keys[i]]
		if !seen {
			first, firsts[op.Keys[i]] = i, i
		}
		if err := op.validateStep(i, first); err != nil {
			return fmt.Errorf("step %d: %w", i+1, err)
		}
	}
	return op.validateAnswer()
}

// given returns those fields of op that are not zero, and that some Kind lacks.
func (op *Op) given() (given fields) {
	note := func(field fields, is bool) {
		if is {
			given |= field
		}
	}
	note(fieldValues, len(op.Values) > 0)
	note(fieldIf, op.If != Always)
	note(fieldBy, op.By != 0 || op.ByZero)
	note(fieldTTL, op.TTL != 0)
	note(fieldKeepTTL, op.KeepTTL)
	note(fieldApart, op.Apart)
	note(fieldSaw, len(op.Saw) > 0)
	note(fieldSteps, len(op.Steps) > 0)
	return given
}

func (op *Op) validateRequest() error {
	switch {
	case fieldsOf[op.Kind]&fieldValues != 0 && len(op.Values) != len(op.Keys):
		return fmt.Errorf(`"values" must have one value for each of the %d keys, not %d`, len(op.Keys), len(op.Values))
	case op.Kind == Txn && len(op.Steps) != len(op.Keys):
		return fmt.Errorf("a txn must have one step for each of its %d keys, not %d", len(op.Keys), len(op.Steps))
	case op.Expect != "" && !op.If.Compares():
		return errExpect
	case op.TTL < 0:
		return errTTL
	case op.TTL > 0 && op.KeepTTL:
		return errors.New(`"ttl_ms" and "keep_ttl" exclude each other`)
	case op.TTL == 0 && op.Apart:
		return errors.New(`"apart" means nothing without "ttl_ms"`)
	case (op.Kind == Incr || op.Kind == Append) && repeats(op.Keys):
		return fmt.Errorf("%s must not name a key twice", op.Kind)
	}
	return nil
}

func (op *Op) validateAnswer() error {
	shows := len(op.Saw) > 0
	switch {
	case !op.Answered() && shows:
		return fmt.Errorf(`"saw" means nothing when the outcome is %s`, op.Outcome)
	case !op.Answered():
		return nil
	case op.Outcome == Refused && !op.Conditional():
		return errors.New(`only an operation with an "if" can be refused`)
	case op.Return < op.Call:
		return fmt.Errorf(`"return" %d is before "call" %d`, op.Return, op.Call)
	case (shows || op.Kind == Get) && len(op.Saw) != len(op.Keys):
		return fmt.Errorf(`"saw" must have one value for each of the %d keys, not %d`, len(op.Keys), len(op.Saw))
	case shows && op.Kind != Get && repeats(op.Keys):
		return errors.New(`a write with "saw" must not name a key twice`)
	}
	return nil
}

func repeats(keys []string) bool {
	return len(keys) > 1 && len(slices.Compact(slices.Sorted(slices.Values(keys)))) < len(keys)
}
