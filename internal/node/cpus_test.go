package node

import "testing"

func TestProcessorsHeedALimit(t *testing.T) {
	for c, want := range map[cpus]int{
		{machine: 2, allowed: 2}: 6, {machine: 4, allowed: 4}: 7, {machine: 64, allowed: 64}: 13,
		{machine: 64, allowed: 2}: 4, {machine: 64, allowed: 6}: 6, {machine: 64, allowed: 8}: 8, {machine: 64, allowed: 32}: 13,
	} {
		if got := c.processors(false); got != want {
			t.Errorf("%+v gets %d, want %d", c, got, want)
		}
	}
}
