package patience

import (
	"slices"
	"testing"
	"time"
)

// A doomed client's node has two witnesses, and is about to die.
type doomed struct {
	*client
	witnesses [2]Witness
}

func newDoomed(t *testing.T) *doomed {
	d := &doomed{client: (&forwarder{t: t}).connect()}
	d.AnnounceTo(NewAnnouncer(1 << 40))
	return d
}

// tickAfter gives the witnesses the frame that is due so much later.
func (d *doomed) tickAfter(pause time.Duration) {
	d.now += pause
	frame := d.announcer.Frame(d.now, true)
	for i := range d.witnesses {
		if err := d.witnesses[i].Take(d.now, 1, frame); frame != nil && err != nil {
			d.t.Fatal(err)
		}
		d.witnesses[i].Warn(d.now)
	}
}

// die returns another node, which has heard both witnesses.
func (d *doomed) die() *forwarder {
	there := &forwarder{t: d.t, now: d.now}
	for i := range d.witnesses {
		for _, testimony := range d.witnesses[i].Testify(1) {
			if err := there.marks.HearTestimony(there.now, testimony); err != nil {
				d.t.Fatal(err)
			}
		}
		if w := &d.witnesses[i]; len(w.ledgers)+len(w.announcers) > 0 {
			d.t.Error("a witness has kept the dead node")
		}
	}
	return there
}

func TestWhatADeadNodeLeftInDoubtIsRefusedOnce(t *testing.T) {
	for name, story := range map[string]func(d *doomed){
		"a whole volley": func(d *doomed) {
			d.send("a b", "RR")
			d.tickAfter(0)
			there := d.die()
			there.connect().send("a c", "RR")
			there.connect().send("a b", "CC").send("a", "R")
		},
		"the end of a long one, with the writes whose replies may be unread": func(d *doomed) {
			d.send("a b c", "RRR")
			d.tickAfter(0)
			for range 15 {
				d.tickAfter(TickEvery)
			}
			d.answer(2).send("d d", "RR")
			d.tickAfter(crossingTime)
			d.answer(1)
			d.tickAfter(ms)
			d.die().connect().send("b c d d d", "RCCCR")
		},
		"nothing of a connection that has closed": func(d *doomed) {
			d.send("a b", "RR")
			d.tickAfter(0)
			d.Leave(d.now)
			d.tickAfter(crossingTime)
			d.die().connect().send("b", "R")
		},
		"nothing for good": func(d *doomed) {
			d.send("a b", "RR")
			d.tickAfter(0)
			there := d.die()
			there.marks.HearDeath(there.now)
			if there.wait(resendAgainWithin + TickEvery); !there.marks.IsEmpty() {
				d.t.Error("it is still kept")
			}
		},
	} {
		t.Run(name, func(t *testing.T) { story(newDoomed(t)) })
	}
}

func TestADeathHoldsWritesForAMomentAndNoReads(t *testing.T) {
	f := &forwarder{t: t, now: time.Second}
	f.marks.HearDeath(f.now)
	c := f.connect()
	got := []Verdict{f.connect().verdictOf("get", ""), c.verdictOf("a", "")}
	f.wait(testimonyWithin)
	if got = append(got, c.verdictOf("a", "")); !slices.Equal(got, []Verdict{Run, Hold, Run}) {
		t.Errorf("the verdicts are %v", got)
	}
}

func TestALedgerUsesItsLinesAgain(t *testing.T) {
	d := newDoomed(t)
	for range 100 {
		d.send("a b c", "RRR").answer(3)
		d.tickAfter(crossingTime)
	}
	if lines := d.announcer.ledger.lines; lines != 2 {
		t.Errorf("it has %d lines", lines)
	}
}

func TestATestimonyThatIsCutShortIsRefused(t *testing.T) {
	d := newDoomed(t)
	d.send("a b", "RR")
	d.tickAfter(0)
	testimony := d.witnesses[0].Testify(1)[0]
	if new(Marks).HearTestimony(0, testimony[:len(testimony)-1]) == nil {
		t.Error("it was taken")
	}
}
