package lua

import (
	"testing"
	"time"
)

// bareEnvironment has only what the machine itself provides.
func bareEnvironment() *Environment {
	return NewEnvironment("test", map[string]Value{"string": ReadOnlyTable(nil, nil).Value()})
}

// runBy runs a script that is allowed 100 ms, by a clock that moves on by gap(n) before its nth reading.
func runBy(t *testing.T, source string, gap func(n int) time.Duration) (passed time.Duration, readings int, err error) {
	env := bareEnvironment()
	program, err := Compile(source, env)
	if err != nil {
		t.Fatal(err)
	}
	m := NewMachine(nil)
	m.meter.clock = func() time.Duration {
		readings++
		passed += gap(readings)
		return passed
	}
	_, err = m.Run(env, 100*time.Millisecond, func() { m.Apply(program.Main()) })
	return passed, readings, err
}

func TestAFewStallsOfAnyLengthStopNoScript(t *testing.T) {
	for first := range 30 {
		_, readings, err := runBy(t, `for i = 1, 1e6 do end`, func(n int) time.Duration {
			if first <= n && n < first+6 {
				return time.Hour
			}
			return time.Microsecond
		})
		if err != nil || readings < first+6 {
			t.Fatalf("with stalls from reading %d of %d: %v", first, readings, err)
		}
	}
}

func TestAScriptOnAStarvedNodeEndsLongBeforeAnElection(t *testing.T) {
	passed, _, err := runBy(t, "while true do end", func(n int) time.Duration {
		if n%1000 == 0 { // It gets a tenth of a core, in slices of 3 ms.
			return 27 * time.Millisecond
		}
		return 3 * time.Microsecond
	})
	if err != ErrTime || passed > 200*time.Millisecond {
		t.Errorf("it ended with %v after %v", err, passed)
	}
}

func TestLongStallsDoNotAddUpToAnElection(t *testing.T) {
	passed, _, err := runBy(t, "while true do end", func(n int) time.Duration {
		if n%1000 == 0 {
			return 70 * time.Millisecond
		}
		return 3 * time.Microsecond
	})
	if err != ErrTime || passed > 250*time.Millisecond {
		t.Errorf("it ended with %v after %v", err, passed)
	}
}
