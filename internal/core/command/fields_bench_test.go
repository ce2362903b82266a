package command

import (
	"fmt"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/core/kv"
)

// BenchmarkFields times a command from its running to its applying, 32 to an entry, on a train of which every other seat is held.
func BenchmarkFields(b *testing.B) {
	for _, seats := range []int{8, 5000} {
		for _, c := range []struct {
			name  string
			timed bool
			line  []string
		}{
			{"plain/hget", false, []string{"hget", "train", "SEAT"}},
			{"plain/hset", false, []string{"hset", "train", "SEAT", "held:bob"}},
			{"plain/hgetall", false, []string{"hgetall", "train"}},
			{"timed/hget", true, []string{"hget", "train", "SEAT"}},
			{"timed/hsetex", true, []string{"hsetex", "train", "ex", "600", "fields", "1", "SEAT", "held:bob"}},
			{"timed/hgetall", true, []string{"hgetall", "train"}},
		} {
			b.Run(fmt.Sprint(seats, "/", c.name), func(b *testing.B) {
				h := newHolder(kv.New(), time.Hour)
				defer h.Close()
				batches := make([]Batch, seats)
				for i := range batches {
					seat, args := fmt.Sprint("seat", i), []string{}
					if h.do("hset train " + seat + " held:ann"); c.timed && i%2 == 0 {
						h.do("hexpire train 600 fields 1 " + seat)
					}
					for _, word := range c.line[1:] {
						if word == "SEAT" {
							word = seat
						}
						args = append(args, word)
					}
					batches[i] = New(c.line[0], args...)
				}
				h.commit()
				var r Reply
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					if batch := &batches[i*7%seats]; !batch.Writes() {
						h.runner.Read(h.State, batch, h.now, 0, &r)
					} else if h.draft(func(d *kv.Draft) { h.runner.Run(d, batch, Clocks{}, &r) }); i%32 == 31 {
						h.now += 100 * time.Microsecond
						h.commit()
					}
				}
			})
		}
	}
}
