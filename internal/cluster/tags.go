package cluster

import (
	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/traffic"
)

// hotTagsMax bounds those in a node's report.
const hotTagsMax = 5

// ownHotTags leaves out the keys that have no tag, so that no key travels by gossip or shows on a status page.
func (m *Member) ownHotTags() (hot []news.HotTag) {
	if m.config.Traffic == nil {
		return nil
	}
	for _, t := range m.config.Traffic().HotTags() {
		if !t.Tagless && len(hot) < hotTagsMax {
			hot = append(hot, news.HotTag{Tag: t.Tag, PerSecond: float32(t.PerSecond)})
		}
	}
	return hot
}

// HotTags returns the cluster's hottest tags first, by the reports of the nodes that are up. It is for a node that belongs to a cluster.
func (m *Member) HotTags() []traffic.HotTag {
	var all traffic.Report
	heard := m.gossip.News()
	for id, report := range heard.Reports {
		for _, t := range report.Hot {
			if heard.Up[id] {
				all.Tags = append(all.Tags, traffic.HotTag{Tag: t.Tag, PerSecond: float64(t.PerSecond)})
			}
		}
	}
	return traffic.Merge(all).Tags
}
