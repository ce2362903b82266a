package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harrowgate/tappet/client/booking"
)

const (
	buyerEvery = 200 * time.Millisecond
	buyersHold = 4 * time.Second
	salesKept  = 45 // Older sales are refunded, so that the train never sells out.
)

var names = []string{"Amara", "Ben", "Chen", "Dara", "Elif", "Femi", "Greta", "Hugo", "Ines", "Jun", "Kofi", "Lena", "Mateo", "Nia", "Omar", "Priya"}

func sellSeats(ctx context.Context, desk booking.Desk, train booking.Train) {
	var kept []booking.Sale
	sales, arrivals := make(chan booking.Sale), time.Tick(buyerEvery)
	for {
		select {
		case <-arrivals:
			go buy(ctx, desk, train, sales)
		case sale := <-sales:
			if kept = append(kept, sale); len(kept) > salesKept && desk.Refund(ctx, kept[0]) == nil {
				kept = kept[1:]
			}
		case <-ctx.Done():
			return
		}
	}
}

// buy holds some seats side by side, and thinks it over. Whoever thinks for too long loses them.
func buy(ctx context.Context, desk booking.Desk, train booking.Train, sales chan<- booking.Sale) {
	row, party := train.Rows[rand.N(len(train.Rows))], 1+rand.N(3)
	hold, err := desk.Hold(ctx, names[rand.N(len(names))], buyersHold, row[rand.N(len(row)-party+1):][:party]...)
	if err != nil {
		return
	}
	time.Sleep(buyersHold/8 + rand.N(3*buyersHold/2))
	if sale, err := desk.Confirm(ctx, hold); err == nil {
		sales <- sale
	}
}
