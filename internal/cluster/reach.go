package cluster

import (
	"errors"
	"log/slog"
	"slices"
	"sync"

	"github.com/harrowgate/tappet/internal/core/placement"
)

// causesMax is how many causes are logged for one peer in one outage.
const causesMax = 8

// outages says in the log why a peer cannot be reached. It is redialled many times a second, so each cause is given once.
type outages struct {
	mu     sync.Mutex
	causes map[placement.NodeID][]string // that were logged since the peer was last reached
}

// note takes the outcome of a dial.
func (o *outages) note(log *slog.Logger, to placement.NodeID, addr string, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	logged := o.causes[to]
	switch {
	case err == nil && len(logged) > 0:
		log.Info("reached a peer again", "node", to, "address", addr)
		delete(o.causes, to)
	case err != nil && len(logged) < causesMax && !slices.Contains(logged, rootCause(err)):
		log.Warn("cannot reach a peer", "node", to, "address", addr, "reason", err)
		if o.causes == nil {
			o.causes = map[placement.NodeID][]string{}
		}
		o.causes[to] = append(logged, rootCause(err))
	}
}

// rootCause leaves out what differs from one try to the next, such as the local port.
func rootCause(err error) string {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err.Error()
}
