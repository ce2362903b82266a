package sites

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/kv"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/standby"
	"github.com/harrowgate/tappet/internal/ops/admin"
)

// A Rejoining makes a site that has been replaced the standby of the one that replaced it.
type Rejoining struct {
	Primary, Old *Site
	// List is given a function that writes the old site's lost writes. Once it has returned nil, they may be erased, so it must have made them safe.
	List func(write func(io.Writer) error) error
	// Erase lets the old site be erased even if its list is incomplete, or if it is the standby already.
	Erase bool

	// Listed says that List was called, with so many Lines. Incomplete has the reasons why it may lack some, if any.
	Listed     bool
	Lines      int
	Incomplete []string
}

// ErrIncomplete means that nothing was erased, since the list lacks some writes.
var ErrIncomplete = errors.New("the list of lost writes is incomplete")

// Run returns once the old site has caught up.
func (r *Rejoining) Run(ctx context.Context) error {
	primary, old := r.Primary, r.Old
	if old.Site.Name == "" || old.Site.Name != primary.Site.Name {
		return errors.New("the second cluster was never in a pair with the first; for a new standby, use 'tappet standby start'" + unchanged)
	}
	if _, err := old.greet(ctx, primary.Cluster, primary.Addrs); err != nil { // That fences it, if nothing has yet.
		return err
	} else if err := old.refresh(ctx); err != nil {
		return err
	}
	erases := r.Erase || old.Site.Role == placement.Fenced
	if old.Site.Role == placement.Fenced { // The list is worth having even if the site cannot be the standby.
		if err := r.List(func(w io.Writer) error { return r.list(ctx, w) }); err != nil {
			return fmt.Errorf("%w%s", err, unchanged)
		}
		if r.Listed = true; len(r.Incomplete) > 0 && !r.Erase {
			return ErrIncomplete
		}
	}
	if err := checkPair(ctx, primary, old, erases); err != nil {
		return err
	}
	return pair(ctx, primary, old, erases)
}

func (r *Rejoining) list(ctx context.Context, w io.Writer) error {
	groups, err := r.Old.groups(ctx, func(g admin.GroupStatus) bool { return g.Closed })
	if err != nil {
		return err
	}
	takeover, lines := r.Old.Site.Takeover, json.NewEncoder(w)
	lines.SetEscapeHTML(false)
	var short []placement.GroupID
	wasReplaced := takeover.From == r.Old.Cluster
	if !wasReplaced { // A standby that has been dropped has lost nothing. Any other site does not know where its logs have parted from the primary's.
		takeover.Cut = 0
	} else if takeover.Retired < r.Old.Shape.Retired() {
		r.Incomplete = append(r.Incomplete, "the old primary has merged some groups away since the cut")
	}
	if wasReplaced && takeover.Lineage != r.Old.Site.Lineage { // Its logs may have lost their ends, and nothing in them would show that.
		r.Incomplete = append(r.Incomplete, "the old primary has been recovered since the cut")
	}
	for _, g := range groups {
		loss, err := r.lossOf(ctx, g.ID, takeover.Cut)
		if err != nil {
			return err
		}
		if !loss.Complete() {
			short = append(short, g.ID)
		}
		for _, e := range loss.Changes() {
			if r.Lines++; err == nil {
				err = lines.Encode(lineOf(g.ID, e))
			}
		}
		if err != nil {
			return err
		}
	}
	if len(short) > 0 && wasReplaced {
		r.Incomplete = append(r.Incomplete, fmt.Sprintf("the logs of groups %v no longer reach back to the cut", short))
	} else if len(short) > 0 {
		r.Incomplete = append(r.Incomplete, "the primary no longer knows at which cut the two sites parted")
	}
	return nil
}

// lossOf reads one replica after another, until one's log reaches back to the cut. Otherwise it takes the one that has most.
func (r *Rejoining) lossOf(ctx context.Context, id placement.GroupID, cut placement.Mark) (best *standby.Loss, _ error) {
	err := r.Old.insist(ctx, func(string) (failure error) {
		for _, addr := range r.Old.Clients {
			loss, err := r.read(ctx, addr, id, cut)
			if failure = err; err == nil && (best == nil || loss.Complete() || len(loss.Changes()) > len(best.Changes())) {
				best = loss
			}
			if best != nil && best.Complete() {
				break
			}
		}
		if best != nil {
			return nil
		}
		return failure
	})
	return best, err
}

func (r *Rejoining) read(ctx context.Context, addr string, id placement.GroupID, cut placement.Mark) (*standby.Loss, error) {
	loss := &standby.Loss{Cut: cut}
	for after := uint64(0); ; {
		var remnant standby.Remnant
		if err := r.Old.Admin.Call(ctx, addr, "site-log", order{Cluster: r.Old.Cluster, Group: id, After: after}, &remnant); err != nil {
			return nil, err
		}
		if loss.Add(remnant); !remnant.More {
			return loss, nil
		}
		after = remnant.Last.Index
	}
}

// A line is one change to a key.
type line struct {
	Group  placement.GroupID  `json:"group"`
	Op     string             `json:"op"`
	DB     placement.Database `json:"db,omitempty"`
	Slot   *uint16            `json:"slot,omitempty"`
	Key    text               `json:"key,omitzero"`
	Type   string             `json:"type,omitempty"`
	Name   text               `json:"name,omitzero"`
	Value  text               `json:"value,omitzero"`
	To     text               `json:"to,omitzero"`
	Offset *uint64            `json:"offset,omitempty"`
	TTL    uint64             `json:"ttl_ms,omitempty"`
}

func lineOf(id placement.GroupID, e kv.Effect) line {
	l := line{Group: id, DB: placement.DatabaseOf(e.Slot), Key: append(text{}, e.Key...), Name: e.Name}
	if member, ok := command.MemberIn(e.Name); ok && e.Kind != kv.RemoveRange {
		l.Name = member
	}
	if e.Kind.HasLife() {
		l.TTL = e.N
	}
	switch e.Kind {
	case kv.Put:
		l.Op, l.Value = "set", append(text{}, e.Value...)
	case kv.Splice:
		l.Op, l.Value, l.Offset = "setrange", e.Value, &e.N
	case kv.Remove:
		l.Op = "del"
	case kv.Renew:
		l.Op = "expire"
	case kv.Rename:
		l.Op, l.To = "rename", e.Value
	case kv.Create:
		l.Op, l.Type = "create", kv.Type(e.Value[0]).String()
	case kv.PutElement:
		l.Op, l.Value = "put", append(text{}, e.Value...)
	case kv.RemoveElement:
		l.Op = "remove"
	case kv.TimeFields:
		l.Op = "let-fields-expire"
	case kv.Deadline: // Its time is that of the old site's slot, and means nothing here.
		if l.Op = "expire-field"; e.N == 0 {
			l.Op = "persist-field"
		}
	case kv.RemoveRange:
		l.Op, l.To = "remove-range", e.Value
	case kv.Flush:
		l.Op, l.Key, l.Slot = "flush", nil, &e.Slot
	}
	return l
}

// A text is written as a string if it is UTF-8, and otherwise as {"base64": "..."}.
type text []byte

func (t text) MarshalJSON() ([]byte, error) {
	if utf8.Valid(t) {
		return json.Marshal(string(t))
	}
	return json.Marshal(map[string][]byte{"base64": t})
}
