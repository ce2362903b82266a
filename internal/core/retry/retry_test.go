package retry

import (
	"slices"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/reply"
)

var began = time.Unix(1e9, 0)

// A client is a Sender, an Interest and a Budget.
type client struct{ impatient, abandoned, ended, recalled, spent bool }

func (c *client) StaysPatient() bool         { return !c.impatient }
func (c *client) IsAbandoned(time.Time) bool { return c.abandoned }
func (c *client) Ended() (bool, bool)        { return c.ended, c.recalled }
func (c *client) Spend() bool                { return !c.spent }

func begin(terms Terms) *Call {
	c := &Call{Terms: terms}
	c.Begin(began, began.Add(2*time.Second))
	c.Leave(true)
	return c
}

func TestWhatEachErrorLeadsTo(t *testing.T) {
	const tooOld = "UNCERTAIN this token is too old to be run"
	write := Terms{Writes: true, Forwarded: true}
	patient, given := write, write
	patient.Waiting = Waiting{Sender: new(client), OutTrouble: true}
	given.HasToken, given.First = true, true
	for _, row := range []struct {
		terms       Terms
		lost, spent bool
		text        string
		want        Step
		unknown     bool
	}{
		{write, false, false, "MOVED 1 a:1", Retry, false},
		{write, true, false, "CLUSTERDOWN no leader", Retry, true},
		{write, false, false, "UNCERTAIN the leader was lost", Retry, true},
		{write, false, false, reply.Unrecorded, Fail, true}, // B3402.
		{Terms{}, false, false, "UNCERTAIN the leader was lost", Retry, false},
		{write, false, false, "OOM full", Fail, false},
		{write, true, false, "OOM full", Fail, true},
		{write, false, false, "NEWCODE what", Fail, true},
		{write, false, true, "TRYAGAIN busy", FailOverload, false},
		{write, true, true, "TRYAGAIN busy", Retry, true},
		{write, false, false, tooOld, Retry, false},
		{write, true, false, tooOld, Fail, true},
		{patient, true, false, tooOld, Void, true},
		{given, false, false, tooOld, Fail, true},
		{given, true, false, tooOld, FailOnResend, true},
	} {
		c := begin(row.terms)
		if row.lost {
			c.Lost()
		}
		if step := c.Refused(began, row.text, &client{spent: row.spent}); step != row.want || c.IsUnknown() != row.unknown {
			t.Errorf("%+v led to step %d, and whether it is unknown is %v", row, step, c.IsUnknown())
		}
	}
}

// B711.
func TestAPatientWriteInDoubtStaysEvenIfItsClientCouldGoElsewhere(t *testing.T) {
	for _, lost := range []bool{true, false} {
		sender := &client{impatient: true}
		c := begin(Terms{Writes: true, Forwarded: true, Waiting: Waiting{Sender: sender, OutTrouble: true}})
		if lost {
			c.Lost()
		}
		if goesOn := c.Over(began.Add(time.Minute)) == 0 && c.Over(began.Add(time.Hour)) == 0; goesOn != lost {
			t.Errorf("it is in doubt: %v, and goes on: %v", lost, goesOn)
		}
		if sender.abandoned = true; c.Over(began.Add(time.Hour)) != OutOfTime {
			t.Error("it has outlived its client")
		}
	}
}

func TestARecalledPopKeepsItsTokenUntilThatIsSettled(t *testing.T) {
	sender := new(client)
	c := begin(Terms{Writes: true, Forwarded: true, Blocks: true, Interest: sender, Waiting: Waiting{Sender: sender, ForItem: true}})
	c.Pending(began, began, reply.Forever)
	c.Leave(true)
	sender.ended, sender.recalled = true, true
	c.Lost()
	if end := c.Again(began); end != 0 || c.Stage() != Fetching {
		t.Fatalf("it has end %d, at stage %d", end, c.Stage())
	}
	if newToken, first := c.Leave(true); newToken || first {
		t.Error("it has let go of its token")
	}
	if c.Pending(began, began, reply.Forever); c.Again(began) != Unwanted || c.IsUnknown() {
		t.Error("it has not ended as not done")
	}
}

func TestOnlyTheMakerOfAnAwaitedTokenConfirmsIt(t *testing.T) {
	var item reply.Values
	item.Bulk([]byte("job"))
	pop := Terms{Writes: true, Forwarded: true, Blocks: true, Waiting: Waiting{ForItem: true}}
	maker := begin(pop)
	pop.HasToken, pop.Awaited = true, IsAwaited(maker.Adopt(NewToken(Ticks(began), 1)))
	if !maker.Confirms(&item) || begin(pop).Confirms(&item) {
		t.Error("the wrong forwarder confirms it")
	}
}

func TestAStreamSplitsARefusedBatchAndSendsNothingBehindALostOne(t *testing.T) {
	s := Stream[int]{Queue: []int{1, 2, 3, 4, 5, 6, 7, 8, -9, 10, 11}}
	for _, round := range []struct {
		batch []int
		fate  Fate
		ended int
	}{
		{[]int{1, 2, 3, 4, 5, 6, 7, 8}, Erred, 0},
		{[]int{1, 2}, Served, 2},
		{[]int{3, 4}, Rejected, 0},
		{[]int{3}, Rejected, 1},
		{[]int{4}, Erred, 1},
		{[]int{5, 6, 7, 8}, Served, 4},
		{[]int{-9}, Uncertain, 3},
	} {
		batch := slices.Clone(s.Next(func(head, r *int) (int, int, bool) { return 1, 1, *r > 0 }))
		ended := s.Settle(round.fate)
		if s.Drop(ended); !slices.Equal(batch, round.batch) || ended != round.ended {
			t.Fatalf("it sent %v and ended %d, want %+v", batch, ended, round)
		}
	}
}
