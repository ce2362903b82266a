package scripts

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
)

func newTrain(number, rows, width int) (train booking.Train) {
	train.Rows = make([][]string, rows)
	for seat := range rows * width {
		train.Rows[seat/width] = append(train.Rows[seat/width], fmt.Sprintf("{train:%d}:%04d", number, seat))
	}
	return train
}

// rush has 200 buyers ask at once for the best four of 1,000 seats. They must get the first 200 rows. It returns their waits.
func rush(t testing.TB, desk booking.Desk, number int) []time.Duration {
	const buyers = 200
	train, got, waits := newTrain(number, 250, 4), make([][]string, buyers), make([]time.Duration, buyers)
	var buying sync.WaitGroup
	start := time.Now()
	for i := range buyers {
		buying.Go(func() {
			hold, err := desk.HoldBest(t.Context(), fmt.Sprint(i), time.Minute, train, 4)
			if err != nil {
				t.Error(err)
			}
			got[i], waits[i] = hold.Seats(), time.Since(start)
		})
	}
	buying.Wait()
	slices.SortFunc(got, slices.Compare)
	if !slices.EqualFunc(got, train.Rows[:buyers], slices.Equal) {
		t.Fatalf("the buyers got %q", got)
	}
	return waits
}

func TestTwoHundredBuyersGetTheBestSeats(t *testing.T) {
	t.Parallel()
	rush(t, booking.NewDesk(e2e.DialStore(t, e2e.StartSteadyCluster(t, lab.Config{Nodes: 3, Groups: 1}), client.Options{})), 1)
}

func BenchmarkTwoHundredBuyers(b *testing.B) {
	desk := booking.NewDesk(e2e.DialStore(b, e2e.StartSteadyCluster(b, lab.Config{}), client.Options{}))
	var waits []time.Duration
	for number := 0; b.Loop(); number++ {
		waits = append(waits, rush(b, desk, number)...)
	}
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
}

// firstFit is the plain way to find the best seats.
func firstFit(train booking.Train, seats [][]booking.Seat, party int) (keys []string) {
	for r, row := range seats {
		for first := 0; first+party <= len(row); first++ {
			if slices.ContainsFunc(row[first:first+party], isTaken) {
				continue
			}
			for _, seat := range train.Rows[r][first : first+party] {
				for _, leg := range train.Legs {
					keys = append(keys, seat+leg)
				}
			}
			return keys
		}
	}
	return nil
}

func isTaken(s booking.Seat) bool { return s.State != booking.Free }

func TestTheBestSeatsAndTheSeatsLeftAgreeWithTheSeatMap(t *testing.T) {
	t.Parallel()
	desk := booking.NewDesk(e2e.DialStore(t, e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1}), client.Options{}))
	ctx, random, train := t.Context(), rand.New(rand.NewPCG(1, 2)), newTrain(1, 3, 9)
	var holds []booking.Hold
	for range 300 {
		from, party := random.IntN(3), 1+random.IntN(4)
		train.Legs = []string{":1", ":2", ":3"}[from : from+1+random.IntN(3-from)]
		seats, err := desk.SeatMap(ctx, train)
		e2e.NoError(t, err)
		if left, err := desk.SeatsLeft(ctx, train); err != nil || left != len(slices.DeleteFunc(slices.Concat(seats...), isTaken)) {
			t.Fatalf("%d seats are left (%v) in %v", left, err, seats)
		}
		hold, err := desk.HoldBest(ctx, "ann", time.Hour, train, party)
		if want := firstFit(train, seats, party); !slices.Equal(hold.Seats(), want) || errors.Is(err, booking.ErrTaken) != (want == nil) {
			t.Fatalf("got %q, %v, and not %q", hold.Seats(), err, want)
		}
		if err == nil {
			holds = append(holds, hold)
			continue
		}
		i := random.IntN(len(holds))
		sale, err := desk.Confirm(ctx, holds[i])
		e2e.NoError(t, errors.Join(err, desk.Refund(ctx, sale)))
		holds = slices.Delete(holds, i, i+1)
	}
}

func TestTheManualsExamplesOfModelling(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../../docs/modelling.md")
	e2e.NoError(t, err)
	c, sources := e2e.StartCluster(t, lab.Config{Nodes: 1, Groups: 1}), map[string]string{}
	for _, block := range regexp.MustCompile("(?s)```lua\n(-- (\\w+).*?)```").FindAllStringSubmatch(string(page), -1) {
		sources[block[2]] = block[1]
	}
	expect := func(command, want string) {
		t.Helper()
		words := strings.Fields(command)
		if words[0] == "EVAL" {
			words[1] = sources[words[1]]
		}
		if got := e2e.AskLeader(t, c, words...); fmt.Sprint(got.Int) != want {
			t.Fatalf("%s got %v, and not %s", command, got, want)
		}
	}
	for _, exchange := range regexp.MustCompile(`(?m)^> (.*)\n(.*)`).FindAllStringSubmatch(string(page), -1) {
		expect(exchange[1], exchange[2])
	}

	desk, ctx := booking.NewDesk(e2e.DialStore(t, c, client.Options{})), t.Context()
	train := booking.Train{Rows: [][]string{{"{train:12}:4A", "{train:12}:4B"}, {"{train:12}:5A", "{train:12}:5B"}}, Legs: []string{":1", ":2"}}
	hold, _ := desk.HoldBest(ctx, "cy", 10*time.Minute, train, 2)
	left, _ := desk.SeatsLeft(ctx, train)
	seats, err := desk.SeatMap(ctx, train)
	if err != nil || !slices.Contains(hold.Seats(), "{train:12}:5B:2") || left != 1 || seats[0][0].Buyer != "ann" {
		t.Errorf("the example in Go gave %q, %d, %v and %v", hold.Seats(), left, seats, err)
	}

	// The page cannot show time passing.
	expect("EVAL claim 1 basket:bob 1:1A 1 500", "1")
	time.Sleep(1100 * time.Millisecond)
	expect("EVAL claim 1 basket:bob 1:1B 1 500", "1")
	// B806. A place that has lapsed cannot be kept, and steps that are late or repeated free no other place.
	expect("EVAL keep 1 basket:bob 1:1A", "0")
	expect("EVAL keep 1 basket:ann 12:4A:k3", "1")
	expect("EVAL claim 1 basket:ann 12:4A:k3 2 0", "1")
	expect("ZREM basket:ann 31:9C:w2", "0")
	expect("EVAL claim 1 basket:ann 12:4B:p7 2 660000", "0")
	expect("EVAL visit 3 {sale}:line {sale}:polls {sale}:count dee 1 0", "0")
}
