package main

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/lab/bench"
	"github.com/harrowgate/tappet/internal/lab/load"
)

// A testCase is one line of Tappet's speed targets: how to measure it, and what it must show.
type testCase struct {
	name  string
	judge func(context.Context, *trial) error
}

var cases = []testCase{
	{"peak", peak},
	{"cost", cost},
	{"stock", stock},
	{"light", light},
	{"million", withFlags("--rate 1000000 --clients 400000 --connections 4", writeP99(10))},
	{"rush", withFlags("--surge-rate 750000 --surge-coaches 8 --clients 200000", rush)},
	{"connections", withFlags("--connections 8000 --processes 4", writeP99(6))},
	{"reconnect", withFlags("--connections 8000 --processes 4 --event reconnect", recovers(5000))},
	{"capacity", capacity},
	{"one-group", withFlags("--one-group --reads 1 --rate 100000", oneGroup)},
	{"hot-key", withFlags("--hot-rate 60000", hotKey)},
	{"kill", withFlags("--event kill", recovers(150))},
	{"kill-two", withFlags("--event kill-two", recovers(150))},
	{"pause", withFlags("--event pause", recovers(500))},
	{"pause-two", withFlags("--event pause-two", recovers(500))},
	{"cut", withFlags("--event cut", recovers(500))},
	{"stop", withFlags("--event stop", unnoticed)},
	{"slow-disk", withFlags("--event slow-disk", unnoticed)},
	{"overload", overload},
	{"restart", withFlags("--event restart --timeout 10s", recovers(5000))},
	{"moving", withFlags("--move-every 2s", peakWaits)},
	{"reads-95", withFlags("--reads 0.95", peakWaits)},
	{"reads-30", withFlags("--reads 0.3", writeP99(5))},
	{"kilobytes", withFlags("--value-bytes 2048 --seats 250000", peakWaits)},
	{"parties", withFlags("--party 6 --coach-reads 0.02", writeP99(5))},
	{"expiry", withFlags("--event expiry", peakWaits)},
}

// withFlags is a case that is one run of tappet bench.
func withFlags(flags string, judge func(*trial, *bench.Result)) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error {
		r, err := t.bench(ctx, strings.Fields(flags)...)
		if err == nil {
			judge(t, r)
		}
		return err
	}
}

func writeP99(millis float64) func(*trial, *bench.Result) {
	return func(t *trial, r *bench.Result) { t.atMost("p99", float64(r.Summary().WriteP99), millis) }
}

func worstSecond(r *bench.Result) float64 {
	s := r.Summary()
	return float64(max(s.WriteWorstSecond, s.ReadWorstSecond))
}

func peakWaits(t *trial, r *bench.Result) {
	writeP99(10)(t, r)
	t.atMost("worst s", worstSecond(r), 25)
}

func recovers(millis float64) func(*trial, *bench.Result) {
	return func(t *trial, r *bench.Result) {
		t.atMost("recovery", float64(*r.Recovery), millis)
		t.note("failed", float64(r.Summary().Failed))
	}
}

func unnoticed(t *trial, r *bench.Result) {
	t.atMost("failed", float64(r.Summary().Failed), 0)
	t.atMost("worst s", worstSecond(r), 50)
}

func rush(t *trial, r *bench.Result) {
	t.atMost("worst s", worstSecond(r), 25)
	t.note("failed", float64(r.Summary().Failed))
}

func oneGroup(t *trial, r *bench.Result) {
	t.atMost("read p99", float64(r.Summary().ReadP99), 5)
	if raft := r.Servers.Raft; raft != nil {
		t.note("reads/round", float64(raft.Reads)/float64(max(raft.Rounds, 1)))
	}
}

// hotKey holds the other seats to the peak's target, those in the hot seat's own group included.
func hotKey(t *trial, r *bench.Result) {
	t.atMost("p99", float64(r.Report.HotSeat.Writes.P(99)), 5)
	t.atMost("others", float64(r.Summary().WriteP99), 5)
}

// peaks returns the peak on Tappet and on Redis Cluster, measured once for both cases that use them.
func (t *trial) peaks(ctx context.Context) (ours, theirs *bench.Result, err error) {
	if t.ourPeak == nil {
		if t.ourPeak, err = t.bench(ctx, "--duration", t.peakDuration.String()); err != nil {
			return nil, nil, err
		}
	}
	if t.redisPeak == nil {
		t.redisPeak, err = t.measure(ctx, redis, t.ourPeak.Job.Plan.Rate)
	}
	return t.ourPeak, t.redisPeak, err
}

func peak(ctx context.Context, t *trial) error {
	ours, theirs, err := t.peaks(ctx)
	if err != nil {
		return err
	}
	peakWaits(t, ours)
	t.atMost("p99.9", float64(ours.Summary().WriteP999), 10)
	t.atMost("x Redis", float64(ours.Summary().WriteP99/theirs.Summary().WriteP99), 1.0/3)
	if raft := ours.Servers.Raft; raft != nil {
		t.note("new terms", float64(raft.Terms))
	}
	return nil
}

func cost(ctx context.Context, t *trial) error {
	ours, theirs, err := t.peaks(ctx)
	if err != nil {
		return err
	}
	s := ours.Summary()
	t.note("µs/op", s.CPUMicros)
	t.atMost("x Redis", s.CPUMicros/theirs.Summary().CPUMicros, 0.9)
	t.atMost("MB", float64(s.MemoryBytes)/1e6, 1500)
	// Level means that the run's last third went hardly higher than the third before it.
	seconds := ours.Servers.Seconds
	growth := func(of func(bench.Sample) int64) float64 {
		var highest [3]int64
		for i, sample := range seconds {
			highest[3*i/len(seconds)] = max(highest[3*i/len(seconds)], of(sample))
		}
		return float64(highest[2]) / float64(highest[1])
	}
	t.atMost("growth", max(growth(func(s bench.Sample) int64 { return s.MemoryBytes }), growth(func(s bench.Sample) int64 { return s.DiskBytes })), 1.1)
	return nil
}

func stock(ctx context.Context, t *trial) error {
	ours, theirs, err := t.besideRedis(ctx, "--driver", "rueidis")
	if err == nil {
		t.note("p99", float64(ours.WriteP99))
		t.atMost("x Redis", float64(ours.WriteP99/theirs.WriteP99), 0.4)
		t.atMost("CPU x Redis", ours.CPUMicros/theirs.CPUMicros, 1)
	}
	return err
}

func light(ctx context.Context, t *trial) error {
	ours, theirs, err := t.besideRedis(ctx, "--rate", "10000")
	if err == nil {
		t.atMost("p99", float64(ours.WriteP99), 2)
		t.note("µs/op", ours.CPUMicros)
		t.atMost("x Redis", ours.CPUMicros/theirs.CPUMicros, 1)
	}
	return err
}

func (t *trial) besideRedis(ctx context.Context, flags ...string) (ours, theirs bench.Summary, err error) {
	r, err := t.bench(ctx, flags...)
	if err != nil {
		return ours, theirs, err
	}
	peer, err := t.measure(ctx, redis, r.Job.Plan.Rate)
	if err != nil {
		return ours, theirs, err
	}
	return r.Summary(), peer.Summary(), nil
}

// findCapacity returns the highest rate, to within 100,000 a second, at which the p99 of both
// reads and writes is within 25 ms. It starts at the target.
func (t *trial) findCapacity(ctx context.Context) (float64, error) {
	if t.capacity > 0 {
		return t.capacity, nil
	}
	const step = 100e3
	held, missed := 0.0, 2e6+step
	for rate := 500e3; missed-held > step; {
		r, err := t.bench(ctx, "--rate", whole(rate), "--connections", strconv.Itoa(connectionsFor(rate)))
		if err != nil {
			return 0, err
		}
		if s := r.Summary(); max(s.WriteP99, s.ReadP99) <= 25 {
			held, rate = rate, rate+step
		} else {
			missed, rate = rate, rate-step
		}
	}
	t.capacity = held
	return held, nil
}

func capacity(ctx context.Context, t *trial) error {
	ours, err := t.findCapacity(ctx)
	if err != nil {
		return err
	}
	t.atLeast("k/s", ours/1000, 500)
	results, err := t.climb(ctx, etcd, etcd.rates[slices.Index(etcd.rates, 20e3):])
	if err != nil {
		return err
	}
	var theirs float64
	for _, r := range results {
		theirs = max(theirs, r.Summary().Rate)
	}
	t.note("etcd k/s", theirs/1000)
	t.atLeast("x etcd", ours/theirs, 15)
	return nil
}

// saturate returns the most that the store answers in a second, however long its clients wait.
// Twice the rate that it takes within 25 ms may well be less than that.
func (t *trial) saturate(ctx context.Context) (float64, error) {
	for rate := 2 * cmp.Or(t.capacity, 150e3); ; rate *= 2 {
		r, err := t.bench(ctx, "--rate", whole(rate), "--connections", strconv.Itoa(connectionsFor(rate)),
			"--duration", (t.duration / 3).String(), "--timeout", "10m")
		if err != nil {
			return 0, err
		}
		if answered := r.Summary().Rate; answered < 0.9*rate {
			return answered, nil
		}
	}
}

func overload(ctx context.Context, t *trial) error {
	if t.duration < 6*time.Second {
		return errors.New("a surge needs a run of at least 6 s")
	}
	capacity, err := t.saturate(ctx)
	if err != nil {
		return err
	}
	// With only the peak's clients, the excess would queue in the generator and never reach the store.
	r, err := t.bench(ctx, "--rate", whole(capacity/4), "--surge-rate", whole(2*capacity), "--clients", whole(4*capacity),
		"--connections", strconv.Itoa(connectionsFor(2*capacity)), "--duration", (3 * t.duration).String())
	if err != nil {
		return err
	}
	plan := r.Job.Plan
	surge := r.Report.Seconds[int(math.Ceil(plan.Third(1).Seconds())):int(plan.Third(2).Seconds())]
	var answers float64
	var waits load.Waits
	for _, second := range surge {
		answers += float64(second.Answers) / float64(len(surge))
		waits.Merge(second.All())
	}
	t.note("capacity k/s", capacity/1000)
	t.atLeast("% served", 100*answers/capacity, 80)
	t.atLeast("% refused", 100*float64(waits.Failed)/float64(waits.Count()), 1) // or it was no overload
	t.atMost("refusal p99", float64(r.Report.Failures.P(99)), 50)               // a timeout counts as a slow refusal
	t.note("sent late p99", float64(r.Report.Lateness.P(99)))                   // part of that, and the generator's fault
	waits.Failed = 0
	t.note("served p99", float64(waits.P(99)))
	t.note("MB", float64(r.Summary().MemoryBytes)/1e6)
	t.atMost("recovery", float64(*r.Recovery), 5000)
	return nil
}

func whole(x float64) string { return strconv.FormatFloat(x, 'f', 0, 64) }
