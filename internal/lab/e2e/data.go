package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/client/booking"
	"github.com/harrowgate/tappet/history"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/load"
)

func WantSeats(t *testing.T, store *client.Client, state booking.State, buyer string, seats ...string) {
	t.Helper()
	values, err := store.GetAll(t.Context(), seats...)
	NoError(t, err)
	for i, value := range values {
		if seat := booking.SeatOf(value); seat.State != state || seat.Buyer != buyer {
			t.Fatalf("%s has %+v, want state %d for %q", seats[i], value, state, buyer)
		}
	}
}

// PlantKeys writes a key to each of some slots, and returns a test that all are still there.
func PlantKeys(t *testing.T, c *lab.Cluster) (intact func()) {
	each := func(do func(store *client.Client, key string) client.Result) {
		t.Helper()
		store, err := client.Dial(t.Context(), c.ClientOptions())
		NoError(t, err)
		defer store.Close()
		for i := range 100 {
			key := "planted:" + strconv.Itoa(i)
			if r := do(store, key); r.Outcome != client.Done || len(r.Saw) > 0 && r.Saw[0].Data != key {
				t.Fatalf("%s: %+v", key, r)
			}
		}
	}
	each(func(store *client.Client, key string) client.Result {
		return store.Do(t.Context(), client.Command{Kind: client.Set, Keys: []string{key}, Values: []string{key}})
	})
	return func() {
		t.Helper()
		each(func(store *client.Client, key string) client.Result {
			return store.Do(t.Context(), client.Command{Kind: client.Get, Keys: []string{key}})
		})
	}
}

// WhileSelling runs changes to the cluster under the booking load, and judges what the customers saw.
func WhileSelling(t *testing.T, c *lab.Cluster, changes func(), adjust ...func(*load.Plan)) *load.Report {
	t.Helper()
	store, err := client.Dial(t.Context(), c.ClientOptions())
	NoError(t, err)
	defer store.Close()
	plan := load.Peak()
	plan.Seats, plan.Rate, plan.Clients, plan.Warmup, plan.Duration = 20_000, 1000, 10_000, 0, 3*time.Minute
	plan.Impatient = true
	for _, change := range adjust {
		change(&plan)
	}
	run, err := load.Prepare(t.Context(), plan, store)
	NoError(t, err)
	path := filepath.Join(t.TempDir(), "history.jsonl")
	w, err := history.Create(path)
	NoError(t, err)
	run.Record(w)
	ctx, stop := context.WithCancel(t.Context())
	driven := make(chan struct{})
	go func() {
		defer close(driven)
		run.Drive(ctx, time.Now())
	}()
	func() {
		defer func() { stop(); <-driven }()
		changes()
	}()
	_, err = run.Sweep(t.Context())
	NoError(t, err)
	NoError(t, run.Audit())
	w.Watermark(history.End)
	NoError(t, w.Close())
	if result, err := check.Files(t.Context(), []string{path}, check.Options{}); err != nil || result.Verdict != check.Valid {
		t.Fatal(result, err)
	}
	report := run.Report()
	if report.Changed == 0 {
		t.Fatal("the load changed nothing")
	}
	return report
}

// doEverywhere runs a command on enough keys to reach every group, and returns the results.
func doEverywhere(t *testing.T, c *lab.Cluster, patience time.Duration, command client.Command) []client.Result {
	t.Helper()
	store, err := client.Dial(t.Context(), c.ClientOptions())
	NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	const keys = 600
	results := make(chan client.Result, keys)
	for i := range keys {
		command := command
		command.Keys = []string{fmt.Sprint("seat:", i)}
		go func() { results <- store.Do(ctx, command) }()
	}
	all := make([]client.Result, keys)
	for i := range all {
		all[i] = <-results
	}
	return all
}

func SetEverywhere(t *testing.T, c *lab.Cluster, patience time.Duration, value string) {
	t.Helper()
	for _, r := range doEverywhere(t, c, patience, client.Command{Kind: client.Set, Values: []string{value}}) {
		if r.Outcome != client.Done {
			t.Fatalf("a write was not served within %v: %+v", patience, r)
		}
	}
}

// ReadEverywhere fails on any other value, and returns how many reads went unanswered.
func ReadEverywhere(t *testing.T, c *lab.Cluster, patience time.Duration, value string) (unanswered int) {
	t.Helper()
	for _, r := range doEverywhere(t, c, patience, client.Command{Kind: client.Get}) {
		if r.Outcome != client.Done {
			unanswered++
		} else if r.Saw[0].Data != value {
			t.Fatalf("a read saw %.20q after %.20q was acknowledged", r.Saw[0].Data, value)
		}
	}
	return unanswered
}

// KeysOfGroups returns a key in each of a cluster's groups.
func KeysOfGroups(groups int) map[placement.GroupID]string {
	layout, keys := placement.EvenSlots(groups), map[placement.GroupID]string{}
	for i := 0; len(keys) < groups; i++ {
		keys[layout.GroupOf(placement.Slot([]byte(strconv.Itoa(i))))] = strconv.Itoa(i)
	}
	return keys
}
