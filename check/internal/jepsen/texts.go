package jepsen

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"olympos.io/encoding/edn"

	"github.com/harrowgate/tappet/history"
)

// texts spells values, and remembers the first that it could not.
type texts struct{ err error }

// word matches the strings that need no quotes to differ from values of other types.
var word = regexp.MustCompile(`^[a-z]`)

// of keeps apart what Clojure does: 1, 1.0, "1", :a, a and \a.
func (t *texts) of(value any) history.Value {
	switch v := value.(type) {
	case nil:
		return history.Value{}
	case int64, bool, edn.Keyword, *big.Int:
		return history.Some(fmt.Sprint(v))
	case big.Int:
		return history.Some(v.String())
	case float64:
		return history.Some(strconv.FormatFloat(v, 'e', -1, 64))
	case string:
		if !word.MatchString(t.text(v)) || v == "true" || v == "false" {
			v = `"` + v + `"`
		}
		return history.Some(v)
	case edn.Symbol:
		return history.Some("'" + string(v))
	case rune:
		return history.Some(`\` + string(v))
	}
	t.require(false, "a key or value is a collection, which could be meant as one value or as several")
	return history.Value{}
}

func (t *texts) require(holds bool, otherwise string) bool {
	if !holds && t.err == nil {
		t.err = errors.New(otherwise)
	}
	return holds
}

// text takes nil for the empty string.
func (t *texts) text(value any) string {
	text, isText := value.(string)
	t.require(isText || value == nil, "the value of a :get, :put or :append must be a string")
	t.require(!strings.ContainsRune(text, utf8.RuneError), "a string is not valid UTF-8")
	return text
}

func (t *texts) element(value any) string {
	v := t.of(value)
	t.require(v.Present && !strings.Contains(v.Text, " "), "an element of a list must not be nil or hold a space")
	return " " + v.Text
}
