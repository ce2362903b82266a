package lua

import "time"

const (
	// A unit of fuel is about one instruction, or a few nanoseconds. A stretch is the work between two readings of the clock.
	stretchFuel  = 20_000
	bytesPerFuel = 16
	// SlowFuel is for work that can take tens of microseconds, such as reading or printing an awkward number.
	SlowFuel = 400

	// No clock can tell a script's work from a stall of its thread or of the whole machine, but a stretch has only so much work.
	// So it counts only up to stretchMax, and one stall, however long, takes a small part of a script's time.
	stretchMax = 15 * time.Millisecond
	// A node that is starved of CPU stalls again and again, and that would add up to an election. So a run that has had so many
	// stalls also ends once it has lasted so much longer than it may. That spares a script that has done little work between them.
	starvedStalls, starvedOverrunMax, littleWork = 3, 100 * time.Millisecond, 4 * time.Millisecond
)

var epoch = time.Now()

func monotonic() time.Duration { return time.Since(epoch) }

// A meter keeps a run's time.
type meter struct {
	clock                         func() time.Duration
	allowed, left                 time.Duration
	startedAt, lappedAt, lookedAt time.Duration
	stalls                        int           // So many stretches have been too long.
	worked                        time.Duration // This is the time of the others.
	checking                      time.Duration // The machine has spent so long in walkToCheck, which its clock leaves out.
}

func (t *meter) start(allowed time.Duration) {
	now := t.clock()
	*t = meter{clock: t.clock, checking: t.checking, allowed: allowed, left: allowed, startedAt: now, lappedAt: now, lookedAt: now}
}

// read ends a stretch, and returns how much of its time the run has used.
func (t *meter) read() (used time.Duration) {
	now := t.clock()
	stretch := now - t.lookedAt
	if t.lookedAt = now; stretch > stretchMax {
		t.stalls++
	} else {
		t.worked += stretch
	}
	t.left -= min(stretch, stretchMax)
	if t.stalls >= starvedStalls && t.worked > littleWork && now-t.lappedAt >= t.allowed+starvedOverrunMax {
		t.left = min(t.left, 0)
	}
	return t.allowed - t.left
}

// Spend uses up fuel, and ends the run if its time is up.
func (m *Machine) Spend(fuel int) {
	if m.fuel -= fuel; m.fuel < 0 {
		m.refuel()
	}
}

// SpendOnBytes is Spend for reading or writing a string.
func (m *Machine) SpendOnBytes(bytes int) { m.Spend(bytes / bytesPerFuel) }

func (m *Machine) refuel() {
	if m.fuel = stretchFuel; m.meter.read() >= m.meter.allowed {
		m.Stop(ErrTime)
	}
}

// Lap returns how long the run has taken since it began or since the last Lap, and gives it that time back.
func (m *Machine) Lap() (took time.Duration) {
	t := &m.meter
	took = t.read()
	t.left, t.stalls, t.worked, t.lappedAt = t.allowed, 0, 0, t.lookedAt
	return took
}

// Elapsed returns how long ago the run began.
func (m *Machine) Elapsed() time.Duration { return m.meter.clock() - m.meter.startedAt }
