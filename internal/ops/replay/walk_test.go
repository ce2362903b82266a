package replay

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/wire"
)

// A journey is a write that group 1 makes to a key of group 2.
type journey struct {
	*rig
	key     string
	attempt command.Attempt
	letter  *command.Letter // It is nil until the key is lent.
	decided bool
}

func (j *journey) deliver(letter *command.Letter) *command.Letter {
	var runner command.Runner
	var reply command.Reply
	runner.Inherit(j.groups[2].state)
	j.write(2, func(d *kv.Draft) { runner.Run(d, new(letter.Batch()), command.Clocks{}, &reply) })
	return reply.Letter
}

func (j *journey) lend() {
	j.attempt = command.Attempt{Home: 1, Number: j.attempt.Number + 1}
	terms := wire.AppendBytes(wire.AppendUints(nil, 0, 0, 0, 0, 0), nil)
	granted := j.deliver(&command.Letter{Kind: command.Lend, From: 1, To: 2, Attempt: j.attempt, Body: wire.AppendUints(wire.AppendBytes(terms, []byte(j.key)), 1)})
	if granted == nil || granted.Kind != command.Granted {
		j.Fatalf("the answer is %+v", granted)
	}
	j.letter, j.decided = &command.Letter{Kind: command.Return, From: 1, To: 2, Attempt: j.attempt, Stamp: granted.Stamp}, false
}

// decide logs the outcome at the home. With no value, the key is only read.
func (j *journey) decide(value string) {
	if value != "" {
		j.letter.Body = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(wire.AppendUints(nil, uint64(kv.Put), 0), []byte(j.key)), nil), []byte(value))
	}
	j.write(1, func(d *kv.Draft) {
		d.Cross((&command.Outcome{Attempt: j.attempt, Returns: []*command.Letter{j.letter}}).Item())
	})
	j.decided = true
}

func (j *journey) end() {
	j.deliver(j.letter)
	j.write(1, func(d *kv.Draft) { d.Strike(j.attempt.OutcomeName()) })
	j.letter = nil
}

// B3040.
func TestALoanThatOnlyReadsIsNoChange(t *testing.T) {
	r := newRig(t, 1, 2)
	r.cut()
	r.hold(2, "a", "1", 5)
	j := &journey{rig: r, key: "a"}
	for range 2 { // The key expires during the second loan.
		j.lend()
		r.cut()
		j.decide("")
		r.cut()
		j.end()
	}
	r.hold(2, "a", "2", 60)
	r.change(2, "a", func(tx kv.Tx, key []byte) { tx.Expire(key, kv.Never) })
	j.lend()
	r.cut()
	if got, want := r.history("a", Times{}), "00:00Z set to \"1\", expiring in 4s\n00:04Z set to \"2\", expiring in 55s\n00:04Z kept, with no expiry"; got != want {
		t.Errorf("the history is\n%s", got)
	}
}

// B3042, B3044 and B3053. The key is given rising numbers, by its own group and across groups, while some cuts wait for a leader or are lost.
func TestEachTimeOfAHistoryIsTheLastWithoutItsChange(t *testing.T) {
	for seed := range uint64(3) {
		random, r := rand.New(rand.NewPCG(seed, 1)), newRig(t, 1, 2)
		j, written := &journey{rig: r, key: "a"}, 0
		r.set(2, "a", "0")
		times := []time.Time{r.cut()}
		for len(times) < batchManifests+10 {
			switch choice := random.IntN(10); {
			case choice < 2:
				times = append(times, r.cut())
			case choice == 2: // Several cuts share the time at which a group has a leader again, and its last may be lost.
				until := second(r.now + 1 + random.IntN(5))
				for range max(1, int(until.Sub(second(r.now))/time.Second)+1-random.IntN(4)) {
					if r.cutUntil(until); j.letter == nil {
						written++
						r.set(2, "a", fmt.Sprint(written))
					}
				}
				r.now = int(until.Sub(dawn)/time.Second) + 1
				times = append(times, until)
			case j.letter == nil && choice < 5:
				written++
				r.set(2, "a", fmt.Sprint(written))
			case j.letter == nil:
				j.lend()
			case !j.decided:
				written++
				j.decide(fmt.Sprint(written))
			default:
				j.end()
			}
		}
		times = append(times, r.cut())

		var want []string
		var before time.Time
		had := 0
		for _, at := range times {
			keys, err := r.keysAt(at)
			if err != nil {
				r.fails(err, "in a gap")
				continue
			}
			var has int
			for fmt.Sscanf(keys, "a=%d", &has); had < has; had++ {
				want = append(want, fmt.Sprintf("%s set to \"%d\"", before.Format("04:05Z"), had+1))
			}
			before = at
		}
		if got := r.history("a", Times{}); had != written || got != strings.Join(want, "\n") {
			t.Fatalf("seed %d: the history of %d writes is\n%s\nand not\n%s", seed, written, got, strings.Join(want, "\n"))
		}
	}
}

// B3053.
func TestACutFromEarlyInAnOutageStandsForNoTime(t *testing.T) {
	r := newRig(t, 1)
	r.cut()
	r.set(1, "a", "1")
	r.cutUntil(second(20))
	if cut, err := r.open().Latest(t.Context()); err != nil || cut.Name() != "latest" {
		t.Errorf("the latest cut is %+v, %v", cut, err)
	}
	r.now = 30
	r.cut()
	_, err := r.keysAt(second(20))
	r.fails(err, "the nearest times that can be restored are 2027-01-09T14:00:00Z and 2027-01-09T14:00:30Z")
}

// B3321. Its last entries may be lost, and no later cut lists it to show that.
func TestAGroupThatIsRetiredInAGapLeavesAHole(t *testing.T) {
	r := newRig(t, 1, 2)
	r.set(1, "a", "1")
	r.cut()
	r.delete(1, "a")
	r.mark, r.now = r.mark+40, r.now+10
	delete(r.groups, 1)
	r.cut()
	if got := r.history("a", Times{}); !strings.HasPrefix(got, "00:00Z gap") {
		t.Errorf("the history is %q", got)
	}
}
