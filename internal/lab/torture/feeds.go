package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/feed"
	"github.com/harrowgate/tappet/internal/base/pause"
)

const (
	feedProbes = 3
	fedSeats   = 12
	// settleMax bounds the end of a round, which has to sit out whatever fault is under way.
	settleMax = 2 * time.Minute
)

// A fedTrain is one round's seats, as a reader has rebuilt them from their feed.
type fedTrain struct {
	reader *feed.Reader
	seats  []string
	values []client.Value
	counts map[string]int // These are the entries of each op, key and value.
}

// A fedWrite is what a buyer was told about a change to a party's seats.
type fedWrite struct {
	entries []string
	result  client.Result
}

// keepFollowingFeeds plays rounds, each on a new train in some group.
func (s *scene) keepFollowingFeeds(probe int, clients ...*client.Client) {
	for round := 0; s.probing.Err() == nil; round++ {
		prefix := s.groups[rand.N(len(s.groups))].key(fmt.Sprintf("fed%d.%d:", probe, round))
		t := &fedTrain{reader: feed.NewReader(clients[0], prefix+"feed"), counts: map[string]int{}}
		for i := range fedSeats {
			t.seats = append(t.seats, fmt.Sprint(prefix, i))
		}
		_, err := clients[0].Send(s.probing, "FEED", prefix+"feed", "PREFIX", prefix, "MAXBYTES", 256<<10)
		if err == nil {
			t.values, err = t.reader.Copy(s.probing, t.seats...)
		}
		if err == nil {
			err = t.play(s.probing, clients)
			s.promises.feeds.check(err == nil, "%sfeed: %v", prefix, err)
			s.promises.fedChanges.Add(int64(t.reader.At.N))
		}
		clients[0].Do(s.probing, client.Command{Kind: client.Del, Keys: append(t.seats, prefix+"feed")})
		pause.For(s.probing, callEvery)
	}
}

func (t *fedTrain) play(probing context.Context, clients []*client.Client) (err error) {
	writes := make([][]fedWrite, len(clients))
	buying, ended := context.WithCancel(context.Background())
	var buyers sync.WaitGroup
	for i, c := range clients {
		buyers.Go(func() { writes[i] = t.buy(probing, c, i) })
	}
	go func() {
		buyers.Wait()
		ended()
	}()
	for err == nil && buying.Err() == nil {
		err = t.follow()
	}
	<-buying.Done()
	for deadline := time.Now().Add(settleMax); err == nil && !t.equalsStore(); {
		if err = t.follow(); time.Now().After(deadline) {
			err = fmt.Errorf("at %v it leaves the seats as %v, which the store does not have", t.reader.At, t.values)
		}
	}
	if err != nil {
		return err
	}
	return t.audit(slices.Concat(writes...))
}

// buy holds seats for a party, and then buys and returns them, or lets the hold expire.
func (t *fedTrain) buy(probing context.Context, c *client.Client, buyer int) (writes []fedWrite) {
	write := func(op feed.Op, value string, command client.Command) bool {
		w := fedWrite{result: c.Do(context.Background(), command)}
		for _, seat := range command.Keys {
			w.entries = append(w.entries, fmt.Sprint(op, " ", seat, " ", value))
		}
		writes = append(writes, w)
		return pause.For(probing, callEvery) && w.result.Err == nil && !w.result.Refused
	}
	for n := 0; len(writes) < callsInARound && probing.Err() == nil; n++ {
		party := t.seats[rand.N(fedSeats-2):][:1+rand.N(3)]
		held, sold := fmt.Sprint("held:", buyer, ".", n), fmt.Sprint("sold:", buyer, ".", n)
		hold := client.Command{Kind: client.Set, Keys: party, Values: slices.Repeat([]string{held}, len(party)), If: client.IfAbsent, TTL: 5 * callEvery}
		sale := client.Command{Kind: client.Set, Keys: party, Values: slices.Repeat([]string{sold}, len(party)), If: client.IfEquals, Expect: held}
		if write(feed.Set, held, hold) && rand.N(2) == 0 && write(feed.Set, sold, sale) && rand.N(20) > 0 {
			write(feed.Del, sold, client.Command{Kind: client.Del, Keys: party, If: client.IfEquals, Expect: sold})
		}
	}
	return writes
}

// follow reads once. It returns an error only if the feed is wrong.
func (t *fedTrain) follow() error {
	changes, err := t.reader.Next(context.Background(), 200*time.Millisecond)
	if errors.Is(err, feed.ErrGap) {
		return err
	}
	for _, c := range changes {
		i := slices.Index(t.seats, c.Key)
		if i < 0 || c.Old != t.values[i] || c.Op == feed.Set != c.Value.Found {
			return fmt.Errorf("%+v does not follow from %v", c, t.values)
		}
		t.values[i] = c.Value
		if c.Op == feed.Set {
			c.Old = c.Value
		}
		t.counts[fmt.Sprint(c.Op, " ", c.Key, " ", c.Old.Data)]++
	}
	return nil
}

func (t *fedTrain) equalsStore() bool {
	other := *t.reader
	values, err := other.Copy(context.Background(), t.seats...)
	return err == nil && other.At == t.reader.At && slices.Equal(values, t.values)
}

// audit requires each acknowledged change once, none that was refused, and all of a party's or none.
func (t *fedTrain) audit(writes []fedWrite) error {
	for _, w := range writes {
		want := 0
		switch {
		case w.result.Outcome == client.Unknown:
			want = min(t.counts[w.entries[0]], 1)
		case w.result.Outcome == client.Done && !w.result.Refused:
			want = 1
		}
		for _, entry := range w.entries {
			if t.counts[entry] != want {
				return fmt.Errorf("it has %q %d times, and the write ended as %+v", entry, t.counts[entry], w.result)
			}
		}
	}
	return nil
}
