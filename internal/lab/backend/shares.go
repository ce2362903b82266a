package backend

import "time"

// A Share is what one node did in one second, with the requests that were due in it.
type Share struct {
	Answers int64         `json:"answers"`
	Moved   int64         `json:"moved"` // It sent so many requests on to another node.
	Slowest time.Duration `json:"slowest_ns"`
}

// shareFor returns where to count a reply of the pool's node. The warm-up is counted nowhere.
func (p *pool) shareFor(r *request) *Share {
	if r.due < 0 {
		return new(Share)
	}
	return secondOf(&p.shares, int(r.due/time.Second))
}

func secondOf(shares *[]Share, second int) *Share {
	for len(*shares) <= second {
		*shares = append(*shares, Share{})
	}
	return &(*shares)[second]
}

// Shares returns each node's part in the last run, by its address and the second.
func (b *Backend) Shares() map[string][]Share {
	all := map[string][]Share{}
	for _, t := range b.threads {
		for _, p := range t.pools {
			sums := all[p.addr]
			for second, s := range p.shares {
				sum := secondOf(&sums, second)
				*sum = Share{sum.Answers + s.Answers, sum.Moved + s.Moved, max(sum.Slowest, s.Slowest)}
			}
			all[p.addr] = sums
		}
	}
	return all
}
