package strangers

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/e2e"
	"github.com/harrowgate/tappet/internal/lab/hostile"
	"github.com/harrowgate/tappet/internal/ops/admin"
	"github.com/harrowgate/tappet/internal/resp"
)

// BenchmarkBystander measures what each attack does to a client that writes to the very
// group under attack, 500 times a second, open loop. Run it with -benchtime 1x.
func BenchmarkBystander(b *testing.B) {
	for _, attack := range append([]hostile.Attack{{Name: "none"}}, hostile.Attacks...) {
		for _, connections := range []int{1, 64} {
			b.Run(fmt.Sprintf("%s/%d", attack.Name, connections), func(b *testing.B) {
				c := startForBenchmark(b, false)
				target := hostile.Target{Addr: e2e.LeaderOf(b, c, "t").Addr, Tag: "t", From: afar}
				e2e.NoError(b, target.Prepare(b.Context()))
				measureBystander(b, c, increment, func(ctx context.Context) {
					if attack.Name != "none" {
						attack.Run(ctx, target, connections)
					}
				})
			})
		}
	}
}

// BenchmarkCrowds has the attacker use hundreds of connections, from an address of its own or from the bystander's.
// The bystander reads 72 KiB at a time, and connects anew five times a second.
func BenchmarkCrowds(b *testing.B) {
	for _, attack := range slices.Concat(hostile.Crowding, hostile.Attacks) {
		for _, from := range []net.IP{afar, net.IPv4(127, 0, 0, 1)} {
			b.Run(fmt.Sprintf("%s/%s", attack.Name, from), func(b *testing.B) {
				c := startForBenchmark(b, false)
				target := hostile.Target{Addr: e2e.LeaderOf(b, c, "t").Addr, Tag: "t"}
				e2e.NoError(b, target.Prepare(b.Context()))
				var login time.Duration
				coach := client.Command{Kind: client.Get, Keys: slices.Repeat([]string{"{t}:hostile:copied"}, 72)}
				measureBystander(b, c, coach, func(ctx context.Context) {
					attacker := exec.CommandContext(ctx, os.Args[0])
					attacker.Env = append(os.Environ(), fmt.Sprint(attackVariable, "=", attack.Name, " ", target.Addr, " ", from))
					e2e.NoError(b, attacker.Start())
					defer attacker.Wait()
					for pause.For(ctx, 200*time.Millisecond) {
						start := time.Now()
						if e2e.Attempt(b.Context(), resp.Dialer{}, target.Addr, "PING") != nil {
							login = time.Hour
						}
						login = max(login, time.Since(start))
					}
				})
				b.ReportMetric(login.Seconds()*1000, "worst-login-ms")
			})
		}
	}
}

const attackVariable = "TAPPET_E2E_ATTACK"

// init makes this process an attacker, if it is told to. In the bystander's, hundreds of goroutines would hold that up too.
func init() {
	words := strings.Fields(os.Getenv(attackVariable))
	for _, attack := range slices.Concat(hostile.Crowding, hostile.Attacks) {
		if len(words) == 3 && words[0] == attack.Name {
			time.AfterFunc(10*time.Second, func() { os.Exit(0) })
			attack.Run(context.Background(), hostile.Target{Addr: words[1], Tag: "t", From: net.ParseIP(words[2])}, 500)
			os.Exit(0)
		}
	}
}

var (
	afar      = net.IPv4(127, 0, 0, 66)
	increment = client.Command{Kind: client.Incr, Keys: []string{"{t}:count"}, By: 1}
)

// BenchmarkStrangers is the same for floods. It also times an honest login and a scrape during each.
func BenchmarkStrangers(b *testing.B) {
	for _, flood := range hostile.Floods {
		b.Run(flood.Name, func(b *testing.B) {
			c := startForBenchmark(b, true)
			n := e2e.LeaderOf(b, c, "t")
			var login, scrape time.Duration
			measureBystander(b, c, increment, func(ctx context.Context) {
				defer startFlood(b, flood, n, true)()
				for pause.For(ctx, 200*time.Millisecond) {
					start := time.Now()
					e2e.NoError(b, e2e.Attempt(b.Context(), resp.Dialer(c.Login), n.Addr, "PING"))
					login, start = max(login, time.Since(start)), time.Now()
					_, err := n.Fetch(b.Context(), "/metrics")
					e2e.NoError(b, err)
					scrape = max(scrape, time.Since(start))
				}
			})
			b.ReportMetric(login.Seconds()*1000, "worst-login-ms")
			b.ReportMetric(scrape.Seconds()*1000, "worst-scrape-ms")
		})
	}
}

// BenchmarkRush has a node's part of 40,000 clients connect at once, with TLS and passwords.
func BenchmarkRush(b *testing.B) {
	for _, flood := range []hostile.Flood{{Name: "none"}, hostile.Handshakes} {
		b.Run(flood.Name, func(b *testing.B) {
			c := startForBenchmark(b, true)
			n := e2e.LeaderOf(b, c, "t")
			if flood.Name != "none" {
				defer startFlood(b, flood, n, true)()
				time.Sleep(time.Second)
			}
			terms, start := sumOfTerms(b, c), time.Now()
			var all sync.WaitGroup
			for range 8000 {
				all.Go(func() {
					for b.Context().Err() == nil {
						if conn, err := resp.Dialer(c.Login).Dial(b.Context(), n.Addr); err == nil {
							b.Cleanup(func() { conn.Close() })
							return
						}
					}
				})
			}
			all.Wait()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(time.Since(start).Seconds(), "s")
			b.ReportMetric(float64(sumOfTerms(b, c)-terms), "elections")
			b.ReportMetric(float64(e2e.MostResident(c)>>20), "MiB")
		})
	}
}

func startForBenchmark(b *testing.B, secure bool) *lab.Cluster {
	c, err := lab.Start(b.Context(), lab.Config{Binary: e2e.Binary, Secure: secure, Flags: []string{"--memory-bytes", "128MiB"}})
	e2e.NoError(b, err)
	b.Cleanup(func() { c.Close() })
	e2e.AwaitPreferredLeaders(b, c)
	return c
}

func measureBystander(b *testing.B, c *lab.Cluster, command client.Command, attack func(context.Context)) {
	const lasts, every = 4 * time.Second, 2 * time.Millisecond
	store, err := client.Dial(b.Context(), c.ClientOptions())
	e2e.NoError(b, err)
	defer store.Close()
	store.Do(b.Context(), command) // so that it is connected
	termsBefore := sumOfTerms(b, c)

	ctx, stop := context.WithTimeout(b.Context(), lasts)
	defer stop()
	var all sync.WaitGroup
	all.Go(func() { attack(ctx) })
	waits, start := make([]time.Duration, lasts/every), time.Now()
	for i := range waits {
		due := start.Add(time.Duration(i) * every)
		time.Sleep(time.Until(due))
		all.Go(func() {
			waits[i] = time.Hour
			if store.Do(b.Context(), command).Outcome == client.Done {
				waits[i] = time.Since(due)
			}
		})
	}
	all.Wait()
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(sumOfTerms(b, c)-termsBefore), "elections")
	b.ReportMetric(float64(e2e.MostResident(c)>>20), "MiB")
}

// sumOfTerms goes by both the first node's replicas and its gossip, because either can be some milliseconds behind the other.
func sumOfTerms(b testing.TB, c *lab.Cluster) (sum uint64) {
	operator := admin.Admin{Dialer: resp.Dialer(c.Login)}
	var replicas []group.Status
	e2e.NoError(b, operator.Call(b.Context(), c.Nodes[0].Addr, "replicas", nil, &replicas))
	overview, err := operator.Overview(b.Context(), c.Nodes[0].Addr)
	e2e.NoError(b, err)
	heard := map[placement.GroupID]uint64{}
	for _, g := range overview.Groups {
		heard[g.ID] = g.Term
	}
	for _, r := range replicas {
		sum += max(r.Term, heard[r.Group])
	}
	return sum
}
