package dispatch

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harrowgate/tappet/internal/net/security"
)

func startOtherFake(t *testing.T) *fakeCluster {
	other := startFake(t, 1, inTurn(":1"))
	other.cluster.Store(1)
	return other
}

func TestARedirectionToAnotherClusterIsNotFollowed(t *testing.T) {
	other := startOtherFake(t)
	c := startFake(t, 1, inTurn("-MOVED 0 "+other.addrs[0])).dial(t, Options{Timeout: time.Second})
	if _, err := c.incr(t.Context(), "sales"); err == nil || len(other.commands()) > 0 {
		t.Errorf("the call ended with %v, and the other cluster got %q", err, other.commands())
	}
}

func TestAClusterThatIsFoundedAtTheSameAddressIsAnother(t *testing.T) {
	f := startFake(t, 1, inTurn(":1"))
	c := f.dial(t, Options{Timeout: time.Second})
	f.cluster.Store(1)
	if _, err := c.incr(t.Context(), "sales"); !errors.Is(err, ErrNotDone) || len(f.commands()) > 0 {
		t.Errorf("the call ended with %v, and the new cluster got %q", err, f.commands())
	}
}

// startNamedFake returns nodes that answer 2, and the URL that names their cluster.
func startNamedFake(t *testing.T, nodes int) (_ *fakeCluster, url string) {
	f := startFake(t, nodes, inTurn(":2"))
	return f, security.URL(f.id(), f.addrs[0], false)
}

func wantOurs(t *testing.T, addrs []string) {
	t.Helper()
	c, err := dialApp(t.Context(), Options{Addrs: addrs})
	if err != nil {
		t.Fatal(err)
	}
	n, err := c.incr(t.Context(), "sales")
	if c.Close(); n != 2 {
		t.Fatalf("got %d, %v", n, err)
	}
}

// The other cluster takes any password, as one does that runs a release from before 1.0.
func TestDialFindsTheClusterThatItNames(t *testing.T) {
	for ourSeeds, otherSeeds := range map[int]int{2: 1, 1: 4} {
		ours, url := startNamedFake(t, ourSeeds)
		other := startFake(t, otherSeeds, inTurn(":1"))
		other.cluster.Store(1)
		for range 20 {
			wantOurs(t, slices.Concat(other.addrs, []string{url}, ours.addrs[1:]))
		}
	}
}

func TestDialDoesNotGuessBetweenClusters(t *testing.T) {
	ours, other := startFake(t, 2, inTurn(":2")), startOtherFake(t)
	for _, seeds := range [][]string{ours.addrs[:1], ours.addrs} {
		if _, err := dialApp(t.Context(), Options{Addrs: slices.Concat(other.addrs, seeds)}); !errors.Is(err, errAmbiguous) {
			t.Errorf("with one seed of one cluster and %d of another, Dial returned %v", len(seeds), err)
		}
	}
}

func TestDialNeverShowsASecret(t *testing.T) {
	f := startFake(t, 1, inTurn("-WRONGPASS"))
	for _, rest := range []string{f.addrs[0], f.addrs[0] + "/3", "bad host", ""} {
		_, err := dialApp(t.Context(), Options{Addrs: []string{"redis://app:tappet-" + f.id() + ".hunter2@" + rest}})
		if err == nil || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("at %q, Dial returned %v", rest, err)
		}
	}
}

// Two of its three seeds have passed to another cluster.
func TestDialKeepsToItsClusterThoughMostSeedsHaveLeftIt(t *testing.T) {
	ours, other := startFake(t, 1, inTurn(":2")), startFake(t, 2, inTurn(":1"))
	other.cluster.Store(1)
	c, err := dialApp(t.Context(), Options{Addrs: slices.Concat(ours.addrs, other.addrs)})
	if err != nil {
		return
	}
	defer c.Close()
	if _, err := c.incr(t.Context(), "sales"); len(other.commands()) > 0 {
		t.Errorf("the call ended with %v, and the other cluster got %q", err, other.commands())
	}
}

// Of many seeds, most lead nowhere any more.
func TestDialCountsEverySeed(t *testing.T) {
	ours, url := startNamedFake(t, 2)
	other, retired := startOtherFake(t), startFake(t, 17, nil)
	for _, port := range retired.ports {
		port.Close()
	}
	seeds := slices.Concat(other.addrs, ours.addrs, retired.addrs)
	for range 40 {
		wantOurs(t, append(seeds, url))
		if _, err := dialApp(t.Context(), Options{Addrs: seeds}); !errors.Is(err, errAmbiguous) {
			t.Fatalf("with no URL, Dial returned %v", err)
		}
	}
}

// One seed has passed to a cluster with other passwords.
func TestDialIsNotDeniedByAnotherCluster(t *testing.T) {
	ours, other := startFake(t, 2, inTurn("+OK")), startFake(t, 1, inTurn("-WRONGPASS"))
	for range 40 {
		c, err := dialApp(t.Context(), Options{Addrs: slices.Concat(other.addrs, ours.addrs), Password: "ours"})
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
		c, err := dialApp(t.Context(), Options{Addrs: slices.Concat(other.addrs, ours.addrs), Password: "old"})
		if err == nil {
			c.Close()
		}
		if !errors.Is(err, ErrDenied) {
			t.Errorf("with %d seeds that refuse and one that does not, Dial returned %v", seeds, err)
		}
	}
}

func TestANodeThatIsFullDoesNotDenyDial(t *testing.T) {
	full, free := startFake(t, 2, inTurn("-ERR max number of clients reached")), startFake(t, 1, inTurn("+OK"))
	c, err := dialApp(t.Context(), Options{Addrs: slices.Concat(full.addrs, free.addrs), Password: "ours"})
	if err != nil {
		t.Fatal(err)
	}
	c.Close()
}

func TestTheDeadlineDoesNotHideWhyNoSeedAnswered(t *testing.T) {
	var tried atomic.Bool
	dial := func(ctx context.Context, _ string) (net.Conn, error) {
		if !tried.Swap(true) {
			return nil, errors.New("the cable is out")
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	_, err := dialApp(t.Context(), Options{Addrs: []string{"127.0.0.1:1"}, Dial: dial, Timeout: 500 * time.Millisecond})
	if err == nil || !strings.Contains(err.Error(), "the cable is out") {
		t.Errorf("got %v, want the first failure as the cause", err)
	}
}

// B3627.
func TestADeniedDialDoesNotWaitForASilentSeed(t *testing.T) {
	ours, silent := startFake(t, 2, inTurn("-WRONGPASS")), startFake(t, 1, inTurn(goSilent))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := dialApp(ctx, Options{Addrs: slices.Concat(ours.addrs, silent.addrs), Password: "old", Timeout: time.Hour, AttemptTimeout: time.Hour})
	if !errors.Is(err, ErrDenied) || ctx.Err() != nil {
		t.Errorf("Dial returned %v, and its context has %v", err, ctx.Err())
	}
}
