package torture

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/harrowgate/tappet/internal/lab"
	"github.com/harrowgate/tappet/internal/lab/fault"
)

// cut is a layer in which nothing passes from one side to the other.
func cut(from, to []*member, bothWays bool) layer {
	return func(m *member, c *fault.Conditions) {
		if slices.Contains(from, m) {
			c.Cut = append(c.Cut, peerAddrs(to)...)
		} else if bothWays && slices.Contains(to, m) {
			c.Cut = append(c.Cut, peerAddrs(from)...)
		}
	}
}

func peerAddrs(nodes []*member) (addrs []string) {
	for _, m := range nodes {
		addrs = append(addrs, m.Peer)
	}
	return addrs
}

// cutOff makes a cut that leaves the smaller side no way to hear a majority's answer.
func (a *attack) cutOff(from, to []*member, bothWays bool) (heal func()) {
	i := a.impose(a.ctx, cut(from, to, bothWays))
	minority := from
	if len(to) < len(from) {
		minority = to
	}
	var ends []func()
	for _, m := range minority {
		ends = append(ends, m.cutOff.begin())
	}
	return func() {
		for _, end := range ends {
			end()
		}
		i.lift()
	}
}

func (a *attack) separate(minority, majority []*member) string {
	a.describe("%s | %s", list(minority...), list(majority...))
	moved := a.watchLeaders(minority...)
	defer a.cutOff(minority, majority, true)()
	a.wait(faultLasts)
	return moved()
}

func (a *attack) isolate() string { return a.separate([]*member{a.victim}, a.others) }
func (a *attack) split() string   { return a.separate([]*member{a.victim, a.others[0]}, a.others[1:]) }

// loseSite deals five nodes out to three sites, of which the first has the victim and the second is nearest to that.
// The longest logs are then in the second site, which cannot elect a leader without the third.
func (a *attack) loseSite() string {
	placed := append([]*member{a.victim}, a.others[:min(4, len(a.others))]...)
	var nodes []*lab.Node
	var lost []*member
	for i, m := range placed {
		if nodes = append(nodes, m.Node); i%len(lab.Sites) == 0 && 2*(len(lost)+1) < len(placed) {
			lost = append(lost, m)
		}
	}
	left := slices.DeleteFunc(a.everyone(), func(m *member) bool { return slices.Contains(lost, m) })
	a.describe("%s | %s", list(lost...), list(left...))
	defer a.impose(a.ctx, func(m *member, c *fault.Conditions) { c.Distances = lab.Distances(m.Node, nodes) }).lift()
	a.wait(2 * time.Second)

	moved := a.watchLeaders(lost...)
	heal := a.cutOff(lost, left, true)
	a.wait(outageMax + time.Second) // That covers the handovers to stand-ins.
	evidence := moved()
	heal()
	a.wait(faultLasts) // The site catches up from afar.
	return evidence
}

func (a *attack) splitOneWay() string {
	from, to := []*member{a.victim}, a.others
	a.describe("%s is not heard", a.victim.Name)
	if a.random.IntN(2) == 0 {
		from, to = to, from
		a.describe("%s hears nothing", a.victim.Name)
	}
	moved := a.watchLeaders(a.victim)
	defer a.cutOff(from, to, false)()
	a.wait(outageMax + time.Second) // a stuck group must not be saved by the healing
	return moved()
}

// splitPartly leaves one node in touch with all. The others form two sides or,
// harder, cannot reach each other at all, so that only that node can lead.
func (a *attack) splitPartly() string {
	left, right := a.others[:len(a.others)/2], a.others[len(a.others)/2:]
	l := cut(left, right, true)
	a.describe("%s | %s | %s", list(left...), a.victim.Name, list(right...))
	if a.random.IntN(2) == 0 && len(a.others) == 4 {
		l = cut(a.others, a.others, false)
		a.describe("only %s reaches anyone", a.victim.Name)
	}
	return a.suffer(l, outageMax+time.Second, fault.Blocked)
}

func (a *attack) flap() (evidence string) {
	for range 5 {
		moved := a.watchLeaders(a.victim)
		heal := a.cutOff([]*member{a.victim}, a.others, true)
		a.wait(a.between(300*time.Millisecond, 1200*time.Millisecond))
		evidence = cmp.Or(evidence, moved())
		heal()
		a.wait(a.between(20*time.Millisecond, 400*time.Millisecond))
	}
	return evidence
}

func (a *attack) congest() string { return a.throttle(false) }
func (a *attack) trickle() string { return a.throttle(true) }

func (a *attack) throttle(trickles bool) string {
	rate := 8000 << a.random.IntN(6)
	a.describe("%s, %d kB/s", a.victim.Name, rate/1000)
	moved := a.watchLeaders(a.victim)
	felt := a.suffer(on(a.victim, func(c *fault.Conditions) { c.BytesPerSecond, c.Trickles = rate, trickles }), outageMax+time.Second, fault.Delayed)
	return cmp.Or(moved(), felt)
}

func (a *attack) delay() string {
	delay := a.between(5*time.Millisecond, 50*time.Millisecond)
	a.describe("up to %v", delay)
	return a.suffer(func(_ *member, c *fault.Conditions) { c.Delay = delay }, faultLasts, fault.Delayed)
}

func (a *attack) drop() string {
	a.detail = "all"
	return a.suffer(func(_ *member, c *fault.Conditions) { c.DropRate, c.ResetRate = 0.005, 0.001 }, faultLasts, fault.Dropped)
}

// divert keeps a detour in force for a while, and returns once its calls have ended.
func (a *attack) divert(d *detour) (calls, timedOut, unknown int64) {
	a.detail = "clients"
	a.router.inForce.Store(d)
	a.wait(faultLasts)
	a.router.inForce.Store(nil)
	a.wait(detourDeadline)
	return d.calls.Swap(0), d.timedOut.Swap(0), d.unknown.Swap(0)
}

func (a *attack) loseReplies() string {
	calls, timedOut, unknown := a.divert(&a.router.lossy)
	if timedOut == 0 {
		return ""
	}
	return fmt.Sprintf("%.1f%% of requests timed out; %d writes stayed unknown", 100*float64(timedOut)/float64(calls), unknown)
}

func (a *attack) deliverLate() string {
	_, _, unknown := a.divert(&a.router.late)
	a.wait(lateMax)
	arrived := a.router.arrivedLate.Swap(0)
	if arrived == 0 || unknown == 0 {
		return ""
	}
	return fmt.Sprintf("%d writes arrived late; %d had been given up", arrived, unknown)
}
