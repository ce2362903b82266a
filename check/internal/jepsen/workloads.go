package jepsen

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"olympos.io/encoding/edn"

	"github.com/harrowgate/tappet/history"
)

// knownFields are those that an :invoke or an :ok may have. Any other could change its meaning.
var knownFields = []string{"process", "type", "f", "value", "key", "index", "time", "node", "op-index", "debug"}

// soleKey is the key of a history that names none.
const soleKey = "register"

// families has the workload of each :f. Several have :read.
var families = map[edn.Keyword]string{
	"write": "register", "cas": "register", "add": "counter", "acquire": "mutex", "release": "mutex",
	"get": "text", "put": "text", "append": "text", "txn": "transaction",
}

var initials = map[string]history.Value{"counter": history.Some("0"), "text": history.Some("")}

// A workload remembers what a history is of, and how it names its keys. Neither may change.
type workload struct {
	family, naming string
	reads          bool
}

// translate returns what an :invoke or an :ok asks for, and what it saw.
func (w *workload) translate(e event) (history.Op, error) {
	for _, name := range slices.Sorted(maps.Keys(e)) {
		if e[name] != nil && !slices.Contains(knownFields, name) && !strings.HasPrefix(name, "x_") {
			return history.Op{}, fmt.Errorf("the meaning of :%s is not known; remove it, or begin its name with x_", name)
		}
	}
	f, _ := e["f"].(edn.Keyword)
	if (e["f"] == nil || f == "read" || f == "write") && isTransaction(e["value"]) {
		f = "txn"
	}
	family, known := families[f]
	switch {
	case f == "read":
		w.reads = true
	case !known && e["f"] == nil:
		return history.Op{}, errors.New(":f is missing")
	case !known:
		return history.Op{}, fmt.Errorf(":f is %v, but must be :read, :write, :cas, :add, :acquire, :release, :get, :put, :append or :txn", e["f"])
	case w.family != "" && w.family != family:
		return history.Op{}, fmt.Errorf("%s is for a %s, but earlier events are for a %s", f, family, w.family)
	default:
		w.family = family
	}
	if w.reads && !slices.Contains([]string{"", "register", "counter"}, w.family) {
		return history.Op{}, fmt.Errorf("a %s has no :read", w.family)
	}
	key, value, err := w.splitKey(e, f)
	if err != nil {
		return history.Op{}, err
	}
	var t texts
	if f == "txn" {
		op := t.transaction(key, value, e["type"] == edn.Keyword("invoke"))
		return op, t.err
	}
	op := t.single(f, value)
	op.Keys = []string{soleKey}
	if key != nil {
		op.Keys[0] = t.of(key).Text
	}
	return op, t.err
}

func (t *texts) single(f edn.Keyword, value any) (op history.Op) {
	switch f {
	case "read":
		op.Kind, op.Saw = history.Get, []history.Value{t.of(value)}
	case "write":
		write(&op, t.of(value))
	case "cas":
		pair, _ := value.([]any)
		if !t.require(len(pair) == 2, "the value of a :cas must be [old new]") {
			break
		}
		op.If = history.IfAbsent
		if old := t.of(pair[0]); old.Present {
			op.If, op.Expect = history.IfEquals, old.Text
		}
		write(&op, t.of(pair[1]))
	case "add":
		by, isInteger := value.(int64)
		t.require(isInteger, "the value of an :add must be an integer")
		op.Kind, op.By, op.ByZero = history.Incr, by, by == 0
	case "acquire":
		op.Kind, op.If, op.Values = history.Set, history.IfAbsent, []string{"held"}
	case "release":
		op.Kind, op.If = history.Del, history.IfPresent
	case "get":
		op.Kind, op.Saw = history.Get, []history.Value{history.Some(t.text(value))}
	case "put":
		op.Kind, op.Values = history.Set, []string{t.text(value)}
	case "append":
		op.Kind, op.Values = history.Append, []string{t.text(value)}
	}
	t.require(families[f] != "mutex" || value == nil, "a mutex has no value; if this names one of several, put it in :key")
	return op
}

// isTransaction reports whether a value is a list of steps. Elle takes that for a transaction whatever its :f is.
func isTransaction(value any) bool {
	steps, _ := value.([]any)
	return len(steps) > 0 && !slices.ContainsFunc(steps, func(step any) bool {
		words, _ := step.([]any)
		return len(words) < 2 || !slices.Contains([]string{"r", "w", "append"}, stepName(words[0]))
	})
}

func stepName(f any) string { return strings.TrimPrefix(fmt.Sprint(f), ":") }

// transaction takes a list of [f key value]. A list becomes a text, with a space before each element.
func (t *texts) transaction(system, value any, invoked bool) history.Op {
	op := history.Op{Kind: history.Txn}
	steps, _ := value.([]any)
	for _, step := range steps {
		words, _ := step.([]any)
		if invoked && len(words) == 2 && stepName(words[0]) == "r" {
			words = append(words, nil)
		}
		if !t.require(len(words) == 3 && words[1] != nil, "a step of a :txn must be [f key value]") {
			break
		}
		key := t.of(words[1]).Text
		if system != nil {
			key = t.element(system)[1:] + t.element(words[1])
		}
		op.Keys, op.Steps = append(op.Keys, key), append(op.Steps, t.step(words[0], words[2]))
	}
	return op
}

func (t *texts) step(f, value any) history.Step {
	list, isList := value.([]any)
	switch name := stepName(f); {
	case name == "append":
		return history.Step{Kind: history.Append, Value: t.element(value)}
	case (name == "w" || name == "write") && value == nil:
		return history.Step{Kind: history.Del}
	case name == "w" || name == "write":
		return history.Step{Kind: history.Set, Value: t.of(value).Text}
	case !t.require(name == "r" || name == "read", "a step of a :txn must be :r, :w or :append"):
	case !isList:
		return history.Step{Kind: history.Get, Saw: t.of(value), Shown: true}
	}
	var text strings.Builder
	for _, element := range list {
		text.WriteString(t.element(element))
	}
	return history.Step{Kind: history.Get, Saw: history.Value{Text: text.String(), Present: len(list) > 0}, Shown: true}
}

func write(op *history.Op, v history.Value) {
	op.Kind = history.Del
	if v.Present {
		op.Kind, op.Values = history.Set, []string{v.Text}
	}
}

// splitKey finds an event's key in :key, or in a value of [key value]. It is nil if there is none.
func (w *workload) splitKey(e event, f edn.Keyword) (key, value any, err error) {
	key, value = e["key"], e["value"]
	pair, _ := value.([]any)
	wrapped := len(pair) == 2
	if wrapped && (f == "cas" || f == "txn") {
		wrapped = !isList(pair[0]) && isList(pair[1])
	}
	naming := "no key"
	switch {
	case key != nil:
		naming = ":key"
	case wrapped:
		key, value, naming = pair[0], pair[1], "a value of [key value]"
		asks := e["type"] == edn.Keyword("invoke") && f == "read"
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

func isList(value any) bool {
	_, is := value.([]any)
	return is
}
