package front

import (
	"slices"
	"testing"
)

func TestOnlyASmallProxySparesItsLastLoop(t *testing.T) {
	for name, c := range map[string]struct {
		plain *Plain
		want  []int64
	}{
		"a cluster address": {nil, []int64{45, 45, 45, 45}},
		"a plain address":   {&Plain{}, []int64{45, 45, 45, 45}},
		"a small proxy":     {&Plain{IsProxy: true}, []int64{50, 50, 50, 30}},
		"a large proxy":     {&Plain{IsProxy: true}, []int64{30, 30, 30, 30, 30, 30}},
	} {
		s := &Server{config: Config{Plain: c.plain}}
		for i := range c.want {
			s.loops = append(s.loops, &loop{server: s, index: i})
		}
		got := make([]int64, len(c.want))
		for range 180 {
			l := s.emptiest()
			got[l.index] = l.population.Add(1)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("the loops of %s have %v", name, got)
		}
	}
}
