package reply

import "strings"

// A Refusal is a kind of error which says that a request did nothing, and that it may be sent again.
type Refusal uint8

// The zero Refusal is for every other error.
const (
	Moved       Refusal = iota + 1 // Another node has the slot.
	Unavailable                    // This node cannot serve the slot, and knows of none that can.
	Busy                           // This node may serve it in a moment.
)

// Refusals has the code of each such error.
var Refusals = map[string]Refusal{"MOVED": Moved, "CLUSTERDOWN": Unavailable, "LOADING": Unavailable, "NOTDONE": Unavailable, "TRYAGAIN": Busy}

// Contended is the error for a request that has waited in vain for keys that are lent.
const Contended = "TRYAGAIN a request across slots could not get its keys from another group in time, or still has this one's; nothing was done"

// RefusalOf takes the text of an error.
func RefusalOf(text string) Refusal {
	code, _, _ := strings.Cut(text, " ")
	return Refusals[strings.TrimSuffix(code, ":")]
}
