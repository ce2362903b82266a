package backend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// This file reads all of a train back, and compares that with its model. A loss would otherwise show only if the load came to it again.

// A holding has the text of each of a train's cells that is present.
type holding map[cell]string

// recordsAtOnce keeps a reply far below any store's limits.
const recordsAtOnce = 512

var errKeepsChanging = errors.New("a train keeps changing, though no request to it is under way")

// readBack returns the train as it was at one version, with the records of those bookings. So many late scripts may run meanwhile.
func (a *asker) readBack(ctx context.Context, train *trainKeys, bookings []uint32, late int) (holding, error) {
	for range late + 2 {
		held := holding{}
		err := a.readHash(ctx, train, train.counts, held, countCell)
		for leg := uint8(0); leg < legsPerTrain && err == nil; leg++ {
			err = a.readHash(ctx, train, train.legs[leg], held, func(field string) cell {
				if seat, err := strconv.ParseUint(field, 10, 16); err == nil && seat < seatsPerTrain {
					return seatCell(leg, uint16(seat))
				}
				return strayCell
			})
		}
		for some := range slices.Chunk(bookings, recordsAtOnce) {
			if err == nil {
				err = a.readRecords(ctx, train, some, held)
			}
		}
		if err != nil || late == 0 {
			return held, err
		}
		after := holding{}
		if err := a.readHash(ctx, train, train.counts, after, countCell); err != nil || after[versionCell] == held[versionCell] {
			return held, err
		}
	}
	return nil, errKeepsChanging
}

func countCell(field string) cell {
	switch field {
	case "taken":
		return takenCell
	case "sales":
		return salesCell
	case "version":
		return versionCell
	}
	return strayCell
}

func (a *asker) readHash(ctx context.Context, train *trainKeys, key string, into holding, cellOf func(field string) cell) error {
	reply, err := a.askLeader(ctx, train, "HGETALL", key)
	for i := 0; i+1 < len(reply.Items); i += 2 {
		into[cellOf(reply.Items[i].Text)] = reply.Items[i+1].Text
	}
	return err
}

func (a *asker) readRecords(ctx context.Context, train *trainKeys, bookings []uint32, into holding) error {
	words := []string{"MGET"}
	for _, number := range bookings {
		words = append(words, string(train.booking(nil, number)))
	}
	reply, err := a.askLeader(ctx, train, words...)
	for i, record := range reply.Items[:min(len(reply.Items), len(bookings))] {
		if record.Text != "" {
			into[bookingCell(bookings[i])] = record.Text
		}
	}
	return err
}

// bookings returns the numbers of all that the model has, and of all that the requests have tried to make.
func (m *model) bookings(requests []*request) (numbers []uint32) {
	for c := range m.cells {
		if c >= firstBookingCell {
			numbers = append(numbers, uint32(c-firstBookingCell))
		}
	}
	for _, r := range requests {
		if r.action == hold {
			numbers = append(numbers, r.number)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// checkHolding returns the first difference from the model's latest version.
func (m *model) checkHolding(held holding) error {
	want := holding{}
	for c := range m.cells {
		switch last := m.at(c, m.version); {
		case c >= firstBookingCell:
			want[c] = string(appendRecord(nil, action(last.value), last.since))
		case last.value != absent:
			want[c] = strconv.FormatInt(last.value, 10)
		}
	}
	if m.version > 0 {
		want[versionCell] = strconv.FormatUint(m.version, 10)
	}
	if maps.Equal(held, want) {
		return nil
	}
	cells := slices.Concat(slices.Collect(maps.Keys(held)), slices.Collect(maps.Keys(want)))
	c := slices.Max(slices.DeleteFunc(cells, func(c cell) bool {
		got, isHeld := held[c]
		wanted, isWanted := want[c]
		return got == wanted && isHeld == isWanted
	}))
	return fmt.Errorf("%v is %q, but the answers had left it as %q", c, held[c], want[c])
}

func (c cell) String() string {
	switch {
	case c < takenCell:
		return fmt.Sprintf("seat %d of leg %d", uint64(c%seatsPerTrain), uint64(c/seatsPerTrain))
	case c >= firstBookingCell:
		return fmt.Sprintf("the record of booking %d", uint64(c-firstBookingCell))
	}
	return [...]string{"the count of taken seats", "the count of sales", "the version", "a field that no script writes"}[c-takenCell]
}
