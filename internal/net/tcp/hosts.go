package tcp

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// An answer is used for this long without asking again, so redials do not flood the name servers.
	freshFor = time.Second
	// A host whose addresses are known waits only this long for a newer answer.
	knownPatience = 100 * time.Millisecond
	// hostsMax is several times the largest cluster. Beyond it, the host that was asked for longest ago is forgotten.
	hostsMax = 4096

	lookupsAheadMax = 16 // at once
)

// Hosts is this process's table.
var Hosts = newHostTable(func(host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(context.Background(), "ip", host) // the resolver has its own limits
})

// A HostTable keeps the last addresses that each host name had, and uses them while the name servers are slow,
// silent or wrong. An old address does no harm, because every connection checks whose node it has reached.
type HostTable struct {
	lookUp func(host string) ([]netip.Addr, error)

	mu    sync.Mutex
	hosts map[string]*hostEntry
}

// A Host is what is known of a name.
type Host struct {
	IPs []netip.Addr // from the last lookup that succeeded; never changed in place
	Err error        // of the last lookup
}

type hostEntry struct {
	Host
	askedAt, answeredAt time.Time
	pending             chan struct{} // closed when the lookup ends; nil if none is under way
}

func newHostTable(lookUp func(string) ([]netip.Addr, error)) *HostTable {
	return &HostTable{lookUp: lookUp, hosts: map[string]*hostEntry{}}
}

func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return host != "" && err != nil
}

// Resolve returns a host name's addresses. For an IP address or an empty host it returns nothing, at once.
func (t *HostTable) Resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if !isName(host) {
		return nil, nil
	}
	t.mu.Lock()
	entry := t.entry(host)
	if entry.pending == nil && time.Since(entry.answeredAt) >= freshFor {
		entry.pending, entry.askedAt = make(chan struct{}), time.Now()
		go t.refresh(host, entry)
	}
	before := *entry
	t.mu.Unlock()

	if err := before.await(ctx); err != nil {
		return nil, fmt.Errorf("lookup %s: the name servers have not answered yet: %w", host, err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(entry.IPs) == 0 {
		return nil, entry.Err
	}
	return entry.IPs, nil
}

// await returns when the lookup has ended, or when it is better to go by the known addresses.
func (e hostEntry) await(ctx context.Context) error {
	if e.pending == nil {
		return nil
	}
	var impatient <-chan time.Time
	if len(e.IPs) > 0 {
		impatient = time.After(knownPatience - time.Since(e.askedAt))
	}
	select {
	case <-e.pending:
	case <-impatient:
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}

func (t *HostTable) refresh(host string, entry *hostEntry) {
	found, err := t.lookUp(host)
	var ips []netip.Addr
	for _, ip := range found {
		ips = append(ips, ip.Unmap())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		entry.IPs = ips
	}
	close(entry.pending)
	entry.Err, entry.answeredAt, entry.pending = err, time.Now(), nil
}

func (t *HostTable) entry(host string) *hostEntry {
	if t.hosts[host] != nil {
		return t.hosts[host]
	}
	if len(t.hosts) >= hostsMax {
		byAge := func(a, b string) int { return t.hosts[a].askedAt.Compare(t.hosts[b].askedAt) }
		delete(t.hosts, slices.MinFunc(slices.Collect(maps.Keys(t.hosts)), byAge))
	}
	t.hosts[host] = new(hostEntry)
	return t.hosts[host]
}

// NeedsLookup reports whether the host of a HOST:PORT is a name.
func NeedsLookup(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return isName(host)
}

// LookUpAhead finds the hosts of these HOST:PORTs that are not known yet, several at once, for when they are needed.
func (t *HostTable) LookUpAhead(ctx context.Context, addrs []string) {
	known := t.All()
	turns := make(chan struct{}, lookupsAheadMax)
	var lookups sync.WaitGroup
	defer lookups.Wait()
	for _, addr := range addrs {
		host, _, _ := net.SplitHostPort(addr)
		if len(known[host].IPs) == 0 && ctx.Err() == nil {
			turns <- struct{}{}
			lookups.Go(func() {
				_, _ = t.Resolve(ctx, host) // whoever dials the host gets the error
				<-turns
			})
		}
	}
}

// All returns every name in the table.
func (t *HostTable) All() map[string]Host {
	t.mu.Lock()
	defer t.mu.Unlock()
	all := make(map[string]Host, len(t.hosts))
	for host, entry := range t.hosts {
		all[host] = entry.Host
	}
	return all
}

// Remember gives the table addresses that an earlier process found. The name is still looked up when it is needed.
func (t *HostTable) Remember(host string, ips []netip.Addr) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.entry(host).IPs = ips
}
