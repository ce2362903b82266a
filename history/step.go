package history

import (
	"errors"
	"fmt"
	"strconv"
)

const fieldsOfSteps = fieldOp | fieldKey | fieldIf | fieldExpect | fieldSaw

// stepFieldsOf has the fields of each Kind that a step of a Txn can be.
var stepFieldsOf = map[Kind]fields{
	Get: fieldsOfSteps, Del: fieldsOfSteps, Incr: fieldsOfSteps | fieldBy,
	Set: fieldsOfSteps | fieldValue, Append: fieldsOfSteps | fieldValue,
}

var (
	errStepKind = errors.New(`a step's "op" must be get, set, del, incr or append`)
	errStepNull = errors.New(`in this step, "saw":null could mean that the key was absent, or that it was not looked at; write [null], or leave it out`)
)

// mustShow reports whether a step is there for what it saw, so that a null cannot be a field left out.
func (step Step) mustShow() bool { return step.Kind == Get && step.If == Always }

func (s *scanner) step() (key string, step Step) {
	var bareNull bool
	given := s.object(func(field fields) bool {
		switch {
		case field == fieldSaw:
			listed := s.accept("[")
			step.Saw, step.Shown = s.value(), true
			if bareNull = !listed && !step.Saw.Present; listed {
				s.expect(']')
			}
		case s.accept("null"):
			return false
		case field == fieldOp:
			step.Kind = Kind(s.oneOf("op", kindNames))
		case field == fieldKey:
			key = s.string()
		case field == fieldValue:
			step.Value = s.string()
		case field == fieldIf:
			step.If = s.condition()
		case field == fieldExpect:
			step.Expect = s.string()
		case field == fieldBy:
			step.By = s.integer()
		default:
			s.skip()
		}
		return true
	})
	allowed, isStep := stepFieldsOf[step.Kind]
	missing := allowed & (fieldKey | fieldValue) &^ given
	switch err := only(given, allowed, "a step"); {
	case !isStep:
		s.fail("%w", errStepKind)
	case err != nil:
		s.fail("%w that is a %s", err, step.Kind)
	case missing != 0:
		s.fail("a step's %q is missing", missing.first())
	case (given&fieldExpect != 0) != step.If.Compares():
		s.fail("%w", errExpect)
	case bareNull && !step.mustShow():
		s.fail("%w", errStepNull)
	case step.Kind == Incr && given&fieldBy == 0:
		step.By = 1
	}
	return key, step
}

func (op *Op) appendSteps(b []byte) []byte {
	b = append(b, '[')
	for i, step := range op.Steps {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendString(append(b, `{"op":`...), step.Kind.String())
		b = appendString(append(b, `,"key":`...), op.Keys[i])
		if stepFieldsOf[step.Kind]&fieldValue != 0 || step.Value != "" {
			b = appendString(append(b, `,"value":`...), step.Value)
		}
		if step.Kind == Incr || step.By != 0 {
			b = strconv.AppendInt(append(b, `,"by":`...), step.By, 10)
		}
		b = appendCondition(b, step.If, step.Expect)
		if step.Saw.Present || step.Shown && step.mustShow() {
			b = appendValue(append(b, `,"saw":`...), step.Saw)
		} else if step.Shown {
			b = append(b, `,"saw":[null]`...)
		}
		b = append(b, '}')
	}
	return append(b, ']')
}

// validateStep is also given the place of the first step on the same key.
func (op *Op) validateStep(i, first int) error {
	step := op.Steps[i]
	allowed, isStep := stepFieldsOf[step.Kind]
	switch {
	case !isStep:
		return errStepKind
	case step.If > IfDiffers:
		return errCondition
	case step.Value != "" && allowed&fieldValue == 0:
		return fmt.Errorf(`"value" means nothing for %s`, step.Kind)
	case (step.By != 0) != (step.Kind == Incr):
		return errors.New(`an incr needs a "by" other than 0, and nothing else has one`)
	case step.Expect != "" && !step.If.Compares():
		return errExpect
	case step.Saw.Present && !step.Shown:
		return errors.New("it has Saw without Shown")
	case step.Shown && op.Outcome != OK:
		return fmt.Errorf(`"saw" means nothing when the outcome is %s`, op.Outcome)
	case !step.Shown && op.Outcome == OK && step.mustShow():
		return errors.New(`a get needs "saw", unless it is only there for its "if"`)
	case first < i && step.If != Always:
		return errors.New(`only the first step on a key may have an "if"`)
	case first < i && (step.Kind == Incr || op.Steps[first].Kind == Incr):
		return errors.New("an incr must be the only step on its key")
	}
	return nil
}
