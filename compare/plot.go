package main

import (
	"bytes"
	"cmp"
	"fmt"
	"image/color"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	vgdraw "gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

// A wait outside this range, in milliseconds, is drawn at its edge.
const waitMin, waitMax = 1, 1000

// These stay apart for colour-blind readers, and each has its own mark.
var styles = []vgdraw.GlyphStyle{
	{Color: color.RGBA{0x00, 0x72, 0xb2, 0xff}, Radius: 2.5, Shape: vgdraw.CircleGlyph{}},
	{Color: color.RGBA{0xd5, 0x5e, 0x00, 0xff}, Radius: 2.5, Shape: vgdraw.BoxGlyph{}},
	{Color: color.RGBA{0x00, 0x9e, 0x73, 0xff}, Radius: 3, Shape: vgdraw.PyramidGlyph{}},
	{Color: color.RGBA{0xcc, 0x79, 0xa7, 0xff}, Radius: 3, Shape: vgdraw.RingGlyph{}},
}

// A trace is what a plot shows of one system: for each rate, the write p99 of every run.
type trace struct {
	title string
	waits map[float64][]float64
}

func plotCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "plot SVG TITLE=FILE...",
		Short: "Draw wait against load, from files that hold what capacity printed",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			var traces []trace
			for _, arg := range args[1:] {
				title, path, _ := strings.Cut(arg, "=")
				text, err := os.ReadFile(path)
				if err != nil {
					return fmt.Errorf("%s is not TITLE=FILE: %w", arg, err)
				}
				traces = append(traces, parseTrace(title, string(text)))
			}
			return draw(traces, args[0])
		},
	}
}

func parseTrace(title, text string) trace {
	t := trace{title, map[float64][]float64{}}
	for line := range strings.Lines(text) {
		var rate, p50, p99 float64
		if _, err := fmt.Sscan(line, &rate, &p50, &p99); err == nil {
			t.waits[rate] = append(t.waits[rate], p99)
		}
	}
	return t
}

// points returns every run, and the median run at each rate. Of two in the middle, that is the slower.
func (t trace) points() (all, medians plotter.XYs) {
	for _, rate := range slices.Sorted(maps.Keys(t.waits)) {
		var runs plotter.XYs
		for _, wait := range t.waits[rate] {
			runs = append(runs, plotter.XY{X: rate / 1e6, Y: min(max(wait, waitMin), waitMax)})
		}
		slices.SortFunc(runs, func(a, b plotter.XY) int { return cmp.Compare(a.Y, b.Y) })
		all, medians = append(all, runs...), append(medians, runs[len(runs)/2])
	}
	return all, medians
}

func emptyPlot() *plot.Plot {
	plot.DefaultFont.Variant = "Sans"
	p := plot.New()
	p.Title.Text = "The booking load on five copies. A mark is one run, and a line joins the medians"
	p.X.Label.Text, p.Y.Label.Text = "millions of requests a second", "p99 wait of a write"
	p.Y.Scale = plot.LogScale{}
	p.Y.Tick.Marker = plot.ConstantTicks{
		{Value: 1, Label: "1 ms"}, {Value: 3, Label: "3 ms"}, {Value: 10, Label: "10 ms"}, {Value: 30, Label: "30 ms"},
		{Value: 100, Label: "100 ms"}, {Value: waitMax, Label: "1 s or more"},
	}
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = 0, 0, waitMin, waitMax
	p.Legend.Top, p.Legend.Left = true, true
	p.Title.Padding, p.Legend.Padding = 8, 3
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{Y: 0xc8}, color.Gray{Y: 0xc8}
	p.Add(grid)
	return p
}

// draw plots the p99 wait of writes against the load.
func draw(traces []trace, path string) error {
	p := emptyPlot()
	for i, t := range traces {
		all, medians := t.points()
		if len(all) == 0 {
			continue
		}
		line, marks, err := plotter.NewLinePoints(medians)
		if err != nil {
			return err
		}
		marks.XYs, marks.GlyphStyle = all, styles[i%len(styles)]
		line.Color, line.Width = marks.Color, 1.5
		p.Add(line, marks)
		p.Legend.Add(t.title, line, marks)
	}
	return save(p, path)
}

func save(p *plot.Plot, path string) error {
	const margin = 10
	canvas := vgsvg.New(21*vg.Centimeter, 12*vg.Centimeter)
	page := vgdraw.New(canvas)
	page.SetColor(color.White)
	page.Fill(page.Rectangle.Path())
	p.Draw(vgdraw.Crop(page, margin, -margin, margin, -margin))
	var svg bytes.Buffer
	if _, err := canvas.WriteTo(&svg); err != nil {
		return err
	}
	return os.WriteFile(path, svg.Bytes(), 0o644)
}
