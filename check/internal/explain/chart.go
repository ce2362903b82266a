package explain

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"
)

// Lengths in a chart, in its own units.
const (
	chartWidth  = 960
	faultHeight = 22
	rowHeight   = 48
	barHeight   = 18
	ringWidth   = 64 // at the left, for the arrows of a cycle
	letterWidth = 7  // of a label, on average
)

// A chart is a timeline: a row for each fault and each operation.
type chart struct {
	Width, Height, Bottom float64
	Ticks                 []label
	Faults, Bars          []bar
	Ring                  []bar // the operations of a cycle, as dots
	Deadlines             []deadline
	Arrows                []string // paths
}

type label struct {
	X, Y float64
	Text string
}

type bar struct {
	X, Y, Width, Height float64
	Class, Title        string
	Mark, Label         label
}

type deadline struct {
	From, X, Y float64
	Label      label
}

// An axis spaces times evenly. Only their order matters, and to scale a gap of a microsecond that
// proves everything would vanish beside a hold of ten minutes.
type axis struct {
	times []int64
	left  float64
}

func (a axis) x(t int64) float64 {
	i, on := slices.BinarySearch(a.times, t)
	at := float64(i)
	if on {
		at += 0.5
	}
	return math.Round(a.left + (chartWidth-a.left)*at/float64(len(a.times)))
}

func (s *Story) axis() axis {
	var times []int64
	for _, l := range s.lines {
		if times = append(times, l.Call); l.Answered() {
			times = append(times, l.Return)
		}
		if s.showsExpiry(l) {
			times = append(times, l.Call+int64(l.TTL))
		}
	}
	first, end := slices.Min(times), slices.Max(times)
	for _, f := range s.Faults {
		if times = append(times, f.Start); f.End > first && f.End < end || f.End < first {
			times = append(times, f.End)
		}
	}
	slices.Sort(times)
	if s.Anomaly == Cycle {
		return axis{slices.Compact(times), ringWidth}
	}
	return axis{slices.Compact(times), 0}
}

// fit cuts a label to the chart's width, and moves it left if it would run over the edge.
func fit(x, y float64, text string) label {
	const lettersMax = 110
	if letters := []rune(text); len(letters) > lettersMax {
		text = string(letters[:lettersMax]) + "…"
	}
	return label{max(min(x, math.Round(chartWidth-letterWidth*float64(utf8.RuneCountInString(text)))), 0), y, text}
}

func (s *Story) chart() *chart {
	times, c := s.axis(), &chart{Width: chartWidth}
	top := float64(faultHeight * len(s.Faults))
	c.Bottom = top + float64(rowHeight*len(s.lines)) + 14
	c.Height = c.Bottom + 24

	const labelsMax = 14
	for i, t := range times.times {
		c.Ticks = append(c.Ticks, label{X: times.x(t), Y: c.Bottom + 16})
		if !s.Untimed && i%(1+(len(times.times)-1)/labelsMax) == 0 {
			c.Ticks[i].Text = Elapsed(t - s.origin())
		}
	}
	for i, f := range s.Faults {
		x, y := times.x(f.Start), float64(faultHeight*i)
		c.Faults = append(c.Faults, bar{X: x, Y: y, Width: max(times.x(f.End)-x, 4), Height: c.Bottom - y, Label: fit(x+8, y+15, f.What)})
	}

	bars := map[string]bar{}
	for i, l := range s.rows() {
		b := bar{X: times.x(l.Call), Y: top + float64(rowHeight*i) + 26, Height: barHeight, Class: l.class(), Title: s.place(l)}
		if b.Width = max(times.x(l.Return)-b.X, 4); !l.Answered() {
			b.Width, b.Class = chartWidth-b.X, b.Class+" open"
		}
		b.Mark = label{b.X + min(b.Width/2, 20), b.Y + 13, strings.Trim(l.Mark, "()")}
		b.Label = fit(b.X, b.Y-6, describe(&l.Op, s.Keys))
		c.Bars, bars[l.Mark] = append(c.Bars, b), b
		if s.showsExpiry(l) {
			x := times.x(l.Call + int64(l.TTL))
			c.Deadlines = append(c.Deadlines, deadline{b.X + b.Width, x, b.Y + barHeight/2, label{x - 6, b.Y + barHeight + 6, "may expire from here"}})
		}
	}
	for _, a := range s.Arrows {
		from, to := bars[a[0]], bars[a[1]]
		if s.Anomaly != Cycle {
			c.Arrows = append(c.Arrows, curve(from, to))
			continue
		}
		c.Arrows = append(c.Arrows, ringArrow(from.Y+barHeight/2, to.Y+barHeight/2))
		c.Ring = append(c.Ring, bar{X: ringX, Y: from.Y + barHeight/2, Class: from.Class, Mark: label{ringX, from.Mark.Y, from.Mark.Text}})
	}
	return c
}

// showsExpiry reports whether the argument is about when l could expire.
func (s *Story) showsExpiry(l Line) bool {
	return slices.ContainsFunc(s.Argument, func(step string) bool { return strings.HasPrefix(step, l.Mark+" gave it") })
}

// rows are in order of call, but a cycle comes first and in its own order, so that no arrows cross.
func (s *Story) rows() []Line {
	rank := func(l Line) uint {
		return uint(slices.IndexFunc(s.Arrows, func(a [2]string) bool { return s.Anomaly == Cycle && a[0] == l.Mark }))
	}
	return slices.SortedStableFunc(slices.Values(s.lines), func(a, b Line) int { return cmp.Compare(rank(a), rank(b)) })
}

// curve joins a reply to a later call.
func curve(from, to bar) string {
	x0, y0, y1 := from.X+from.Width, from.Y+barHeight/2, to.Y+barHeight/2
	middle := (x0 + to.X) / 2
	return fmt.Sprintf("M%g %g C%g %g %g %g %g %g", x0, y0, middle, y0, middle, y1, to.X-2, y1)
}

const ringX, dotRadius = ringWidth - 18, 11

// ringArrow goes down to the next dot, or round the side to the first.
func ringArrow(from, to float64) string {
	if from < to {
		return fmt.Sprintf("M%d %gV%g", ringX, from+dotRadius, to-dotRadius-1)
	}
	return fmt.Sprintf("M%d %gH16q-10 0-10-10V%gq0-10 10-10H%d", ringX-dotRadius, from, to+10, ringX-dotRadius-1)
}
