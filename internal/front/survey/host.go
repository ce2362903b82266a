// Package survey has the commands that go through many groups' keys, such as SCAN, DBSIZE and FLUSHALL.
// Each runs on a goroutine of its own, and waits for one group after another.
package survey

import (
	"sync"

	"github.com/harrowgate/tappet/internal/core/access"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/resp"
)

// A Command returns its whole reply. No reply at all stands for a null.
type Command func(h Host, args [][]byte) ([]byte, error)

// A Host is the address at which one command has arrived.
type Host interface {
	// Forwards reports whether this is a plain address. That has the methods of Forwarder, and a cluster address has those of Node.
	Forwards() bool
	// Databases counts the databases that the address has.
	Databases() int
	// CheckTime returns an error if it is too late for the command to take another step.
	CheckTime() error
	// Limits are those of the command's user, who is shown no other keys.
	Limits() *access.Limits
	Shared() *Shared

	Forwarder
	Node
}

// A Forwarder asks the leaders of slots, wherever they are.
type Forwarder interface {
	// Forward sends one step, and waits for its reply. After an error, a write may yet run.
	Forward(*resp.Batch) error
	// Relay has a slot's leader answer a command that changes nothing.
	Relay(slot uint16, args [][]byte) (reply []byte, _ error)
	// CameRound reports whether the command is on a detour from another forwarder.
	CameRound() bool
}

// A Node asks its own replicas.
type Node interface {
	// View fails if the node has no cluster yet.
	View() (*placement.View, error)
	// MasterOf returns the node that clients are told to ask about a group.
	MasterOf(*placement.View, placement.GroupID) placement.NodeID
	// Run returns once the request has its outcome.
	Run(*group.Request)
	// Failure returns the error that a client gets for a request's outcome, or "".
	Failure(*group.Request) string
}

// Shared is what all the commands at one address have in common. The zero value is ready.
type Shared struct {
	// Matching is held while keys are compared with a pattern. That can take long, so all patterns together get one core.
	Matching sync.Mutex
	stamps   scanStamps
}
