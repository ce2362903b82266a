package sandbox

import (
	"testing"
	"time"
)

var driver = NewLibrary("return function(script) script() end")

// runBy runs a script that is allowed 100 ms, by a clock that moves on by gap(n) before its nth reading.
func runBy(t *testing.T, source string, gap func(n int) time.Duration) (passed time.Duration, err error) {
	program, err := Compile(source)
	if err != nil {
		t.Fatal(err)
	}
	s, readings := New(), 0
	main := s.Install(driver, nil)
	s.watch.clock = func() time.Duration {
		readings++
		passed += gap(readings)
		return passed
	}
	_, err = s.Run(main, program, nil, nil, 100*time.Millisecond)
	return passed, err
}

func TestAFewStallsOfAnyLengthStopNoScript(t *testing.T) {
	const source = `for i = 1, 10 do for word in ("a (b) c"):gmatch("%b()") do word:gsub("%a+", string.upper) end end`
	for first := range 30 {
		_, err := runBy(t, source, func(n int) time.Duration {
			if first <= n && n < first+6 {
				return time.Hour
			}
			return time.Microsecond
		})
		if err != nil {
			t.Fatalf("with stalls from reading %d: %v", first, err)
		}
	}
}

func TestAScriptOnAStarvedNodeEndsLongBeforeAnElection(t *testing.T) {
	passed, err := runBy(t, "while true do end", func(n int) time.Duration {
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
	passed, err := runBy(t, "while true do end", func(n int) time.Duration {
		if n%1000 == 0 {
			return 70 * time.Millisecond
		}
		return 3 * time.Microsecond
	})
	if err != ErrTime || passed > 250*time.Millisecond {
		t.Errorf("it ended with %v after %v", err, passed)
	}
}
