package traffic

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// rowsMax bounds each list of a node's report.
const rowsMax = 30

// A Report says what has kept some nodes busy in the last few seconds. Each list has the greatest first,
// and leaves out what was sampled too seldom to tell its rate.
type Report struct {
	PerSecond float64      `json:"per_second"` // All the commands.
	Load      float64      `json:"load"`       // What they cost, in seconds of work a second. It is a rough guide.
	Tags      []HotTag     `json:"tags"`
	Clients   []BusyClient `json:"clients"`
	Commands  []Slow       `json:"commands"`
}

// A HotTag is a {tag}, or a key that has none. Like all the texts of a report, its names are fit to print.
type HotTag struct {
	Tag       string  `json:"tag"`
	Tagless   bool    `json:"tagless,omitempty"`
	PerSecond float64 `json:"per_second"`
	// Key is its hottest key, if one stands out.
	Key          string  `json:"key,omitempty"`
	KeyPerSecond float64 `json:"key_per_second,omitempty"`
}

// A BusyClient is a client, and the address of its busiest connection.
type BusyClient struct {
	Client
	PerSecond float64 `json:"per_second"`
	Load      float64 `json:"load"`
	Addr      string  `json:"addr"`
	AddrLoad  float64 `json:"addr_load"`
}

// Slow is the runs of one command or script that took SlowMin or more. The key and the client are those of the longest.
type Slow struct {
	Name      string        `json:"name"`
	PerSecond float64       `json:"per_second"`
	Load      float64       `json:"load"`
	Longest   time.Duration `json:"longest_ns"`
	Key       string        `json:"key,omitempty"`
	Client    Client        `json:"client"`
}

// An estimate is a sum over all requests, from a sample of them.
type estimate struct{ sum, variance float64 }

func (e *estimate) add(value, chance float64) {
	e.sum += value / chance
	e.variance += value * value * (1 - chance) / (chance * chance)
}

// known reports whether the standard error is at most a quarter of the sum. Among a million cold keys, a few are picked by chance.
func (e *estimate) known() bool { return 16*e.variance <= e.sum*e.sum }

// A group is the estimates for a tag or a client, and for its keys or its connections.
type group struct {
	commands, cost estimate
	parts          map[string]*estimate
}

// at returns the value for a key, and adds a zero one if there is none.
func at[K comparable, V any](m *map[K]*V, key K) *V {
	if *m == nil {
		*m = map[K]*V{}
	}
	if (*m)[key] == nil {
		(*m)[key] = new(V)
	}
	return (*m)[key]
}

func (g *group) greatestPart() (name string, part *estimate) {
	name = slices.MaxFunc(slices.Sorted(maps.Keys(g.parts)), func(a, b string) int { return cmp.Compare(g.parts[a].sum, g.parts[b].sum) })
	return name, g.parts[name]
}

// Report covers the windows that have ended. It may be called from any goroutine.
func (s *Sampler) Report() (r Report) {
	closed := s.closed.Load()
	if closed == nil {
		return r
	}
	windows := *closed
	seconds := max(windows[len(windows)-1].ended-windows[0].began, time.Millisecond).Seconds()
	var tags map[Key]*group
	var clients map[Client]*group
	for _, w := range windows {
		for i := range w.samples {
			sample := &w.samples[i]
			commands, cost := float64(sample.Commands)/seconds, sample.cost.Seconds()/seconds
			r.PerSecond, r.Load = r.PerSecond+commands/sample.chance, r.Load+cost/sample.chance

			client := at(&clients, sample.Client)
			client.commands.add(commands, sample.chance)
			client.cost.add(cost, sample.chance)
			at(&client.parts, sample.Addr).add(cost, sample.chance)
			sample.addKeys(&tags, commands)
			if sample.Took >= SlowMin*time.Duration(max(1, sample.Runs)) {
				r.Commands = append(r.Commands, sample.slow(seconds))
			}
		}
	}
	r.Tags, r.Clients = hotTags(tags), busyClients(clients)
	return Merge(r)
}

// addKeys counts the commands of one sample together, since they were picked together.
func (s *Sample) addKeys(tags *map[Key]*group, commands float64) {
	byTag, byKey := map[Key]float64{}, map[Key]float64{}
	for _, key := range s.Keys {
		if key != (Key{}) {
			byTag[key.tag()] += commands / float64(len(s.Keys))
			byKey[key] += commands / float64(len(s.Keys))
		}
	}
	for tag, part := range byTag {
		at(tags, tag).commands.add(part, s.chance)
	}
	for key, part := range byKey {
		at(&at(tags, key.tag()).parts, key.Name).add(part, s.chance)
	}
}

func (k Key) tag() Key {
	k.Name = ""
	return k
}

func (s *Sample) slow(seconds float64) Slow {
	slow := Slow{
		Name: printable(s.Name), PerSecond: float64(s.Runs) / s.chance / seconds, Load: s.Took.Seconds() / s.chance / seconds,
		Longest: s.Took / time.Duration(max(1, s.Runs)), Client: s.Client.printable(),
	}
	if len(s.Keys) > 0 {
		slow.Key = printable(s.Keys[0].Name)
	}
	return slow
}

func hotTags(tags map[Key]*group) (rows []HotTag) {
	for tag, g := range tags {
		if !g.commands.known() {
			continue
		}
		row := HotTag{Tag: printable(tag.Tag), Tagless: !tag.HasTag, PerSecond: g.commands.sum}
		if key, part := g.greatestPart(); tag.HasTag {
			if row.Tag = "{" + row.Tag + "}"; part.known() {
				row.Key, row.KeyPerSecond = printable(key), part.sum
			}
		}
		if tag.Database != 0 {
			row.Tag = fmt.Sprintf("db%d %s", tag.Database, row.Tag)
		}
		rows = append(rows, row)
	}
	return rows
}

func busyClients(clients map[Client]*group) (rows []BusyClient) {
	for client, g := range clients {
		if addr, part := g.greatestPart(); g.cost.known() {
			rows = append(rows, BusyClient{client.printable(), g.commands.sum, g.cost.sum, printable(addr), part.sum})
		}
	}
	return rows
}

func (c Client) printable() Client {
	return Client{printable(c.User), printable(c.Name), printable(c.Host), c.Via}
}

// printable escapes the bytes that could steer a terminal, or that JSON cannot carry.
func printable(text string) string {
	quoted := strconv.Quote(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// Merge adds up the reports of several nodes.
func Merge(reports ...Report) (all Report) {
	for _, r := range reports {
		all.PerSecond, all.Load = all.PerSecond+r.PerSecond, all.Load+r.Load
		all.Tags, all.Clients, all.Commands = append(all.Tags, r.Tags...), append(all.Clients, r.Clients...), append(all.Commands, r.Commands...)
	}
	all.Tags = rank(all.Tags)
	all.Clients = rank(all.Clients)
	all.Commands = rank(all.Commands)
	return all
}

// A row is an item of one of a report's lists.
type row[R any] interface {
	identity() any
	plus(R) R
	size() float64
}

// rank joins the rows that are about the same thing, and returns the greatest.
func rank[R row[R]](rows []R) []R {
	ranked, index := []R{}, map[any]int{}
	for _, r := range rows {
		if i, found := index[r.identity()]; found {
			ranked[i] = ranked[i].plus(r)
		} else {
			index[r.identity()], ranked = len(ranked), append(ranked, r)
		}
	}
	slices.SortFunc(ranked, func(a, b R) int { return cmp.Compare(b.size(), a.size()) })
	return ranked[:min(len(ranked), rowsMax)]
}

func (t HotTag) identity() any { return t.Tag }
func (t HotTag) size() float64 { return t.PerSecond }

func (t HotTag) plus(u HotTag) HotTag {
	if t.Key == u.Key {
		t.KeyPerSecond += u.KeyPerSecond
	} else if u.KeyPerSecond > t.KeyPerSecond {
		t.Key, t.KeyPerSecond = u.Key, u.KeyPerSecond
	}
	t.PerSecond += u.PerSecond
	return t
}

func (c BusyClient) identity() any { return c.Client }
func (c BusyClient) size() float64 { return c.Load }

func (c BusyClient) plus(d BusyClient) BusyClient {
	if c.Addr == d.Addr {
		c.AddrLoad += d.AddrLoad
	} else if d.AddrLoad > c.AddrLoad {
		c.Addr, c.AddrLoad = d.Addr, d.AddrLoad
	}
	c.PerSecond, c.Load = c.PerSecond+d.PerSecond, c.Load+d.Load
	return c
}

func (s Slow) identity() any { return s.Name }
func (s Slow) size() float64 { return float64(s.Longest) }

func (s Slow) plus(t Slow) Slow {
	if t.Longest > s.Longest {
		s, t = t, s
	}
	s.PerSecond, s.Load = s.PerSecond+t.PerSecond, s.Load+t.Load
	return s
}
