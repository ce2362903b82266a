package placement

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/harrowgate/tappet/internal/format"
	"github.com/harrowgate/tappet/internal/typed"
)

// plainBytesMax bounds a map once inflated. One of 1,000 nodes takes about 250 KB.
const plainBytesMax = 64 << 20

// ErrLevel is the error for a map that is sound, but whose cluster this build cannot take part in.
var ErrLevel = errors.New("the cluster needs another version of Tappet")

// Encode returns the map as it is stored and sent: JSON, compressed with gzip.
func (m *Map) Encode() []byte {
	var b bytes.Buffer
	w, _ := gzip.NewWriterLevel(&b, gzip.BestSpeed) // a valid level
	_ = json.NewEncoder(w).Encode(m)                // plain data, into memory
	_ = w.Close()
	return b.Bytes()
}

// Decode is the inverse of Encode. It returns only maps that are safe to use.
func Decode(b []byte) (*Map, error) {
	m := new(Map)
	if err := m.decode(b); err != nil {
		return nil, fmt.Errorf("unusable cluster map: %w", err)
	}
	return m, nil
}

func (m *Map) decode(b []byte) error {
	r, err := gzip.NewReader(bytes.NewReader(b))
	if err != nil {
		return err
	}
	plain, err := io.ReadAll(io.LimitReader(r, plainBytesMax))
	if err != nil {
		return err
	}
	if err := json.Unmarshal(plain, m); err != nil {
		return err
	}
	if m.Cluster == "" || m.DataGroups() < 1 || m.DataGroups() > GroupsMax || len(m.cells()) == 0 {
		return errors.New("it lacks a cluster id, groups or nodes")
	}
	if m.Level == 0 { // stored by a build from before format levels, which also had no table of slots
		m.Slots, m.Settings.GroupsMin = EvenSlots(m.DataGroups()), m.DataGroups()
	}
	if m.Level < format.Spoken.Oldest {
		m.Level, m.Raised = format.Spoken.Oldest, true
	}
	m.SizedFor = cmp.Or(m.SizedFor, len(m.cells())) // An upgrade alone adds no groups.
	if !format.Spoken.Has(m.Level) {
		return fmt.Errorf("%w: it is at level %d, and this build speaks %v", ErrLevel, m.Level, format.Spoken)
	}
	if m.Slots == nil || slices.ContainsFunc(m.Slots.ranges, func(r SlotRange) bool { return !m.Lives(r.Group) }) {
		return errors.New("some slots belong to none of its groups")
	}
	for _, h := range m.Handoffs {
		owned := h.First <= h.Last && h.Last < Slots && m.GroupOf(h.First) == h.Group && m.Slots.RangeOf(h.First).Has(h.Last)
		if !owned || h.To == Meta || h.To == h.Group || !m.Lives(h.To) {
			return fmt.Errorf("slots %v cannot pass from group %d to group %d", h.SlotRange, h.Group, h.To)
		}
	}
	for i, n := range m.Nodes {
		if int(n.ID) != i+1 {
			return fmt.Errorf("node %d is out of order", n.ID)
		}
		// Releases before 1.0 stored labels with any spaces or quotes around them, which the nodes' flags now lose.
		m.Nodes[i].Name, m.Nodes[i].Zone = typed.Trim(n.Name), typed.Trim(n.Zone)
	}
	unknown := func(id NodeID) bool { return m.Node(id) == nil }
	for id, g := range m.Groups {
		if !g.Has(g.Leader) && g.State != Retired || slices.ContainsFunc(g.Members, unknown) || slices.ContainsFunc(g.Former, unknown) {
			return fmt.Errorf("group %d names a node that it does not have", id)
		}
	}
	return nil
}

// SamePlaces reports whether the maps differ in nothing but their versions.
func (m *Map) SamePlaces(other *Map) bool {
	if m.Level != other.Level || m.Settings != other.Settings || m.Archive != other.Archive || m.Site != other.Site || m.SizedFor != other.SizedFor || len(m.Lost) != len(other.Lost) {
		return false
	}
	if !slices.Equal(m.Slots.ranges, other.Slots.ranges) || !slices.Equal(m.Handoffs, other.Handoffs) {
		return false
	}
	return slices.Equal(m.Nodes, other.Nodes) && slices.EqualFunc(m.Groups, other.Groups, func(a, b Group) bool {
		sameFounding := (a.Founding == nil) == (b.Founding == nil) && a.SeeksVoters() == b.SeeksVoters()
		sameLife := sameFounding && a.State == b.State && a.Gave == b.Gave && a.Took == b.Took
		return sameLife && a.Leader == b.Leader && a.StandIn == b.StandIn && a.Epoch == b.Epoch && a.Cell == b.Cell && slices.Equal(a.Members, b.Members) && slices.Equal(a.Former, b.Former)
	})
}
