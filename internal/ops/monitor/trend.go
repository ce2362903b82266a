package monitor

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/front"
)

const (
	pointEvery = 2 * time.Second
	trendMin   = time.Minute // the charts' span, which grows with the node's age
	trendMax   = 10 * time.Minute
)

// A point describes the time since the one before.
type point struct {
	at                    time.Time
	clusterLoad           cluster.Load
	reads, writes, failed float64 // a second
	readP99, writeP99     float64 // milliseconds; NaN with no requests
}

func (p point) wholeLoad() float64 {
	if !p.clusterLoad.Known {
		return math.NaN()
	}
	return float64(p.clusterLoad.PerSecond)
}

// incompleteLoad is what the other groups serve, while the rate of some is unknown.
func (p point) incompleteLoad() float64 {
	if p.clusterLoad.Known || p.clusterLoad.PerSecond == 0 {
		return math.NaN()
	}
	return float64(p.clusterLoad.PerSecond)
}

// A trend is the recent past.
type trend struct {
	points []point
	last   front.Stats
	lastAt time.Time
}

func (t *trend) add(now time.Time, clients front.Stats, clusterLoad cluster.Load) {
	if is, was := &clients, &t.last; !t.lastAt.IsZero() {
		rate := func(is, was uint64) float64 { return float64(is-was) / now.Sub(t.lastAt).Seconds() }
		p := point{
			at: now, clusterLoad: clusterLoad,
			reads: rate(is.Reads.Count, was.Reads.Count), writes: rate(is.Writes.Count, was.Writes.Count),
			failed: rate(is.Failed, was.Failed), readP99: p99(&is.Reads, &was.Reads), writeP99: p99(&is.Writes, &was.Writes),
		}
		for t.points = append(t.points, p); now.Sub(t.points[0].at) > trendMax; {
			t.points = t.points[1:]
		}
	}
	t.last, t.lastAt = clients, now
}

func (t *trend) latest() point {
	if len(t.points) == 0 {
		unknown := math.NaN()
		return point{reads: unknown, writes: unknown, failed: unknown, readP99: unknown, writeP99: unknown}
	}
	return t.points[len(t.points)-1]
}

// p99 estimates, in milliseconds, that percentile of the waits between two readings.
func p99(is, was *front.Waits) float64 {
	if is.Count == was.Count {
		return math.NaN()
	}
	rank, low := 0.99*float64(is.Count-was.Count), 0.0
	for i, bound := range front.WaitBounds {
		n, high := float64(is.Buckets[i]-was.Buckets[i]), bound.Seconds()*1000
		if n >= rank {
			return low + (high-low)*rank/n
		}
		rank, low = rank-n, high
	}
	return low
}

// A chart is drawn in a box of chartWidth by chartHeight, with the present at the right.
type chart struct {
	Title, Top, Span string
	Lines            []line
}

const chartWidth, chartHeight = 600, 100

type line struct {
	Name, Latest, Path string
	of                 func(point) float64
}

func (t *trend) charts() []chart {
	return []chart{
		t.chart("Whole cluster: operations a second", line{Name: "all", of: point.wholeLoad}, line{Name: "incomplete", of: point.incompleteLoad}),
		t.chart("This node: requests a second",
			line{Name: "reads", of: func(p point) float64 { return p.reads }},
			line{Name: "writes", of: func(p point) float64 { return p.writes }},
			line{Name: "failed", of: func(p point) float64 { return p.failed }}),
		t.chart("This node: p99 wait in milliseconds",
			line{Name: "reads", of: func(p point) float64 { return p.readP99 }},
			line{Name: "writes", of: func(p point) float64 { return p.writeP99 }}),
	}
}

func (t *trend) chart(title string, lines ...line) chart {
	top, span := 1.0, trendMin
	for _, p := range t.points {
		span = max(span, (t.lastAt.Sub(p.at) + time.Minute - 1).Truncate(time.Minute))
		for _, l := range lines {
			if v := l.of(p); v > top {
				top = roundUp(v)
			}
		}
	}
	for i, l := range lines {
		var path strings.Builder
		pen := 'M'
		for _, p := range t.points {
			if v := l.of(p); math.IsNaN(v) {
				pen = 'M'
			} else {
				age := float64(t.lastAt.Sub(p.at)) / float64(span)
				fmt.Fprintf(&path, "%c%.0f %.1fh0", pen, chartWidth*(1-age), chartHeight*(1-v/top)) // h0 makes a lone point a dot
				pen = 'L'
			}
		}
		lines[i].Path, lines[i].Latest = path.String(), figure(l.of(t.latest()))
	}
	return chart{title, figure(top), fmt.Sprintf("%.0f min ago", span.Minutes()), lines}
}

// roundUp returns the next of 1, 2, 5, 10, 20...
func roundUp(v float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(v)))
	for _, step := range []float64{1, 2, 5} {
		if v <= step*unit {
			return step * unit
		}
	}
	return 10 * unit
}
