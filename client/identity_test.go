package client

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/lab/known"
)

func startOtherFake(t *testing.T) *fakeCluster {
	other := startFake(t, 1, inTurn(":1"))
	other.cluster.Store(1)
	return other
}

func TestARedirectionToAnotherClusterIsNotFollowed(t *testing.T) {
	other := startOtherFake(t)
	c := startFake(t, 1, inTurn("-MOVED 0 "+other.addrs[0])).dial(t, Options{Timeout: time.Second})
	if _, err := c.Incr(t.Context(), "sales"); err == nil || len(other.commands()) > 0 {
		t.Errorf("the call ended with %v, and the other cluster got %q", err, other.commands())
	}
}

func TestAClusterThatIsFoundedAtTheSameAddressIsAnother(t *testing.T) {
	f := startFake(t, 1, inTurn(":1"))
	c := f.dial(t, Options{Timeout: time.Second})
	f.cluster.Store(1)
	if _, err := c.Incr(t.Context(), "sales"); !errors.Is(err, ErrNotDone) || len(f.commands()) > 0 {
		t.Errorf("the call ended with %v, and the new cluster got %q", err, f.commands())
	}
}

func TestDialChoosesTheClusterOfMostSeeds(t *testing.T) {
	ours, other := startFake(t, 2, inTurn(":2")), startOtherFake(t)
	for range 20 {
		c, err := Dial(t.Context(), Options{Addrs: slices.Concat(other.addrs, ours.addrs)})
		if err != nil {
			t.Fatal(err)
		}
		n, err := c.Incr(t.Context(), "sales")
		if c.Close(); n != 2 {
			t.Fatalf("got %d, %v", n, err)
		}
	}
	_, err := Dial(t.Context(), Options{Addrs: []string{other.addrs[0], ours.addrs[0]}})
	if err == nil || !strings.Contains(err.Error(), "different clusters") {
		t.Errorf("with one seed of each, Dial returned %v", err)
	}
}

// Two of its three seeds have passed to another cluster. It would be given the same, and hear the same, if that one were meant.
func TestDialKeepsToItsClusterThoughMostSeedsHaveLeftIt(t *testing.T) {
	known.Bug(t, 4, `the other cluster got .*sales`)
	ours, other := startFake(t, 1, inTurn(":2")), startFake(t, 2, inTurn(":1"))
	other.cluster.Store(1)
	c, err := Dial(t.Context(), Options{Addrs: slices.Concat(ours.addrs, other.addrs)})
	if err != nil {
		return
	}
	defer c.Close()
	if _, err := c.Incr(t.Context(), "sales"); len(other.commands()) > 0 {
		t.Errorf("the call ended with %v, and the other cluster got %q", err, other.commands())
	}
}

// Of many seeds, most lead nowhere any more.
func TestDialCountsEverySeed(t *testing.T) {
	ours, other, retired := startFake(t, 2, inTurn(":2")), startOtherFake(t), make([]string, 17)
	for range 40 {
		c, err := Dial(t.Context(), Options{Addrs: slices.Concat(other.addrs, ours.addrs, retired)})
		if err != nil {
			t.Fatal(err)
		}
		n, err := c.Incr(t.Context(), "sales")
		if c.Close(); n != 2 {
			t.Fatalf("got %d, %v", n, err)
		}
	}
}

// One seed has passed to a cluster with other passwords.
func TestDialIsNotDeniedByAnotherCluster(t *testing.T) {
	ours, other := startFake(t, 2, inTurn("+OK")), startFake(t, 1, inTurn("-WRONGPASS"))
	for range 40 {
		c, err := Dial(t.Context(), Options{Addrs: slices.Concat(other.addrs, ours.addrs), Password: "ours"})
		if err != nil {
			t.Fatal(err)
		}
		c.Close()
	}
}

// The password is out of date, and one seed has passed to a cluster that takes it.
func TestDialDoesNotTakeAStrangerForItsPassword(t *testing.T) {
	for _, seeds := range []int{1, 2, 8} {
		ours, other := startFake(t, seeds, inTurn("-WRONGPASS")), startOtherFake(t)
		c, err := Dial(t.Context(), Options{Addrs: slices.Concat(other.addrs, ours.addrs), Password: "old"})
		if err == nil {
			c.Close()
		}
		if !errors.Is(err, errDenied) {
			t.Errorf("with %d seeds that refuse and one that does not, Dial returned %v", seeds, err)
		}
	}
}

func TestANodeThatIsFullDoesNotDenyDial(t *testing.T) {
	full, free := startFake(t, 2, inTurn("-ERR max number of clients reached")), startFake(t, 1, inTurn("+OK"))
	c, err := Dial(t.Context(), Options{Addrs: slices.Concat(full.addrs, free.addrs), Password: "ours"})
	if err != nil {
		t.Fatal(err)
	}
	c.Close()
}
