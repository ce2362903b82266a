package check

import (
	_ "embed"
	"html/template"
	"io"
	"slices"
	"strings"

	"github.com/harrowgate/tappet/history"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

type pageRow struct {
	storyLine
	Left, Width float64 // percent
	Class       string
}

type pageTick struct {
	Left  float64
	Label string
}

// WriteHTML writes the result as one page that needs no other file and no script.
// A counterexample is drawn as a timeline.
func (r Result) WriteHTML(w io.Writer) error {
	headline, details, _ := strings.Cut(strings.TrimPrefix(r.String(), r.Verdict.String()+": "), "\n")
	page := struct {
		Verdict  Verdict
		Headline string
		Checked  string
		Rows     []pageRow
		Ticks    []pageTick
		Reasons  []string
	}{
		Verdict:  r.Verdict,
		Headline: strings.ToUpper(headline[:1]) + headline[1:],
		Checked:  plural(r.Ops, "operation") + " on " + plural(r.Keys, "key"),
	}
	if r.Verdict == Invalid {
		s := r.story()
		page.Rows, page.Ticks = timeline(s.Lines, r.untimed)
		page.Reasons = s.Reasons
	} else if details != "" {
		page.Reasons = strings.Split(details, "\n")
	}
	return pageTemplate.Execute(w, page)
}

// timeline spaces calls and replies evenly. Only their order matters, and to scale a gap of a
// microsecond that proves everything would vanish beside a hold of ten minutes.
func timeline(lines []storyLine, untimed bool) (rows []pageRow, ticks []pageTick) {
	var times []int64
	for _, line := range lines {
		if times = append(times, line.Call); line.Answered() {
			times = append(times, line.Return)
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	left := func(t int64) float64 {
		i, _ := slices.BinarySearch(times, t)
		return 100 * (float64(i) + 0.5) / float64(len(times))
	}
	const labelsMax = 12
	for i, t := range times {
		ticks = append(ticks, pageTick{Left: left(t)})
		if !untimed && i%(1+(len(times)-1)/labelsMax) == 0 {
			ticks[i].Label = elapsed(t - times[0])
		}
	}
	for _, line := range lines {
		row := pageRow{storyLine: line, Left: left(line.Call), Width: left(line.Return) - left(line.Call), Class: "write"}
		switch {
		case !line.Answered():
			row.Width, row.Class = 100-row.Left, "source open"
		case !line.InCore:
			row.Class = "source"
		case line.Kind == history.Get || line.Outcome == history.Refused:
			row.Class = "read"
		}
		rows = append(rows, row)
	}
	return rows, ticks
}
