package archive

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/harrowgate/tappet/internal/core/marks"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/format"
)

// Format is the version of the archive's layout.
const Format = 1

// A Label says whose archive a place holds. It never changes.
type Label struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Signer  string `json:"signer"` // This is the Ed25519 public key of the manifests, in hex.
}

// LabelOf returns the label of a cluster that signs with the key.
func LabelOf(cluster string, key ed25519.PrivateKey) Label {
	return Label{Format, cluster, hex.EncodeToString(key.Public().(ed25519.PublicKey))}
}

// Encode returns the label as it is stored.
func (l Label) Encode() []byte {
	text, _ := json.Marshal(l) // It is plain data.
	return append(text, '\n')
}

// DecodeLabel is the inverse of Encode.
func DecodeLabel(text []byte) (l Label, _ error) {
	err := json.Unmarshal(text, &l)
	if err == nil && l.Format > Format {
		return Label{}, fmt.Errorf("the archive has format %d, and this program reads format %d; use the version that wrote it", l.Format, Format)
	}
	if key, keyErr := hex.DecodeString(l.Signer); err != nil || keyErr != nil || len(key) != ed25519.PublicKeySize || l.Format < 1 || l.Cluster == "" {
		return Label{}, fmt.Errorf("%s is damaged", LabelName)
	}
	return l, nil
}

// An Object is a piece or a base, as it is stored: compressed, and encrypted if the history has a key.
type Object struct {
	Name  string `json:"name,omitempty"`
	Bytes int64  `json:"bytes,omitempty"`
	Sum   string `json:"sum,omitempty"` // This is the SHA-256 of those bytes, in hex.
}

// SumOf returns the Sum of an object that is in memory.
func SumOf(stored []byte) string {
	sum := sha256.Sum256(stored)
	return hex.EncodeToString(sum[:])
}

// A Piece is an object with committed entries of the groups that one node led.
type Piece struct {
	Object
	Runs []Run `json:"runs"`
}

// Unlisted are the pieces that a node has stored, and has not heard to be in any manifest.
type Unlisted struct {
	History History `json:"history"`
	Pieces  []Piece `json:"pieces,omitempty"`
	// Led are the groups whose logs the node ships.
	Led []placement.GroupID `json:"led,omitempty"`
}

// A Run is the entries of one group that follow the index After, up to and including Last. Runs may overlap.
type Run struct {
	Group placement.GroupID `json:"group"`
	After uint64            `json:"after"`
	Last  uint64            `json:"last"`
	Term  uint64            `json:"term"`           // This is the term of the last entry.
	Mark  placement.Mark    `json:"mark,omitempty"` // This is the highest that the entries have.
	Bytes int64             `json:"bytes"`          // This is their size before compression.
}

// FoundedAt is the index at which every group begins, with an empty state. A log that is known from there needs no base.
const FoundedAt = 1

// A Base is an object with a group's state at an index, as kv.Load reads it. One with no Name is the empty state at FoundedAt.
type Base struct {
	Object
	Group placement.GroupID `json:"group"`
	Index uint64            `json:"index"`
	Mark  placement.Mark    `json:"mark,omitempty"` // The state has this mark, so it serves only later cuts.
	// StateBytes is its size before compression.
	StateBytes int64 `json:"state_bytes,omitempty"`
	// From is a manifest that is no later than any that lists an entry after Index.
	From Number `json:"from"`
}

// Reach is how much older than a time a cut may be, and still stand for it.
const Reach = 2 * time.Second

// A Moment dates a cut, by the cluster's agreed time. Neither time ever falls within a history.
type Moment struct {
	Mark  placement.Mark `json:"mark"`
	Time  time.Time      `json:"time"`  // The cut has every write that was acknowledged before this.
	Until time.Time      `json:"until"` // It has no write that was sent after this.
	// Loose means that it may have a write to one group, and lack an earlier one to another. Before format level 13 that was so of all cuts, and none says so.
	Loose bool `json:"loose,omitempty"`
}

// Serves reports whether the cut can stand for the state at a time.
func (m Moment) Serves(t time.Time) bool {
	return t.Equal(m.Until) || t.After(m.Until) && !t.After(m.Time.Add(Reach))
}

// IsStale reports whether some group logged the mark so late that no time can be said to have the cut's state.
// Such cuts are from an outage. They share their Until with the last of it, which stands for that time if it can be read.
func (m Moment) IsStale() bool { return m.Until.After(m.Time.Add(Reach)) }

// A Cut is one that is sealed, and whose every object is stored.
type Cut struct {
	Moment
	Groups []placement.GroupID `json:"groups"` // These are its data groups. The log of group 0 is not archived.
}

// Marks returns the cut as package marks replays and settles it.
func (c Cut) Marks() marks.Cut { return marks.Cut{Mark: c.Mark, Groups: c.Groups} }

// A Span is a stretch of time, all of which can be restored. What lies between two is a gap.
type Span struct{ From, To time.Time }

// A Manifest lists what has been stored since the one before, and the cuts that can be read as a result. No gap lies between its cuts.
type Manifest struct {
	Cluster string       `json:"cluster"`
	History History      `json:"history"`
	Number  Number       `json:"number"`
	Level   format.Level `json:"level"`         // This is the cluster's format level.
	Key     string       `json:"key,omitempty"` // The history's objects are encrypted to this age public key, if there is one.
	// FormerIDs are those that the cluster served beside its own, which a takeover must serve too.
	FormerIDs []string `json:"former_ids,omitempty"`
	// Sealer tells the next writer whether this is from its own cluster or from a clone. A reader has no use for it.
	Sealer placement.SealerID `json:"sealer,omitempty"`
	// Nodes are the addresses that the cluster's nodes had. They serve the same end.
	Nodes []string `json:"nodes,omitempty"`
	// Fleet is the id of the machines that they ran on.
	Fleet uint64 `json:"fleet,omitempty"`
	// Lost are the nodes that recoveries had given up.
	Lost []placement.NodeID `json:"lost,omitempty"`
	// Clients are the nodes' addresses for clients, at which a takeover asks whether they are gone.
	Clients []string `json:"clients,omitempty"`
	// OtherSite is the id of the cluster's standby, which may come to serve the same clients.
	OtherSite string `json:"other_site,omitempty"`

	Pieces []Piece `json:"pieces,omitempty"`
	Bases  []Base  `json:"bases,omitempty"`
	Cuts   []Cut   `json:"cuts,omitempty"`
	// From is the first manifest that lists anything which these cuts or later ones need. It never falls.
	From Number `json:"from"`

	// Latest is the history's last cut so far, and LatestIn is the manifest that lists it. Both are zero before the first.
	Latest   Moment `json:"latest,omitzero"`
	LatestIn Number `json:"latest_in,omitempty"`
	// Since is when the span began that ends with Latest, and Earlier is a manifest whose Latest ends the span before, or 0.
	Since   time.Time `json:"since,omitzero"`
	Earlier Number    `json:"earlier,omitempty"`

	// Pruning may have removed what times before Kept need, and manifests before Floor.
	Kept  time.Time `json:"kept,omitzero"`
	Floor Number    `json:"floor"`

	// Logs are for the next writer, which goes on from here. A reader needs none.
	Logs []Log `json:"logs,omitempty"`
}

// A Log is what a history has of one group, as far as cuts that are yet to be sealed may need it.
type Log struct {
	Group     placement.GroupID `json:"group"`
	Since     Number            `json:"since"`               // No earlier manifest lists anything of it.
	Bases     []Base            `json:"bases,omitempty"`     // They are in order of index, and lack their objects.
	Stretches []Run             `json:"stretches,omitempty"` // They are in order, with a hole between any two.
	Weight    int64             `json:"weight,omitempty"`    // This is the cost of reading what has come since the last base, in bytes.
}

// Sign returns the manifest as it is stored: a line with its signature in hex, and its JSON.
func (m *Manifest) Sign(key ed25519.PrivateKey) []byte {
	text, _ := json.Marshal(m) // It is plain data.
	text = append(text, '\n')
	return append(fmt.Appendf(nil, "%x\n", ed25519.Sign(key, text)), text...)
}

// ErrSignature is the error for a manifest that is damaged, or is another cluster's.
var ErrSignature = errors.New("its signature is wrong")

// Verify returns the manifest that was stored under the name, if the label's cluster wrote it there.
func (l Label) Verify(name string, stored []byte) (*Manifest, error) {
	line, text, _ := bytes.Cut(stored, []byte("\n"))
	signature, signatureErr := hex.DecodeString(string(line))
	key, keyErr := hex.DecodeString(l.Signer)
	m := new(Manifest)
	switch {
	case errors.Join(signatureErr, keyErr) != nil || len(key) != ed25519.PublicKeySize || !ed25519.Verify(key, text, signature) || json.Unmarshal(text, m) != nil:
		return nil, fmt.Errorf("%s is damaged, or was not written by cluster %s: %w", name, l.Cluster, ErrSignature)
	case m.Cluster != l.Cluster || m.History.Manifest(m.Number) != name:
		return nil, fmt.Errorf("%s is out of place: it was written as %s, by cluster %s", name, m.History.Manifest(m.Number), m.Cluster)
	}
	return m, nil
}
