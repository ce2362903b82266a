package check_test

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/check/internal/explain"
	"github.com/harrowgate/tappet/history"
)

// claim matches what an argument says that an operation found or left. The key may be that of the sentence or the one before.
var claim = regexp.MustCompile(`(?:"(\w)" (?:starts as|the text) (?s:.*?))?((?:\(\w+\) and )?\(\w+\)) (?:both )?(found|left) (?:"(\w)" as |it as )?(absent or "0"|absent|"[^"]*")[,.]`)

// Each such claim is held to the model of a store: whatever start gives the operation its answer must fit the claim.
func TestAnArgumentSaysOnlyWhatTheAnswersShow(t *testing.T) {
	t.Parallel()
	eachSeed(t, 20_000, func(seed uint64) (bool, error) {
		ops, initial := randomHistory(seed)
		result, _ := check.Ops(t.Context(), ops, check.Options{Initial: initial})
		var key string
		for _, m := range claim.FindAllStringSubmatch(strings.Join(result.Argument, "\n"), -1) {
			if named := m[1] + m[4]; named != "" {
				key = named
			}
			for mark := range strings.SplitSeq(m[2], " and ") {
				for _, held := range whatFits(quoted(result, mark), key, m[3] == "left") {
					if !slices.Contains(strings.Split(m[5], " or "), held) {
						return true, fmt.Errorf("%s may have %s %s:\n%s\n%s", mark, m[3], held, dump(ops), result)
					}
				}
			}
		}
		return key != "", nil
	})
}

func quoted(result check.Result, mark string) history.Op {
	if n, err := strconv.Atoi(strings.Trim(mark, "()")); err == nil {
		return result.Core[n-1].Op
	}
	return result.Sources[mark[1]-'a'].Op
}

// whatFits runs op from many starts, and spells what the key held before, or after, each run that gave op's answer.
func whatFits(op history.Op, key string, afterwards bool) (held []string) {
	values := append([]history.Value{{}, history.Some("other")}, op.Saw...)
	for n := -3; n <= 3; n++ {
		values = append(values, history.Some(strconv.Itoa(n)))
	}
	var others world
	for i := len(op.Keys) - 1; i >= 0; i-- {
		values = append(values, op.Step(i).Saw, history.Some(op.Step(i).Expect))
		others.values[keyIndex(op.Keys[i])] = op.Step(i).Saw
	}
	for _, v := range values {
		before := others
		before.values[keyIndex(key)] = v
		after, answer := before.run(op)
		fits := answer.Outcome == op.Outcome
		for i := range op.Keys {
			fits = fits && (!op.Step(i).Shown || answer.Step(i).Saw == op.Step(i).Saw)
		}
		if afterwards {
			v = after.values[keyIndex(key)]
		}
		if fits {
			held = append(held, explain.Spell(v))
		}
	}
	return held
}

func TestSentencesThatWereOnceFalse(t *testing.T) {
	for _, c := range []struct{ text, untrue string }{
		{`{"op":"incr","keys":["a"],"if":"equals","expect":"","saw":[null],"call":3,"return":3,"outcome":"refused"}
		{"op":"incr","keys":["a"],"saw":["1"],"call":4,"return":8,"outcome":"ok"}
		{"op":"expire","keys":["a"],"if":"absent","ttl_ms":3,"call":7,"return":10,"outcome":"ok"}
		{"op":"incr","keys":["a"],"saw":["1"],"call":7,"return":13,"outcome":"ok"}`, `found "0"`},
		{`{"client":"c1","op":"get","keys":["a"],"saw":["x"],"call":1,"return":2,"outcome":"ok"}`, "Client 0"},
	} {
		got := said(check.Files(t.Context(), []string{writeFile(t, t.TempDir(), "h", c.text)}, unhurried))
		if !strings.HasPrefix(got, "invalid") || strings.Contains(got, c.untrue) {
			t.Error(got)
		}
	}
}
