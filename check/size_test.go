package check_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/history"
)

func sales(seats int) (ops []history.Op) {
	for i := range int64(seats) {
		ops = append(ops, history.Op{Kind: history.Set, Keys: []string{fmt.Sprint("seat:", i)}, Values: []string{"sold"}, Call: 2 * i, Return: 2*i + 1, Outcome: history.OK})
	}
	return ops
}

// B844.
func TestKeysCountTowardsTheMemoryLimit(t *testing.T) {
	if r, err := check.Ops(t.Context(), sales(100_000), check.Options{MemoryBytesMax: 4 << 20}); err != nil || !strings.Contains(r.String(), "too many keys") {
		t.Errorf("%v, %v", r, err)
	}
}

// B844.
func TestAStreamOfLargeValuesMayBeLongerThanTheMemoryLimit(t *testing.T) {
	var lines bytes.Buffer
	for i := range 300 {
		value := fmt.Sprint(i, strings.Repeat("x", 64<<10))
		fmt.Fprintf(&lines, `{"op":"set","keys":["a"],"values":["%s"],"call":%d1,"return":%[2]d2,"outcome":"ok"}
{"op":"get","keys":["a"],"saw":["%[1]s"],"call":%d3,"return":%[2]d4,"outcome":"ok"}
{"recorder":"r","watermark":%[2]d5}
`, value, i+1)
	}
	lines.WriteString(lastMark)
	if r, err := check.Follow(t.Context(), "-", &lines, check.Options{MemoryBytesMax: 16 << 20}); err != nil || r.Verdict != check.Valid {
		t.Errorf("%v, %v", r, err)
	}
}

// B846.
func TestACounterIsDecidedThoughNoAdditionSaysWhatItMade(t *testing.T) {
	for _, c := range []struct{ ops, clients, unknownPercent int64 }{{5000, 200, 0}, {10_000, 10, 5}} {
		dice, count := rand.New(rand.NewPCG(1, 2)), int64(0)
		var ops []history.Op
		for i := range c.ops {
			at := 1000 * (c.clients + i)
			op := history.Op{Kind: history.Get, Keys: []string{"n"}, Call: at - dice.Int64N(500*c.clients), Return: at + dice.Int64N(500*c.clients), Outcome: history.OK}
			if count > 0 && dice.IntN(10) < 7 {
				op.Saw = []history.Value{history.Some(fmt.Sprint(count))}
			} else if op.Kind, op.By = history.Incr, 1+dice.Int64N(5); dice.Int64N(100) < c.unknownPercent {
				op.Outcome, op.Return = history.Unknown, 0
			}
			count, ops = count+op.By, append(ops, op)
		}
		if r, err := check.Ops(t.Context(), ops, check.Options{MemoryBytesMax: 256 << 20}); err != nil || r.Verdict != check.Valid {
			t.Fatalf("%+v: %v, %v", c, r, err)
		}
	}
}
