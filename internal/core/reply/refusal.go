package reply

import (
	"slices"
	"strings"
)

// A Refusal is a kind of error which says that a request did nothing. Unless it is Final, the request may be sent again.
type Refusal uint8

// The zero Refusal is for every other error.
const (
	Moved       Refusal = iota + 1 // Another node has the slot.
	Unavailable                    // This node cannot serve the slot, and knows of none that can.
	Busy                           // This node may serve it in a moment.
	Final                          // It would be refused again.
)

// Refusals has the code of each error after which a request may be sent again.
var Refusals = map[string]Refusal{"MOVED": Moved, "CLUSTERDOWN": Unavailable, "LOADING": Unavailable, "NOTDONE": Unavailable, "TRYAGAIN": Busy}

var finalCodes = []string{"ERR", "OOM", "CROSSSLOT", "NOPERM", "NOSCRIPT", "WRONGTYPE"}

// Uncertain is the code of the one error that leaves open whether its request has taken effect.
const Uncertain = "UNCERTAIN"

// Contended is the error for a request that has waited in vain for keys that are lent.
const Contended = "TRYAGAIN a request across slots could not get its keys from another group in time, or still has this one's; nothing was done"

// Unrecorded is the error for an admin's request that has run, and cannot be acknowledged. A repeat would get the same until the log is mended.
const Unrecorded = "UNCERTAIN it has run, but a node cannot write that to its audit log; see the node's own log for why"

// RefusalOf takes the text of an error.
func RefusalOf(text string) Refusal {
	code, _, _ := strings.Cut(text, " ")
	if slices.Contains(finalCodes, code) {
		return Final
	}
	return Refusals[strings.TrimSuffix(code, ":")]
}
