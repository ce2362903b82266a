package traffic

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/dustin/go-humanize"
)

// RowsMax bounds each list of a node's report.
const RowsMax = 30

// A Report says what has kept some nodes busy in the last few seconds. Each list has the greatest first,
// and leaves out what was sampled too seldom to tell its rate.
type Report struct {
	PerSecond float64      `json:"per_second"` // All the commands.
	Load      float64      `json:"load"`       // What they cost, in seconds of work a second. It is a rough guide.
	Tags      []HotTag     `json:"tags"`
	Clients   []BusyClient `json:"clients"`
	Commands  []Slow       `json:"commands"`
	// Spanning has the first keys of the requests that used several slots, by what comes before their first colon.
	Spanning []SpanningPrefix `json:"spanning"`
	// Largest does not come from samples. It has the keys that take the most memory now, however seldom they are used.
	Largest []LargeKey `json:"largest"`
}

// A LargeKey is a key and the memory that its value takes.
type LargeKey struct {
	Key   string `json:"key"`
	Type  string `json:"type"`
	Bytes int64  `json:"bytes"`
	ID    uint64 `json:"id,string"` // It tells apart long keys that begin alike.
}

// NewLargeKey makes the name fit to print.
func NewLargeKey(database int, key, kind string, bytes int64) LargeKey {
	return LargeKey{Key{Database: database, Tag: shorten([]byte(key))}.describe(), kind, bytes, xxhash.Sum64String(key) + uint64(database)}
}

func (k LargeKey) identity() any { return k.ID }
func (k LargeKey) size() float64 { return float64(k.Bytes) }

// plus is for a key that two nodes have named, as its group changed leaders.
func (k LargeKey) plus(LargeKey) LargeKey { return k }

// A SpanningPrefix is how often the keys with one prefix were used together with keys of other slots.
type SpanningPrefix struct {
	Prefix    string  `json:"prefix"`
	PerSecond float64 `json:"per_second"`
}

func (p SpanningPrefix) identity() any { return p.Prefix }
func (p SpanningPrefix) size() float64 { return p.PerSecond }

func (p SpanningPrefix) plus(q SpanningPrefix) SpanningPrefix {
	p.PerSecond += q.PerSecond
	return p
}

// spanning leaves out keys with a {tag}, since whoever chose that knows of slots.
func (recent Recent) spanning() (rows []SpanningPrefix) {
	rates := estimates[string]{}
	for s, perSecond := range recent.samples {
		if i := slices.IndexFunc(s.Keys, func(k Key) bool { return k.Name != "" }); s.Spans && i >= 0 && !s.Keys[i].HasTag {
			prefix, _, _ := strings.Cut(s.Keys[i].Name, ":")
			rates.add(prefix, perSecond, s.chance)
		}
	}
	for prefix, rate := range rates {
		if rate.known() {
			rows = append(rows, SpanningPrefix{printable(prefix), rate.sum})
		}
	}
	return rows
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

type estimates[K comparable] map[K]estimate

func (all estimates[K]) add(key K, value, chance float64) {
	e := all[key]
	all[key] = estimate{e.sum + value/chance, e.variance + value*value*(1-chance)/(chance*chance)}
}

// known reports whether the standard error is at most a quarter of the sum. Among a million cold keys, a few are picked by chance.
func (e estimate) known() bool { return 16*e.variance <= e.sum*e.sum }

// Recent is the samples of the last few windows, the oldest first. It never changes.
type Recent []window

// With adds the samples of another Sampler, whose windows end at about the same times.
func (recent Recent) With(other Recent) Recent {
	all := slices.Concat(recent, other)
	slices.SortFunc(all, func(a, b window) int { return cmp.Compare(a.began, b.began) })
	return all
}

// samples yields each with the number of commands a second that it has by itself.
func (recent Recent) samples(yield func(_ *Sample, perSecond float64) bool) {
	for _, w := range recent {
		for i := range w.samples {
			if !yield(&w.samples[i], float64(w.samples[i].Commands)/recent.seconds()) {
				return
			}
		}
	}
}

func (recent Recent) seconds() float64 {
	return max(recent[len(recent)-1].ended-recent[0].began, time.Millisecond).Seconds()
}

// Report works out the figures.
func (recent Recent) Report() (r Report) {
	type connection struct {
		Client
		addr string
	}
	commands, costs, connections := estimates[Client]{}, estimates[Client]{}, estimates[connection]{}
	for s, perSecond := range recent.samples {
		cost := s.cost.Seconds() / recent.seconds()
		r.PerSecond, r.Load = r.PerSecond+perSecond/s.chance, r.Load+cost/s.chance
		commands.add(s.Client, perSecond, s.chance)
		costs.add(s.Client, cost, s.chance)
		connections.add(connection{s.Client, s.Addr}, cost, s.chance)
		if s.Took >= SlowMin*time.Duration(max(1, s.Runs)) {
			r.Commands = append(r.Commands, s.slow(recent.seconds()))
		}
	}
	busiest := map[Client]connection{}
	for c, cost := range connections {
		if cost.sum > connections[busiest[c.Client]].sum {
			busiest[c.Client] = c
		}
	}
	for c, cost := range costs {
		if cost.known() {
			r.Clients = append(r.Clients, BusyClient{c.printable(), commands[c].sum, cost.sum, printable(busiest[c].addr), connections[busiest[c]].sum})
		}
	}
	r.Tags, r.Spanning = recent.HotTags(), recent.spanning()
	return Merge(r)
}

// HotTags returns the hottest first.
func (recent Recent) HotTags() (rows []HotTag) {
	tags := recent.countKeys(Key.tag)
	keys := recent.countKeys(func(k Key) Key {
		if !k.HasTag || !tags[k.tag()].known() {
			return Key{}
		}
		return k
	})
	hottest := map[Key]Key{}
	for key, rate := range keys {
		if rate.known() && rate.sum > keys[hottest[key.tag()]].sum {
			hottest[key.tag()] = key
		}
	}
	for tag, rate := range tags {
		if rate.known() {
			rows = append(rows, HotTag{tag.describe(), !tag.HasTag, rate.sum, printable(hottest[tag].Name), keys[hottest[tag]].sum})
		}
	}
	return rank(rows)
}

// countKeys counts the commands for each class of key but the zero one. Those of one sample were picked together, so they count as one pick.
func (recent Recent) countKeys(classOf func(Key) Key) estimates[Key] {
	rates, own := estimates[Key]{}, map[Key]float64{}
	for s, perSecond := range recent.samples {
		for _, key := range s.Keys {
			own[classOf(key)] += perSecond / float64(len(s.Keys))
		}
		for class, part := range own {
			rates.add(class, part, s.chance)
		}
		clear(own)
	}
	delete(rates, Key{})
	return rates
}

func (k Key) tag() Key {
	k.Name = ""
	return k
}

func (k Key) describe() string {
	text := printable(k.Tag)
	if k.HasTag {
		text = "{" + text + "}"
	}
	if k.Database != 0 {
		text = fmt.Sprintf("db%d %s", k.Database, text)
	}
	return text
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

func (c Client) printable() Client {
	return Client{printable(c.User), printable(c.Name), printable(c.Host), c.Via}
}

// printable escapes the bytes that could steer a terminal, or that JSON cannot carry.
func printable(text string) string {
	quoted := strconv.Quote(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}

// FormatRate keeps no more digits than a sample can give.
func FormatRate(perSecond float64) string {
	if perSecond < 10 {
		return humanize.FtoaWithDigits(perSecond+0.05, 1)
	}
	unit := math.Pow(10, math.Floor(math.Log10(perSecond))-1)
	return humanize.Comma(int64(math.Round(perSecond/unit) * unit))
}

// Merge adds up the reports of several nodes.
func Merge(reports ...Report) (all Report) {
	for _, r := range reports {
		all.PerSecond, all.Load = all.PerSecond+r.PerSecond, all.Load+r.Load
		all.Tags, all.Clients, all.Commands = append(all.Tags, r.Tags...), append(all.Clients, r.Clients...), append(all.Commands, r.Commands...)
		all.Spanning, all.Largest = append(all.Spanning, r.Spanning...), append(all.Largest, r.Largest...)
	}
	all.Tags = rank(all.Tags)
	all.Clients = rank(all.Clients)
	all.Commands = rank(all.Commands)
	all.Spanning = rank(all.Spanning)
	all.Largest = rank(all.Largest)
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
	return ranked[:min(len(ranked), RowsMax)]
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
