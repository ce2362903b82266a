package jepsen

import (
	"errors"
	"fmt"
	"maps"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"olympos.io/encoding/edn"

	"github.com/harrowgate/tappet/history"
)

// knownFields are those that an :invoke or an :ok may have. Any other could change its meaning.
var knownFields = []string{"process", "type", "f", "value", "key", "index", "time", "node"}

// soleKey is the key of a history that names none.
const soleKey = "register"

// A workload remembers how a history names its keys, which must not change.
type workload struct{ naming string }

// translate returns what an :invoke or an :ok asks for, and what it saw.
func (w *workload) translate(e event) (history.Op, error) {
	for _, name := range slices.Sorted(maps.Keys(e)) {
		if !slices.Contains(knownFields, name) && !strings.HasPrefix(name, "x_") {
			return history.Op{}, fmt.Errorf("the meaning of :%s is not known; remove it, or begin its name with x_", name)
		}
	}
	f, _ := e["f"].(edn.Keyword)
	key, value, err := w.splitKey(e, f == "cas")
	if err != nil {
		return history.Op{}, err
	}
	var t texts
	op := history.Op{Keys: []string{t.of(key).Text}}
	if key == nil {
		op.Keys[0] = soleKey
	}
	switch f {
	case "read":
		op.Kind, op.Saw = history.Get, []history.Value{t.of(value)}
	case "write":
		write(&op, t.of(value))
	case "cas":
		pair, _ := value.([]any)
		if len(pair) != 2 {
			return op, errors.New("the value of a :cas must be [old new]")
		}
		op.If = history.IfAbsent
		if old := t.of(pair[0]); old.Present {
			op.If, op.Expect = history.IfEquals, old.Text
		}
		write(&op, t.of(pair[1]))
	default:
		return op, fmt.Errorf(":f is %v, but only :read, :write and :cas can be checked", e["f"])
	}
	return op, t.err
}

func write(op *history.Op, v history.Value) {
	op.Kind = history.Del
	if v.Present {
		op.Kind, op.Values = history.Set, []string{v.Text}
	}
}

// splitKey finds an event's key in :key, or in a value of [key value]. It is nil if there is none.
func (w *workload) splitKey(e event, valueIsPair bool) (key, value any, err error) {
	key, value = e["key"], e["value"]
	pair, _ := value.([]any)
	wrapped := len(pair) == 2
	if wrapped && valueIsPair {
		_, wrapped = pair[1].([]any)
	}
	naming := "no key"
	switch {
	case key != nil:
		naming = ":key"
	case wrapped:
		key, value, naming = pair[0], pair[1], "a value of [key value]"
		asks := e["type"] == edn.Keyword("invoke") && e["f"] == edn.Keyword("read")
		if key == nil || asks && value != nil {
			return nil, nil, errors.New("this may be a register that holds a pair; a read of one of several registers is invoked with [key nil]")
		}
	}
	if w.naming != "" && w.naming != naming {
		return nil, nil, fmt.Errorf("this event has %s, but earlier ones have %s", naming, w.naming)
	}
	w.naming = naming
	return key, value, nil
}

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
		if !word.MatchString(v) || v == "true" || v == "false" {
			v = `"` + v + `"`
		}
		return history.Some(v)
	case edn.Symbol:
		return history.Some("'" + string(v))
	case rune:
		return history.Some(`\` + string(v))
	}
	if t.err == nil {
		t.err = errors.New("a key or value is a collection, which could be meant as one value or as several")
	}
	return history.Value{}
}
