package spec_test

import "testing"

var watch = model{"watch"}

func TestWatch(t *testing.T) { watch.passes(t, "") }

func TestWatchNeedsEachRule(t *testing.T) {
	const asSeen, aborted = "EXEC runs only if the key is as GET saw it", "reported as aborted"
	for rule, property := range map[string]string{
		"ForgetsWhenDecided":   asSeen,
		"WatchWaitsForOverlay": asSeen,
		"TicketNamesTerm":      asSeen,
		"TicketHasNumber":      asSeen,
		"TicketHasSlotVersion": asSeen,
		"ExecComparesExpiry":   asSeen,
		"FailedWatchAborts":    asSeen,
		"RecordBeforeTicket":   aborted,
	} {
		t.Run(rule, func(t *testing.T) { watch.fails(t, rule+"=false", property) })
	}
}
