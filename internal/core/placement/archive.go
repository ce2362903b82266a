package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const archiveKeepDefault = 7 * 24 * time.Hour

// Archive is what the nodes agree on about the continuous archive, apart from its settings. It outlasts the archive being turned off.
type Archive struct {
	Signer  string `json:"signer,omitempty"`  // This is the secret seed of the key that signs manifests, in hex.
	History string `json:"history,omitempty"` // This names the one that is being written, or was last.
	Count   uint32 `json:"count,omitempty"`   // It rises with each history.
	// Sealers are those that this cluster has last let write the history, the latest first. A clone of the cluster comes to have others.
	Sealers [16]SealerID `json:"sealers,omitzero"`
	Fleet   Fleet        `json:"fleet,omitzero"`
}

// A Fleet stands for the machines that a cluster runs on. It keeps its id while they are replaced one by one, so a clone on others has to make a new one.
type Fleet struct {
	ID       uint64                    `json:"id,omitempty"`
	Machines [FleetMachinesMax]Machine `json:"machines,omitzero"` // These are some of the present ones, and then zero values.
}

// FleetMachinesMax bounds the map. A cluster that loses all of those at once is judged by its addresses alone.
const FleetMachinesMax = 16

// A Machine is where a node runs.
type Machine struct {
	Address string `json:"address,omitempty"`
	Cards   string `json:"cards,omitempty"` // These are the addresses of its network cards, if it has any.
}

// A FleetChange replaces the archive's Fleet, unless that has changed since its maker saw it.
type FleetChange struct {
	From Fleet `json:"from"`
	To   Fleet `json:"to"`
}

// ChangeFleet carries one out.
func (a *Archive) ChangeFleet(c FleetChange) {
	if a.Fleet == c.From {
		a.Fleet = c.To
	}
}

// A SealerID is drawn at random each time that a node begins to write manifests. It is never 0.
type SealerID uint64

// A SealerTurn asks that a sealer may write a history's next manifests.
type SealerTurn struct {
	History string   `json:"history"`
	Sealer  SealerID `json:"sealer"`
	After   SealerID `json:"after,omitempty"` // This one wrote the newest manifest, if there is any.
}

// Allows reports whether the turn goes on from a manifest of this cluster's own.
func (a *Archive) Allows(t SealerTurn) bool {
	return a.History == t.History && (t.After == 0 || slices.Contains(a.Sealers[:], t.After))
}

// TakeTurn notes the sealer, if its turn is allowed. However many take turns in vain, the one that wrote last is not forgotten.
func (a *Archive) TakeTurn(t SealerTurn) {
	for _, id := range []SealerID{t.After, t.Sealer} {
		if id != 0 && a.Allows(t) {
			others := slices.DeleteFunc(slices.Clone(a.Sealers[:]), func(other SealerID) bool { return other == id })
			a.Sealers[0] = id
			copy(a.Sealers[1:], others)
		}
	}
}

// A HistoryEnd asks for a new history in place of one that cannot go on. A late copy of it changes nothing.
type HistoryEnd struct {
	History string `json:"history"`
	At      int64  `json:"at"` // This is the Unix millisecond.
	// Signer, if it is set, replaces the cluster's key. The place's label has the old one, so the cluster can never write there again.
	Signer string `json:"signer,omitempty"`
}

var errArchiveLevel = errors.New("an archive needs the newest format level; upgrade every node, and run 'tappet upgrade finish'")

// ArchivePeriod returns how long the archive keeps a second, or 0 if that is for ever.
func (s Settings) ArchivePeriod() time.Duration {
	return max(0, cmp.Or(s.ArchiveKeep, archiveKeepDefault))
}

// SetSigner gives the cluster its key, unless it has one.
func (m *Map) SetSigner(seed string) error {
	if !m.Level.HasMarks() {
		return errArchiveLevel
	}
	m.Archive.Signer = cmp.Or(m.Archive.Signer, seed)
	return nil
}

// BeginHistory has the archive start afresh. The tag keeps two branches of one cluster from choosing the same name.
func (m *Map) BeginHistory(tag int64) {
	m.Archive.Count++
	m.Archive.History = fmt.Sprintf("history-%06d-%d", m.Archive.Count, tag)
}

// EndHistory begins another, if that one is still being written.
func (m *Map) EndHistory(end HistoryEnd) {
	if m.IssuesMarks() && m.Archive.History == end.History {
		m.BeginHistory(end.At)
		m.Archive.Signer = cmp.Or(end.Signer, m.Archive.Signer)
	}
}

// leaveLostHistory is for a recovery. It skips some numbers, since maps that were lost may have used them.
func (m *Map) leaveLostHistory() {
	const skipped = 9
	if m.Archive.Count > 0 {
		m.Archive.Count += skipped
		m.BeginHistory(m.Recovered)
	}
}

// These are the names of the archive's settings.
const ArchiveSetting, ArchiveKeySetting = "archive", "archive-key"

// The settings check only what needs no I/O. The node that takes an operator's call has tried the place and the key before.
var (
	archivePlace = forArchive(Setting{
		Name: ArchiveSetting, Help: "where a continuous archive is kept: s3://bucket/prefix, a directory that all nodes share, or off (the default)",
		Get: func(s Settings) string { return cmp.Or(s.Archive, valueOff) },
		Set: func(m *Map, value string) error { m.Settings.Archive = unlessOff(value); return nil },
	})
	archiveKeep = forArchive(timeSetting("archive-keep", "how long the archive keeps each second",
		archiveKeepDefault, func(s *Settings) *time.Duration { return &s.ArchiveKeep }))
	archiveKey = forArchive(Setting{
		Name: ArchiveKeySetting, Help: "the age public key to which the archive is encrypted, or none; S3 needs one or the other",
		Get: func(s Settings) string { return cmp.Or(s.ArchiveKey, valueOff) },
		Set: func(m *Map, value string) error { m.Settings.ArchiveKey = unlessOff(value); return nil },
	})
)

func unlessOff(value string) string {
	if value == valueOff || value == valueDefault {
		return ""
	}
	return value
}

// forArchive adds the rules that the archive's settings share. A history has one place and one key.
func forArchive(s Setting) Setting {
	set := s.Set
	s.Set = func(m *Map, value string) error {
		was := m.Settings
		err := set(m, value)
		switch now := m.Settings; {
		case value == "":
			return fmt.Errorf("%s needs a value; to undo it, say off or default", s.Name)
		case err != nil || now == was:
			return err
		case !m.Level.HasMarks():
			return errArchiveLevel
		case strings.HasPrefix(now.Archive, "s3://") && now.ArchiveKey == "":
			return errors.New("an archive in S3 needs the setting archive-key: an age public key, or the word none if it is not to be encrypted")
		case now.Archive != "" && (now.Archive != was.Archive || now.ArchiveKey != was.ArchiveKey):
			m.BeginHistory(int64(m.Version))
		}
		return nil
	}
	return s
}
