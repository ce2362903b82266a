package sim

import (
	"testing"
	"time"

	"github.com/harrowgate/tappet/history"
)

// Clients have no business with group 0.
var withData = with(five, func(s *settings) { s.groups = 2 })

func (c stage) readData(m *machine) *call {
	call := c.newCall(1, history.Op{Kind: history.Get, Keys: []string{key(1, "note")}}, false)
	c.try(m, call)
	return call
}

// readOnlyFrom is a client that tries the machines in turn, and follows no redirection.
func (c stage) readOnlyFrom(machines []*machine, length time.Duration) {
	for i, end := 0, c.now+length; c.now < end; i++ {
		c.end(c.readData(machines[i%len(machines)]))
		c.wait(100 * ms)
	}
}

func (c stage) dataTerm() uint64 { return c.n1.replica(1).Status().Term }

func TestNothingThatClientsDoMovesALeader(t *testing.T) {
	t.Parallel()
	for name, play := range map[string]func(c stage){
		"all is idle": func(c stage) { c.wait(10 * sec) },
		"a client or two do not follow": func(c stage) {
			for range 5 {
				c.readData(c.n2)
				c.wait(900 * ms)
				c.readData(c.n3)
				c.wait(1500 * ms)
			}
		},
		"one client reaches it, and others do not": func(c stage) {
			for range 6 {
				c.readOnlyFrom(c.machines[1:], 1700*ms)
				c.readData(c.n1)
			}
		},
		"no client reaches it":         func(c stage) { c.readOnlyFrom(c.machines[1:], 3*time.Minute) },
		"no client reaches two nodes":  func(c stage) { c.readOnlyFrom(c.machines[2:], 3*time.Minute) },
		"all clients use one follower": func(c stage) { c.readOnlyFrom(c.machines[4:], 3*time.Minute) },
		"only the map is asked for": func(c stage) {
			c.keepReading(c.n2, 5*sec)
			c.wait(5 * sec)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, withData, func(c stage) {
				c.wait(2 * sec)
				first := c.dataTerm()
				play(c)
				c.expect(c.dataTerm() == first, "the leader gave way")
			})
		})
	}
}
