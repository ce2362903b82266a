package lua

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

func TestATableHoldsWhatAMapWould(t *testing.T) {
	env, m := bareEnvironment(), NewMachine(nil)
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		span := 1 << random.IntN(9)
		_, err := m.Run(env, time.Minute, func() {
			table, model := m.NewTable(random.IntN(4), random.IntN(3)), map[any]Value{}
			for step := range 600 {
				n := random.IntN(span)
				key := []any{float64(n), float64(n), float64(table.Len() + 1), float64(table.Len()), float64(n) / -2, fmt.Sprint("k", n)}[random.IntN(6)]
				if model[key] = Int(step); random.IntN(3) == 0 {
					delete(model, key)
				}
				m.RawSet(table, valueOf(key), model[key])
				if why := differs(m, table, model); why != "" {
					t.Fatalf("seed %d, step %d: %s", seed, step, why)
				}
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

func valueOf(key any) Value {
	if n, ok := key.(float64); ok {
		return Number(n)
	}
	return String(key.(string))
}

func differs(m *Machine, table *Table, model map[any]Value) (why string) {
	for key, want := range model {
		if m.RawGet(table, valueOf(key)) != want {
			return fmt.Sprint("it has lost ", key)
		}
	}
	items := 0
	for range m.Items(table) {
		items++
	}
	list, whole := table.List()
	switch n := table.Len(); {
	case items != len(model), whole && len(list) != items:
		return fmt.Sprintf("it has %d items and a list of %d, and not %d", items, len(list), len(model))
	case n > 0 && table.At(n).IsNil() || !table.At(n+1).IsNil():
		return fmt.Sprint("its length is given as ", n)
	}
	return ""
}
