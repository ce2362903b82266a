package front

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/resp"
)

// usersMax bounds the users that are counted apart. All that come later count as otherUsers, which can be no user's name.
const (
	usersMax   = 100
	otherUsers = "other users"
)

// A Tally counts commands that were answered here, and not sent on with MOVED.
type Tally struct {
	Calls uint64
	// Wait is the time from their arrival to their replies. Commands that came as one batch share its time.
	Wait time.Duration
}

// Usage is what a server has done since its start, by the name of the command and by that of the user. It must not be changed.
type Usage struct {
	Commands, Users map[string]Tally
	Figures
}

// Usage is at most a tick old. It may be called from any goroutine.
func (s *Server) Usage() Usage {
	all := newUsage()
	for _, l := range s.loops {
		all.add(l.usage.Load())
	}
	return *all
}

// usageNow asks each loop, and so is for a task.
func (s *Server) usageNow() *Usage {
	all := newUsage()
	for _, l := range s.loops {
		own := l.usage.Load() // This serves for a loop that has stopped before the others.
		l.await(func() { own = l.meter.usage() })
		all.add(own)
	}
	return all
}

func newUsage() *Usage {
	return &Usage{map[string]Tally{}, map[string]Tally{}, Figures{Errors: map[string]uint64{}}}
}

func (u *Usage) add(more *Usage) {
	addTallies(u.Commands, more.Commands)
	addTallies(u.Users, more.Users)
	u.Figures.add(&more.Figures)
}

func addTallies(to, more map[string]Tally) {
	for name, t := range more {
		to[name] = Tally{to[name].Calls + t.Calls, to[name].Wait + t.Wait}
	}
}

// names are those that a server counts apart. Its loops must agree on them.
type names struct{ users, errorCodes nameSet }

// A nameSet is for any goroutine. The zero value is empty.
type nameSet struct {
	mu  sync.Mutex
	all map[string]bool
}

// admit adds a name unless there are so many already, and reports whether the set has it then.
func (s *nameSet) admit(name string, most int) (has, isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if isNew = !s.all[name] && len(s.all) < most; isNew {
		if s.all == nil {
			s.all = map[string]bool{}
		}
		s.all[name] = true
	}
	return s.all[name], isNew
}

func (s *nameSet) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = nil
}

// commandNames gives each row its Number, and returns their names in that order. No client can name a row that keeps the number 0.
var commandNames = sync.OnceValue(func() []string {
	names := []string{""}
	for _, cmd := range commands {
		for _, r := range append(slices.Collect(maps.Values(cmd.subcommands)), cmd) {
			r.Number, names = len(names), append(names, r.Name)
		}
		if cmd.inDatabase != nil {
			cmd.inDatabase.Number = cmd.Number
		}
	}
	return names
})

// A meter is a loop's own counts, which cost a request no lock and no lookup.
type meter struct {
	byCommand []Tally // The index is a row's Number.
	byUser    map[string]*Tally
	figures   Figures
	names     *names
}

func newMeter(shared *names) meter {
	return meter{byCommand: make([]Tally, len(commandNames())), byUser: map[string]*Tally{}, figures: Figures{Errors: map[string]uint64{}}, names: shared}
}

// nameCall notes the command that the latest call answers. One that was only queued counts with its transaction.
func (c *conn) nameCall() {
	if !c.inMulti() || c.latest.Name == "multi" {
		c.tail.command = uint16(c.latest.Number)
	}
}

// count takes a call whose reply has been written, or dropped.
func (m *meter) count(k *call, wait time.Duration) {
	var rows []*command.Row
	if k.Transaction || k.version == resp.Exact {
		rows = k.Rows()
	}
	calls := len(rows)
	if k.command != 0 && k.version != resp.Exact { // BATCH is only a wrapper.
		calls++
	}
	if calls == 0 || k.Outcome == group.Moved {
		return
	}
	m.figures.Hits += uint64(k.Reply.Lookups.Hits)
	m.figures.Misses += uint64(k.Reply.Lookups.Misses)
	c := k.conn
	if c.user == nil {
		c.user = m.tallyOf(c.login.Name())
	}
	c.commands += uint64(calls)
	c.user.add(calls, wait)
	if calls > 1 {
		wait /= time.Duration(calls)
	}
	for _, row := range rows {
		m.byCommand[row.Number].add(1, wait)
	}
	if calls > len(rows) {
		m.byCommand[k.command].add(1, wait)
	}
}

func (t *Tally) add(calls int, wait time.Duration) {
	t.Calls += uint64(calls)
	t.Wait += wait
}

func (m *meter) tallyOf(user string) *Tally {
	if has, _ := m.names.users.admit(user, usersMax); !has {
		user = otherUsers
	}
	if m.byUser[user] == nil {
		m.byUser[user] = new(Tally)
	}
	return m.byUser[user]
}

func (m *meter) usage() *Usage {
	u := newUsage()
	u.Figures.add(&m.figures)
	for number, t := range m.byCommand {
		if t.Calls > 0 && number > 0 {
			u.Commands[commandNames()[number]] = t
		}
	}
	for name, t := range m.byUser {
		u.Users[name] = *t
	}
	return u
}

// measure runs once in each tick.
func (l *loop) measure() {
	l.usage.Store(l.meter.usage())
	l.sampler.EndWindow(l.now)
}

// gauges are a server's figures that do not add up over its loops.
type gauges struct {
	mu                   sync.Mutex
	measuredAt           time.Duration
	commands, memoryPeak uint64
	commandsPerSecond    float64
}

// measure runs once in each tick of the first loop.
func (s *Server) measure(now time.Duration) {
	g, commands := &s.gauges, s.commands()
	g.notePeak(usedMemory())
	g.mu.Lock()
	defer g.mu.Unlock()
	g.commandsPerSecond = float64(commands-g.commands) / max(now-g.measuredAt, time.Millisecond).Seconds()
	g.measuredAt, g.commands = now, commands
}

// notePeak returns the most memory that has been seen in use.
func (g *gauges) notePeak(used uint64) uint64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.memoryPeak = max(g.memoryPeak, used)
	return g.memoryPeak
}

func (g *gauges) rate() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.commandsPerSecond
}
