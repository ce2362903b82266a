package booking

import (
	"cmp"
	"context"
	_ "embed"
	"slices"
	"strconv"
	"time"

	"github.com/harrowgate/tappet/client"
)

// A Train lists the seats from which a buyer may choose. The store keeps no such list, so a free seat takes no memory there.
type Train struct {
	// Rows has the keys of the seats, from the best row to the worst. Neighbours in a row are side by side.
	// All the keys must differ, and share a {tag}.
	Rows [][]string
	// Legs, if there are any, are the parts of the route that the buyer travels, such as ":2" and ":3".
	// A seat then has a key for each leg, which is the one in Rows followed by the leg.
	Legs []string
}

func (t Train) keysPerSeat() int { return max(len(t.Legs), 1) }

// keys returns those of every seat, in order.
func (t Train) keys() []string {
	seats := slices.Concat(t.Rows...)
	if len(t.Legs) == 0 {
		return seats
	}
	keys := make([]string, 0, len(seats)*len(t.Legs))
	for _, seat := range seats {
		for _, leg := range t.Legs {
			keys = append(keys, seat+leg)
		}
	}
	return keys
}

var (
	//go:embed best.lua
	bestSource string
	holdBest   = client.NewScript(bestSource)

	countLeft = client.NewScript(`local perSeat, left = tonumber(ARGV[1]), 0
		for first = 1, #KEYS, perSeat do
			if redis.call("exists", unpack(KEYS, first, first + perSeat - 1)) == 0 then left = left + 1 end
		end
		return left`)
)

// HoldBest is [Desk.Hold] for the first free seats of a train that have the whole party side by side, or returns [ErrTaken].
// It takes one round trip however many buyers contend, because the store both picks the seats and holds them.
func (d Desk) HoldBest(ctx context.Context, buyer string, length time.Duration, train Train, party int) (Hold, error) {
	hold := newHold(buyer, length, train.keys())
	if party < 1 {
		return Hold{}, invalid("a party needs at least 1 seat, not %d", party)
	}
	if err := hold.check(); err != nil {
		return Hold{}, err
	}
	millis := (length - 1).Milliseconds() + 1
	args := []string{hold.value, strconv.FormatInt(millis, 10), strconv.Itoa(party), strconv.Itoa(train.keysPerSeat())}
	for _, row := range train.Rows {
		args = append(args, strconv.Itoa(len(row)))
	}
	r := d.store.Do(ctx, client.Command{Kind: client.Eval, Script: holdBest, Keys: hold.seats, Args: args})
	if err := cmp.Or(r.Err, r.Reply.Err); err != nil {
		return Hold{}, err
	}
	if r.Reply.Null {
		return Hold{}, ErrTaken
	}
	hold.seats = slices.Clone(hold.seats[r.Reply.Int:][:party*train.keysPerSeat()])
	return hold, nil
}

// SeatsLeft counts the seats that are free on all of the train's Legs, at one instant.
func (d Desk) SeatsLeft(ctx context.Context, train Train) (int, error) {
	r := d.store.Do(ctx, client.Command{Kind: client.Eval, Script: countLeft, Keys: train.keys(), Args: []string{strconv.Itoa(train.keysPerSeat())}})
	return int(r.Reply.Int), cmp.Or(r.Err, r.Reply.Err)
}

// SeatMap returns every seat at one instant, row by row. With several Legs, a seat is shown as it is on the first where it is not free.
func (d Desk) SeatMap(ctx context.Context, train Train) ([][]Seat, error) {
	r := d.store.Do(ctx, client.Command{Kind: client.Get, Keys: train.keys()})
	if r.Err != nil {
		return nil, r.Err
	}
	var seats []Seat
	for legs := range slices.Chunk(r.Saw, train.keysPerSeat()) {
		seats = append(seats, SeatOf(cmp.Or(legs...)))
	}
	rows := make([][]Seat, len(train.Rows))
	for i, row := range train.Rows {
		rows[i], seats = slices.Clip(seats[:len(row)]), seats[len(row):]
	}
	return rows, nil
}
