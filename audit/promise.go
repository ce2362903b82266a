package main

import (
	"fmt"
	"io"
	"log"
	"sync/atomic"
	"text/tabwriter"
)

// A promise counts the evidence for one claim in the documents.
type promise struct {
	text                  string
	ops, faults, breaches atomic.Int64
}

var promises []*promise

func promised(text string) *promise {
	p := &promise{text: text}
	promises = append(promises, p)
	return p
}

var (
	kept        = promised("An acknowledged write is kept")
	instant     = promised("One instant between call and reply: tappet check")
	second      = promised("One instant between call and reply: Porcupine")
	hotFresh    = promised("200 clients on one key never read stale: zone test")
	once        = promised("A resent write takes effect once")
	refusal     = promised("An error other than UNCERTAIN was not applied")
	prompt      = promised("A request is answered within 2 s")
	ordered     = promised("A pipeline keeps its order")
	parties     = promised("A party is whole, and its hold never ends early")
	soldOnce    = promised("No seat is sold twice, and what a buyer is told is final")
	punctual    = promised("With nothing wrong, a hold ends at most 1 s late")
	minority    = promised("A minority refuses")
	resumes     = promised("A majority serves again within 5 s")
	routed      = promised("Any node of a majority leads a client to service within 5 s")
	across      = promised("So does any node of a minority, if the client reaches both sides")
	yields      = promised("A node with a slow CPU or links gives its groups away, and later leads again")
	catchesUp   = promised("A bad disk catches up before it votes or answers")
	contained   = promised("A damaged frame costs only its own groups")
	replaced    = promised("A replaced node that wakes says so, and exits")
	signals     = promised("The health signals tell the truth")
	unaided     = promised("Every node comes back without an operator")
	membership  = promised("Joins and removals finish under faults")
	seamless    = promised("Moving groups or their leaders loses no request")
	backups     = promised("A backup is fresh, whole and checked")
	hidden      = promised("No client sees part of a restore")
	bounded     = promised("No client exhausts a node")
	commands    = promised("Commands, limits and roles are as documented")
	oneCluster  = promised("Two clusters are never taken for one")
	spared      = promised("No file is harmed that is not Tappet's")
	goCalls     = promised("The Go client's calls end as documented")
	steady      = promised("A cluster with no fault, or an even one, keeps its leaders")
	guarded     = promised("Credentials guard every port, and can be changed")
	judges      = promised("Torture and bench give true verdicts")
	serial      = promised("Transactions and scripts run once, whole, and in the order of time")
	likeRedis   = promised("In that order, Redis gives the same replies on collections")
	watched     = promised("A watched transaction runs only if its key has not changed")
	queued      = promised("A queue gives each item to one client, oldest first, and loses none")
	followed    = promised("XREAD shows each entry once, in order")
	scanned     = promised("A scan finds each lasting key or member exactly once")
	forwarded   = promised("The proxy answers within 1.8 s, and keeps its connections")
	exact       = promised("In a flood of pipelines, every count is exact")
	divided     = promised("A split finishes through faults")
	repaired    = promised("A dead node is replaced, and settings take effect")
	salvaged    = promised("Copies serve nothing, and their salvage has every acknowledged write")
	fed         = promised("A feed has each change once, in order, and agrees with every reply")
	booked      = promised("So has the file of tappet changes, though it is killed")
	published   = promised("A message comes in order, at most once, and never if it was undone")
	delivered   = promised("With nothing wrong, every message comes")
	recovered   = promised("Lost groups are recovered with all that the survivors had")
	imported    = promised("An import that succeeds has copied every key, with its expiry")
	spanned     = promised("A request across groups runs once, whole, and at one instant")
	travelled   = promised("A journey is never half sold, and its hold never ends early")
	joined      = promised("Merges finish through faults")
	scrubbed    = promised("A running node replaces its damaged files, and calls no sound one damaged")
	compared    = promised("No replica is said to differ from the others")
	upgraded    = promised("Neighbouring releases serve together, until the upgrade is finished")
	inSequence  = promised("A pipeline keeps its order across groups")
	listed      = promised("CLIENT LIST names each lasting connection once")
	survives    = promised("No node, proxy or tool crashes or hangs")
	acrossLoops = promised("A connection keeps its state, and admins find it, on any loop")
	mirrored    = promised("The only user of some keys gets the replies that Redis gives")
	cleared     = promised("A script that clears a backlog does so whole or not at all")
	outlasting  = promised("Keys that outlive checkpoints, rebuilds and upgrades stay as on Redis")
	gauged      = promised("A script that is tried as a read, or shares a loan, is fresh and runs once")
	fieldsLast  = promised("A field's hold never ends early, and never comes back")
	reloaded    = promised("A change of functions takes effect at one instant")
	switched    = promised("A switch, a salvage or a restore changes no key, field or function")
	accounted   = promised("After a promotion, each write is whole, and is kept or listed")
	paired      = promised("The commands for a standby succeed through faults")
	thrifty     = promised("The checker finishes, within its limits")
	sound       = promised("The checker passes no bad history")
	complete    = promised("The checker's counterexamples are real")
	wary        = promised("The checker passes nothing unread or unfinished")
)

// expect counts one observation, and a breach unless it held.
func (p *promise) expect(held bool, format string, args ...any) {
	p.ops.Add(1)
	if !held {
		p.breach(format, args...)
	}
}

func (p *promise) breach(format string, args ...any) {
	if p.breaches.Add(1) <= 12 {
		log.Printf("BROKEN: %s: %.600s", p.text, fmt.Sprintf(format, args...))
	}
}

// report prints the table. In a whole audit, a promise that nothing tested has not passed.
func report(out io.Writer) (passed bool) {
	passed = true
	whole := *match == "" && *wanted == "" && *oneCase == "" && *only == allParts
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "PROMISE\tOPERATIONS\tFAULTS\tRESULT")
	for _, p := range promises {
		result := "held"
		if n := p.breaches.Load(); n > 0 {
			result, passed = fmt.Sprintf("BROKEN (%d)", n), false
		} else if p.ops.Load() == 0 && !whole {
			continue
		} else if p.ops.Load() == 0 {
			result, passed = "not tested", false
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", p.text, p.ops.Load(), p.faults.Load(), result)
	}
	check(table.Flush())
	return passed
}
