package dispatch

import (
	"slices"
	"testing"
	"time"
)

func TestAnIdleClientSoonLearnsOfANewNode(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	f.listed.Store(new("id " + f.addrs[0] + "@1\n"))
	c := f.dial(t, Options{})
	added := startFake(t, 1, nil).addrs[0]
	f.listed.Store(new("id " + f.addrs[0] + "@1\nid " + added + "@1\n"))
	for began := time.Now(); !slices.Contains(c.Addrs(), added); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > 20*time.Second {
			t.Fatalf("it knows only %v", c.Addrs())
		}
	}
}
