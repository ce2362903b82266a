package monitor

import (
	"cmp"
	_ "embed"
	"html/template"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harrowgate/tappet/internal/cluster"
	"github.com/harrowgate/tappet/internal/traffic"
)

//go:embed page.html
var pageText string

var pageTemplate = template.Must(template.New("").Funcs(template.FuncMap{
	"count": func(n int) string { return figure(float64(n)) },
	"load":  describeLoad,
	"size":  func(n int64) string { return humanize.Bytes(uint64(n)) },
}).Parse(pageText))

const (
	pageFreshFor = time.Second

	// Past these, tables keep only what most needs attention, and tiles shrink to squares.
	nodeRowsMax                = 10
	labelledGroupsMax          = 120
	groupRowsMin, groupRowsMax = 5, 8
)

var pageHeader = http.Header{
	"Content-Type":            {"text/html; charset=utf-8"},
	"Cache-Control":           {"no-store"},
	"Content-Security-Policy": {"default-src 'none'; style-src 'unsafe-inline'; script-src 'unsafe-inline'; connect-src 'self'; img-src data:"},
}

func (m *Monitor) renderPage(w io.Writer) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	p := newPage(m.sample(), &m.trend)
	if p.HidesTags = m.HidesTags; !p.HidesTags && p.HotTags != nil {
		p.addTags(p.HotTags())
	}
	return pageTemplate.Execute(w, p)
}

// A page is what page.html shows.
type page struct {
	Sample
	Name, Time string
	Problems   []problem
	Charts     []chart

	NodesUp, GroupsServing, Spare int

	Nodes   []nodeRow   // those that are down or ailing, then the busiest
	Cells   [][]nodeRow // all nodes, if Nodes leaves some out
	Groups  []groupRow  // all that have keys
	Busiest []groupRow
	Compact bool

	Tags      []tagRow
	HidesTags bool
}

type tagRow struct {
	Tag, PerSecond string
	Share          int
}

func (p *page) addTags(hottest []traffic.HotTag) {
	for _, t := range hottest[:min(len(hottest), len(p.Busiest))] {
		p.Tags = append(p.Tags, tagRow{t.Tag, traffic.FormatRate(t.PerSecond), int(100 * t.PerSecond / hottest[0].PerSecond)})
	}
}

type nodeRow struct {
	cluster.NodeOverview
	Health health
	Share  int // percent of the busiest one's load
}

type groupRow struct {
	cluster.GroupOverview
	Health     health
	LeaderName string
	Share      int
}

func newPage(s Sample, t *trend) *page {
	c := takeCensus(&s.Cluster)
	p := &page{
		Sample: s, Name: c.nodes[s.Self].Name, Time: time.Now().UTC().Format("15:04:05 MST"),
		Problems: problems(&s, c, t.latest()), Charts: t.charts(), NodesUp: len(c.nodes) - len(c.down),
	}
	if s.Self != 0 {
		p.addNodes(c)
		p.addGroups(c)
		p.Spare = max(0, c.spare())
	}
	return p
}

var urgency = map[health]int{degraded: 1, stopped: 2}

func (p *page) addNodes(c *census) {
	most := slices.MaxFunc(p.Cluster.Nodes, func(a, b cluster.NodeOverview) int { return a.Load.Rounded() - b.Load.Rounded() }).Load.Rounded()
	for _, n := range p.Cluster.Nodes {
		p.Nodes = append(p.Nodes, nodeRow{n, c.healthOf(n), 100 * n.Load.Rounded() / max(most, 1)})
	}
	if len(p.Nodes) <= nodeRowsMax {
		return
	}
	p.Cells = make([][]nodeRow, 1+slices.MaxFunc(p.Nodes, func(a, b nodeRow) int { return a.Cell - b.Cell }).Cell)
	for _, n := range p.Nodes {
		p.Cells[n.Cell] = append(p.Cells[n.Cell], n)
	}
	slices.SortStableFunc(p.Nodes, func(a, b nodeRow) int {
		return cmp.Or(urgency[b.Health]-urgency[a.Health], b.Load.Rounded()-a.Load.Rounded())
	})
	p.Nodes = p.Nodes[:nodeRowsMax]
}

func (p *page) addGroups(c *census) {
	most := slices.MaxFunc(p.Cluster.Groups, func(a, b cluster.GroupOverview) int { return a.Load.Rounded() - b.Load.Rounded() }).Load.Rounded()
	for _, g := range c.Groups[1:] {
		row := groupRow{g, healthOf(g.Condition), cmp.Or(c.nodes[g.Leader].Name, "no leader"), 100 * g.Load.Rounded() / max(most, 1)}
		p.Groups = append(p.Groups, row)
		if row.Health != stopped {
			p.GroupsServing++
		}
	}
	p.Compact = len(p.Groups) > labelledGroupsMax
	p.Busiest = slices.Clone(p.Groups)
	slices.SortStableFunc(p.Busiest, func(a, b groupRow) int { return b.Load.Rounded() - a.Load.Rounded() })
	p.Busiest = p.Busiest[:min(len(p.Busiest), max(len(p.Nodes), groupRowsMin), groupRowsMax)]
}

func describeLoad(l cluster.Load) string {
	switch n := figure(float64(l.Rounded())); {
	case l.Known:
		return n
	case l.PerSecond > 0:
		return "≥ " + n
	}
	return "unknown"
}

// figure writes a number for people: 3.5, 12,345, or a dash for none.
func figure(v float64) string {
	switch {
	case math.IsNaN(v):
		return "–"
	case v < 10:
		return humanize.Ftoa(math.Round(10*v) / 10)
	}
	return humanize.Comma(int64(math.Round(v)))
}
