// Package clusterid draws the ids of clusters, and says how a client names one.
//
// An address can pass to a node of another cluster, where every seat is still free, and no node can tell
// that a client meant to go elsewhere. So the client says which cluster it means. It does so in its
// password, because that is the one thing that every Redis client sends on every connection.
package clusterid

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"strings"
)

const (
	passwordPrefix = "tappet-"
	devPrefix      = "dev-"
	// Clusters that were founded before 1.0 have ids of this length. Later ones have 26 characters.
	earlyLength = 16
)

var shape = regexp.MustCompile(`^(` + devPrefix + `)?[a-z2-7]{16,26}$`)

// New draws an id. Nobody can choose one, so no script can found two clusters under the same.
func New() string { return strings.ToLower(rand.Text()) }

// NewDev draws the id of a cluster for trials on one machine.
func NewDev() string { return devPrefix + New() }

// IsDev reports whether NewDev drew the id.
func IsDev(id string) bool { return strings.HasPrefix(id, devPrefix) }

// MustBeNamed reports whether the cluster refuses clients that name none. This follows from the id itself,
// so that no setting can be lost or forgotten.
func MustBeNamed(id string) bool { return len(id) > earlyLength && !IsDev(id) }

// Mark is the 32 hex digits that stand for the cluster at the end of each id in CLUSTER NODES.
func Mark(id string) string {
	sum := sha256.Sum256([]byte(id))
	return hex.EncodeToString(sum[:16])
}

// Password joins a cluster's id and a user's secret, either of which may be empty.
func Password(id, secret string) string {
	switch {
	case id == "":
		return secret
	case secret == "":
		return passwordPrefix + id
	}
	return passwordPrefix + id + "." + secret
}

// Split is the inverse of Password. A password that does not begin with an id is all secret.
func Split(password string) (id, secret string) {
	rest, names := strings.CutPrefix(password, passwordPrefix)
	if id, secret, _ = strings.Cut(rest, "."); !names || !shape.MatchString(id) {
		return "", password
	}
	return id, secret
}
