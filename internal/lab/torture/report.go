package torture

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"strings"
	"time"

	"github.com/harrowgate/tappet/check"
	"github.com/harrowgate/tappet/internal/lab/load"
)

// String is the report for a terminal.
func (r *Report) String() string {
	var b strings.Builder
	for _, p := range r.Promises {
		fmt.Fprintf(&b, "  %-10s  %-44s %s\n", p.Verdict(), p.Name, p.Evidence)
		for _, breach := range p.Breaches {
			fmt.Fprintf(&b, "              %s\n", breach)
		}
	}
	fmt.Fprintf(&b, "\n%s The history is %s.\n", r.Headline(), r.Verdict)
	if r.Dir != "" {
		fmt.Fprintf(&b, "%s in %s\n", map[bool]string{true: "The nodes' logs are", false: "The history and the nodes' logs are"}[!r.historyKept], r.Dir)
	}
	return b.String()
}

// Headline is the verdict in one sentence.
func (r *Report) Headline() string {
	if r.Passed {
		return fmt.Sprintf("PASSED: no promise was broken, through %d faults.", len(r.Strikes))
	}
	return "FAILED: a promise was broken, or could not be shown."
}

//go:embed page.html
var pageText string

var page = template.Must(template.New("page").Parse(pageText))

// WriteHTML writes one page that needs nothing else.
func (r *Report) WriteHTML(w io.Writer) error {
	var counterexample strings.Builder
	if r.checked.Verdict != check.Valid {
		if err := r.checked.WriteHTML(&counterexample); err != nil {
			return err
		}
	}
	return page.Execute(w, map[string]any{
		"Report": r, "Plan": r.plan, "Counterexample": counterexample.String(),
		"Elapsed": r.Load.Elapsed.Round(time.Second), "Timeline": r.timeline(),
	})
}

// The timeline is drawn in these units: fault names on top, and then the charts.
const (
	plotLeft, plotWidth = 64.0, 1000.0
	namesHeight         = 110.0
	labelWidth          = 15.0
	chartHeight         = 170.0
	chartGap            = 44.0
)

type timeline struct {
	Width, Height, Left, Right, Top, Bottom float64

	Bands   []band
	Seconds []mark
	Charts  []chart
}

type band struct {
	Strike
	X, Width float64
	LabelAt  float64 // 0 for a fault that joined another's episode, or has no room
}

type mark struct {
	At    float64
	Label string
}

type chart struct {
	Title string
	Top   float64
	Grid  []mark
	Lines []line
}

type line struct{ Name, Points string }

func (r *Report) timeline() timeline {
	seconds := r.Load.Seconds[:r.Load.Elapsed/time.Second] // the last is only part of one
	total := max(r.Load.Elapsed.Seconds(), 1)
	x := func(second float64) float64 { return plotLeft + plotWidth*min(second/total, 1) }
	t := timeline{Width: plotLeft + plotWidth + 60, Left: plotLeft, Right: plotLeft + plotWidth, Top: namesHeight}

	var episodeEnd time.Duration
	var labelled float64
	for _, s := range r.Strikes {
		b := band{Strike: s, X: x(s.From.Seconds()), Width: x(s.To.Seconds()) - x(s.From.Seconds())}
		if at := max(b.X, labelled+labelWidth); s.From >= episodeEnd && at < b.X+labelWidth {
			b.LabelAt, labelled = at, at
		}
		t.Bands, episodeEnd = append(t.Bands, b), max(episodeEnd, s.To)
	}
	for second, step := 0.0, roundStep(total/10); second <= total; second += step {
		t.Seconds = append(t.Seconds, mark{x(second), fmt.Sprint(second, " s")})
	}

	trace := func(name string, top float64, height func(load.Second) float64) line {
		var points strings.Builder
		for i, second := range seconds {
			fmt.Fprintf(&points, "%.1f,%.1f ", x(float64(i)+0.5), top+chartHeight*(1-min(max(height(second), 0), 1)))
		}
		return line{name, points.String()}
	}

	rate := chart{Title: "Requests a second", Top: namesHeight + chartGap/2}
	most := r.plan.Load.Rate
	for _, second := range seconds {
		most = max(most, float64(second.Answers))
	}
	step := roundStep(most / 4)
	most = step * math.Ceil(most/step)
	for level := 0.0; level <= most; level += step {
		rate.Grid = append(rate.Grid, mark{rate.Top + chartHeight*(1-level/most), fmt.Sprintf("%.0f", level)})
	}
	rate.Lines = []line{
		trace("answered", rate.Top, func(s load.Second) float64 { return float64(s.Answers) / most }),
		trace("failed", rate.Top, func(s load.Second) float64 { return float64(s.Reads.Failed+s.Writes.Failed) / most }),
	}

	waits := chart{Title: "Wait of the requests due in each second", Top: rate.Top + chartHeight + chartGap}
	levels := []string{"0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s", "failed"}
	for i, label := range levels {
		waits.Grid = append(waits.Grid, mark{waits.Top + chartHeight*(1-float64(i)/float64(len(levels)-1)), label})
	}
	scale := func(wait load.Millis) float64 { return (math.Log10(float64(wait)) + 1) / float64(len(levels)-1) }
	waits.Lines = []line{
		trace("write p99", waits.Top, func(s load.Second) float64 { return scale(s.Writes.P(99)) }),
		trace("read p99", waits.Top, func(s load.Second) float64 { return scale(s.Reads.P(99)) }),
		trace("write median", waits.Top, func(s load.Second) float64 { return scale(s.Writes.P(50)) }),
	}

	t.Charts, t.Bottom = []chart{rate, waits}, waits.Top+chartHeight
	t.Height = t.Bottom + 24
	return t
}

// roundStep returns the least of 1, 2, 5, 10, 20 and so on that is no less than least.
func roundStep(least float64) float64 {
	for decade := 1.0; ; decade *= 10 {
		for _, step := range []float64{decade, 2 * decade, 5 * decade} {
			if step >= least {
				return step
			}
		}
	}
}
