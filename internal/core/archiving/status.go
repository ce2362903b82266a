package archiving

import (
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// Status is how the archive stands, as its sealer sees it.
type Status struct {
	// Through is the time up to which every acknowledged write can be restored. It is zero while that is not known of any time.
	Through time.Time `json:"through,omitzero"`
	// Since is when the last gap ended, or the history began.
	Since time.Time `json:"since,omitzero"`
	// Slowest is the group of which the archive has least.
	Slowest placement.GroupID `json:"slowest"`
	// Uncopied counts the groups whose next base it must have before it can list another cut.
	Uncopied int    `json:"uncopied,omitempty"`
	Trouble  string `json:"trouble,omitempty"`
}

// behindMax is how far the archive may be behind before that is a problem. An election can cost it a few seconds.
const behindMax = 10 * time.Second

// An Overview is the archive as one node has heard of it.
type Overview struct {
	Place  string `json:"place"`
	Signer string `json:"signer"` // This is the public key that the archive's label must have.
	// Behind is the time since Through, or since the node began to wait for a first cut. It is in nanoseconds.
	Behind time.Duration `json:"behind"`
	Status
}

// Lags reports whether an operator should look into it.
func (o *Overview) Lags() bool { return o.Behind > behindMax || o.Trouble != "" }

// String describes it in a sentence or two.
func (o *Overview) String() string {
	behind := o.Behind.Round(100 * time.Millisecond)
	text := fmt.Sprintf("The archive in %s is %v behind, and has no gap since %s.", o.Place, behind, o.Since.UTC().Format(time.RFC3339))
	if o.Through.IsZero() {
		text = fmt.Sprintf("This node has heard of no state that the archive in %s can restore, after %v.", o.Place, behind)
	}
	switch {
	case o.Trouble != "":
		return fmt.Sprintf("%s It cannot be written by %s.", text, o.Trouble)
	case o.Uncopied > 0:
		return fmt.Sprintf("%s Groups that have yet to be copied: %d.", text, o.Uncopied)
	case o.Lags():
		return fmt.Sprintf("%s It waits for group %d.", text, o.Slowest)
	}
	return text
}
