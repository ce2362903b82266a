package check

import (
	"errors"
	"strconv"
	"strings"

	"github.com/harrowgate/tappet/check/internal/explain"
	"github.com/harrowgate/tappet/history"
)

// Initial is what each key holds before a history, with no expiry. The zero value means that keys are absent.
// Where keys start with different values that are known, record a set of each before all else.
type Initial struct {
	Value history.Value
	Any   bool // each key holds some value of its own, or none
}

// MarshalText spells i as UnmarshalText reads it.
func (i Initial) MarshalText() ([]byte, error) {
	switch {
	case i.Any:
		return []byte("any"), nil
	case i.Value.Present:
		return []byte("value:" + i.Value.Text), nil
	}
	return []byte("absent"), nil
}

// UnmarshalText reads "absent", "any", an integer, or "value:" and a text. A bare word is not a
// value, so that a misspelt "any" is an error.
func (i *Initial) UnmarshalText(text []byte) error {
	value, marked := strings.CutPrefix(string(text), "value:")
	_, notInteger := strconv.ParseInt(value, 10, 64)
	switch {
	case marked || notInteger == nil:
		*i = Initial{Value: history.Some(value)}
	case value == "any" || value == "absent":
		*i = Initial{Any: value == "any"}
	default:
		return errors.New("give absent, any, an integer, or value:TEXT")
	}
	return nil
}

func (i Initial) describe() string {
	switch {
	case i.Any:
		return "What keys start with has no expiry"
	case i.Value.Present:
		return "Keys start as " + explain.Spell(i.Value)
	}
	return "Keys start absent"
}
