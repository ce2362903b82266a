package backend

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
)

var (
	ann = booking{number: 1, seat: 4, party: 2, leg: 1, legs: 2}
	bob = booking{number: 2, seat: 5, party: 1, leg: 2, legs: 1} // He wants one of Ann's seats.
)

func wrote(a action, b booking, is outcome, version uint64, sent, returned time.Duration) *request {
	return &request{action: a, booking: b, outcome: is, answer: version, sent: sent, returned: returned}
}

func read(a action, b booking, reply string, sent, returned time.Duration) *request {
	return wrote(a, b, unchanged, xxhash.Sum64String(reply), sent, returned)
}

func TestTheCheckerJudgesEachKindOfAnswer(t *testing.T) {
	const free, anns = "$-1\r\n", "$1\r\n1\r\n"
	annHolds := wrote(hold, ann, changed, 1, 10, 20)
	for name, c := range map[string]struct {
		requests []*request
		wrong    string
	}{
		"a sale and a refund": {requests: []*request{
			annHolds, wrote(hold, bob, unchanged, 1, 30, 40), wrote(confirm, ann, changed, 2, 30, 40),
			read(readTrain, ann, "*2\r\n$1\r\n4\r\n$1\r\n1\r\n", 41, 42), read(readSeats, ann, "*2\r\n"+anns+anns, 41, 42),
			wrote(release, ann, changed, 3, 50, 60), wrote(hold, bob, changed, 4, 55, 70), read(readBooking, ann, "$7\r\nfree:3:\r\n", 80, 90),
		}},
		"reads that overlap a hold":       {requests: []*request{annHolds, read(readSeat, bob, anns, 11, 15), read(readSeat, bob, free, 12, 30)}},
		"an unanswered hold that is late": {requests: []*request{wrote(hold, ann, changedUnanswered, 1, 10, 20), read(readSeat, bob, free, 30, 40)}},

		"a stale read":                         {[]*request{annHolds, read(readSeat, bob, free, 21, 30)}, "no version"},
		"a read that goes back":                {[]*request{annHolds, read(readSeat, bob, anns, 11, 12), read(readSeat, bob, free, 13, 14)}, "no version"},
		"a read of the future":                 {[]*request{annHolds, read(readSeat, bob, anns, 1, 2)}, "no version"},
		"half of a party":                      {[]*request{annHolds, read(readSeats, ann, "*2\r\n"+anns+free, 11, 19)}, "no version"},
		"a refusal for no reason":              {[]*request{wrote(hold, bob, unchanged, 0, 1, 2)}, "no version"},
		"a stale refusal":                      {[]*request{annHolds, wrote(release, ann, changed, 2, 21, 22), wrote(hold, bob, unchanged, 1, 23, 24)}, "no version"},
		"changes out of order":                 {[]*request{annHolds, wrote(confirm, ann, changed, 2, 1, 2)}, "no version"},
		"a seat held twice":                    {[]*request{annHolds, wrote(hold, bob, changed, 2, 30, 40)}, "a seat was taken"},
		"a lost hold":                          {[]*request{annHolds, wrote(hold, bob, changed, 1, 30, 40)}, "was lost"},
		"a hold that was turned away, but ran": {[]*request{wrote(hold, ann, notDone, 0, 1, 2), wrote(hold, bob, changed, 2, 3, 4)}, "nobody was told"},
	} {
		err := new(model).check(c.requests)
		if (err == nil) != (c.wrong == "") || err != nil && !strings.Contains(err.Error(), c.wrong) {
			t.Errorf("%s: got %v, want %q", name, err, c.wrong)
		}
	}
}

func TestARunIsHeldToTheOneBefore(t *testing.T) {
	var m model
	if err := m.check([]*request{wrote(hold, ann, changed, 1, 10, 20)}); err != nil {
		t.Fatal(err)
	}
	if m.check([]*request{read(readSeat, bob, "$-1\r\n", 1, 2)}) == nil {
		t.Error("a seat that an earlier run had held was read as free")
	}
}

func TestAReplyEndsOnlyWithItsLastByte(t *testing.T) {
	for _, reply := range []string{"+OK\r\n", "$-1\r\n", "$4\r\na\r\nb\r\n", "*0\r\n", "*2\r\n:1\r\n*2\r\n$-1\r\n$0\r\n\r\n"} {
		for cut := range len(reply) {
			if size := replyLength([]byte(reply[:cut])); size != 0 {
				t.Errorf("%q counts as a reply of %d bytes", reply[:cut], size)
			}
		}
		if size := replyLength([]byte(reply + ":1\r\n")); size != len(reply) {
			t.Errorf("%q counts as %d bytes", reply, size)
		}
	}
}

func TestAJourneyIsJudgedOnBothTrains(t *testing.T) {
	annHolds := wrote(hold, ann, changed, 1, 10, 20) // This is on the second train.
	for reply, wrong := range map[string]string{
		"*3\r\n:2\r\n:0\r\n:1\r\n": "",
		"*3\r\n:1\r\n:0\r\n:1\r\n": "no version", // It blames the train whose seat is free.
		"*3\r\n:2\r\n:0\r\n:0\r\n": "no version",
		"*3\r\n:0\r\n:1\r\n:2\r\n": "a seat was taken",
	} {
		r := wrote(journey, bob, unknown, 0, 30, 40)
		if !r.take([]byte(reply)) {
			t.Fatalf("%q was not taken", reply)
		}
		h := r.halves()
		err := errors.Join(h.check(), new(model).check([]*request{&h[0]}), new(model).check([]*request{annHolds, &h[1]}))
		if (err == nil) != (wrong == "") || err != nil && !strings.Contains(err.Error(), wrong) {
			t.Errorf("%q: got %v, want %q", reply, err, wrong)
		}
	}
	if h := (halves{{outcome: changedUnanswered}, {outcome: notDone}}); h.check() == nil {
		t.Error("half of a journey passed")
	}
}
