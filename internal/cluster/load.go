package cluster

import (
	"encoding/json"
	"math"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/placement"
)

// A Load is the operations a second of some groups. Unless it is Known, the rate
// of at least one of them is missing, and PerSecond counts only the others.
type Load news.Rate

// noLoad is the load of no groups at all.
var noLoad = Load{Known: true}

func (l Load) plus(rate news.Rate) Load {
	return Load{Known: l.Known && rate.Known, PerSecond: l.PerSecond + rate.PerSecond}
}

// Rounded is 0 only if there were no operations.
func (l Load) Rounded() int {
	if l.PerSecond == 0 {
		return 0
	}
	return max(1, int(math.Round(float64(l.PerSecond))))
}

// Figure returns the rounded load, or nil if it is not known.
func (l Load) Figure() *int {
	if !l.Known {
		return nil
	}
	return new(l.Rounded())
}

// MarshalJSON writes a whole number, or null.
func (l Load) MarshalJSON() ([]byte, error) { return json.Marshal(l.Figure()) }

// UnmarshalJSON reads what MarshalJSON wrote.
func (l *Load) UnmarshalJSON(text []byte) error {
	*l = Load{Known: string(text) != "null"}
	return json.Unmarshal(text, &l.PerSecond)
}

// Load returns the whole cluster's load, as far as the node has heard.
func (m *Member) Load() Load {
	v := m.View()
	if v == nil {
		return Load{}
	}
	m.summing.Lock()
	defer m.summing.Unlock()
	m.leads = m.gossip.RecentNews().LeadsIn(m.leads)
	load := noLoad
	for _, l := range liveLeads(m.leads, v)[placement.Meta+1:] {
		load = load.plus(l.Rate)
	}
	return load
}
