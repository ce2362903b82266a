package lua

import (
	"errors"
	"time"
)

const (
	// HeapBytesMax bounds a run's live data. The process may use a few times as much.
	HeapBytesMax = 16 << 20
	// StringBytesMax bounds one string, and so the work of one instruction.
	StringBytesMax = 1 << 20
	// DepthMax bounds nested calls, and the nesting of what a native walks.
	DepthMax = 6000
	// ValuesMax bounds a coroutine's stack, which must have room for all the arguments that a command may have.
	ValuesMax = 160 << 10
	// reentriesMax bounds the calls that pass through Go, as pcall and metamethods do. It is Lua's own limit.
	reentriesMax = 200
)

// A script cannot catch these errors.
var (
	ErrTime   = errors.New("ERR the script ran out of time, and changed nothing")
	ErrMemory = errors.New("ERR the script ran out of memory, of which it has 16 MiB, and changed nothing")
	ErrString = errors.New("ERR the script made a string that is too large, as the limit is 1 MiB, and changed nothing")
)

// A run reads the clock whenever it has used up its fuel, of which a unit is about the work of reading one byte.
// No clock can tell a script's work from a stall of its thread or of the whole machine, but the fuel bounds the work between two readings.
// So such a stretch counts only up to stretchMax, and one stall, however long, takes a small part of a script's time.
// A node that is starved of CPU stalls again and again, and that does count, or a script could hold up its loop until an election.
const (
	stretchFuel = 1 << 20
	stretchMax  = 15 * time.Millisecond
	stepFuelMin = 512
)

var epoch = time.Now()

func monotonic() time.Duration { return time.Since(epoch) }

// A timer is a run's account of time.
type timer struct {
	fuel     int
	stepFuel int // Any step may compare, hash or parse a string, so it costs the length of the run's longest.

	left, startedAt, lookedAt time.Duration
}

// Step pays for work such as that of one instruction.
func (s *State) Step() { s.Spend(s.stepFuel) }

// Spend pays for work on so many bytes, and ends the run if its time is up.
func (s *State) Spend(fuel int) {
	if s.fuel -= fuel; s.fuel < 0 {
		s.CheckTime()
	}
}

// CheckTime reads the clock, and ends the run if its time is up.
func (s *State) CheckTime() {
	if s.fuel = stretchFuel; s.chargeTime() <= 0 {
		s.Stop(ErrTime)
	}
}

func (s *State) chargeTime() (left time.Duration) {
	now := s.clock()
	s.left -= min(now-s.lookedAt, stretchMax)
	s.lookedAt = now
	return s.left
}

// Elapsed returns the time since the run began.
func (s *State) Elapsed() time.Duration { return s.clock() - s.startedAt }

// CheckLength ends the run if a string of so many bytes would be too large.
func (s *State) CheckLength(bytes int) {
	if bytes > StringBytesMax {
		s.Stop(ErrString)
	}
}

// CheckDepth raises an error if a native has gone too deep into nested values.
func (s *State) CheckDepth(depth int) {
	if depth > DepthMax {
		s.Fail("stack overflow")
	}
}
