package main

import (
	"bytes"
	"image/color"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	vgdraw "gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/harrowgate/tappet/internal/lab/load"
)

// neverMillis is where a p99 that is a failure or a timeout is drawn.
const neverMillis = 20_000

// These three stay apart for colour-blind readers, and each has its own mark.
var styles = map[string]vgdraw.GlyphStyle{
	"tappet": {Color: color.RGBA{0x00, 0x72, 0xb2, 0xff}, Radius: 3.5, Shape: vgdraw.CircleGlyph{}},
	"redis":  {Color: color.RGBA{0xd5, 0x5e, 0x00, 0xff}, Radius: 3.5, Shape: vgdraw.BoxGlyph{}},
	"etcd":   {Color: color.RGBA{0x00, 0x9e, 0x73, 0xff}, Radius: 4, Shape: vgdraw.PyramidGlyph{}},
}

// draw plots the p99 wait of writes against the load, both on logarithmic scales.
func draw(curves []curve, path string) error {
	plot.DefaultFont.Variant = "Sans"
	p := plot.New()
	p.Title.Text = "The booking load on one machine: five copies, every write synced"
	p.X.Label.Text, p.Y.Label.Text = "requests a second", "p99 wait of a write"
	p.X.Scale, p.Y.Scale = plot.LogScale{}, plot.LogScale{}
	p.X.Tick.Marker = plot.ConstantTicks{{Value: 5e3, Label: "5k"}, {Value: 10e3, Label: "10k"}, {Value: 20e3, Label: "20k"},
		{Value: 50e3, Label: "50k"}, {Value: 150e3, Label: "150k (the peak)"}, {Value: 500e3, Label: "500k"}, {Value: 1e6, Label: "1M"}}
	p.Y.Tick.Marker = plot.ConstantTicks{{Value: 1, Label: "1 ms"}, {Value: 10, Label: "10 ms"}, {Value: 100, Label: "100 ms"},
		{Value: 1000, Label: "1 s"}, {Value: neverMillis, Label: "timeout"}}
	p.Legend.Top, p.Legend.Left = true, true
	p.Title.Padding, p.Legend.Padding = 8, 3
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{Y: 0xc8}, color.Gray{Y: 0xc8}
	p.Add(grid)
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = 4e3, 1.6e6, 0.5, 6*neverMillis // room for the legend
	for _, c := range curves {
		var points plotter.XYs
		for _, r := range c.results {
			wait := min(max(r.Summary().WriteP99, 0.1), load.Millis(neverMillis))
			points = append(points, plotter.XY{X: r.Job.Plan.Rate, Y: float64(wait)})
		}
		if len(points) == 0 {
			continue
		}
		line, marks, err := plotter.NewLinePoints(points)
		if err != nil {
			return err
		}
		marks.GlyphStyle = styles[c.name]
		line.Color, line.Width = marks.Color, 1.5
		p.Add(line, marks)
		p.Legend.Add(c.title, line, marks)
	}
	const margin = 10
	canvas := vgsvg.New(21*vg.Centimeter, 14*vg.Centimeter)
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
