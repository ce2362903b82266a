package cluster

import (
	"context"
	"sync"
)

// AcceptLulls must be called before Serve.
func (m *Member) AcceptLulls(lull func()) { m.lull = lull }

// AskForLull has every other node call the function that it gave to AcceptLulls. It returns once all have answered, or ctx has ended. See spec/ends.md.
func (m *Member) AskForLull(ctx context.Context) {
	v := m.View()
	if v == nil || !v.Map.Level.HasLulls() {
		return
	}
	var asking sync.WaitGroup
	for _, n := range v.Map.Present() {
		if n.ID == v.Self {
			continue
		}
		asking.Go(func() {
			if conn, err := m.dialer(n.ID, forLull)(ctx); err == nil {
				conn.Close()
			}
		})
	}
	asking.Wait()
}
