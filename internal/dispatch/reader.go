package dispatch

import (
	"strings"
	"sync/atomic"

	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

// A node refuses a read-only user's resent script, since that user may have been allowed to write at the first attempt.
// So a client that knows its user to be read-only sends scripts with resp.AsReader, which shows that no attempt has written.

// A knownRole is what the nodes have said of the user's role.
type knownRole struct{ asked, readsOnly atomic.Bool }

// learnRole asks on a new connection, unless the role is known or the client has no user.
func (c *Client) learnRole(conn *connection) error {
	if _, secret := clusterid.Split(c.options.Password); secret == "" || c.role.asked.Load() {
		return nil
	}
	r, err := conn.exchange("CLIENT", "GREETING")
	if err != nil && r.kind != '-' {
		return err
	}
	if greeting, err := r.greeting(); err == nil {
		c.role.readsOnly.Store(strings.HasPrefix(greeting.Role, security.ReadOnly.String()))
		c.role.asked.Store(true)
	}
	return nil
}

// roleChanged acts on an error that may show a change of role, and reports whether the call is being tried again.
func (c *Client) roleChanged(call *Call, cause resp.ServerError) bool {
	if strings.HasPrefix(string(cause), "NOPERM") && strings.HasSuffix(string(cause), security.ReadOnly.String()) {
		c.role.readsOnly.Store(true)
	}
	if !call.request.asReader || cause != resp.ErrNoReader {
		return false
	}
	c.role.readsOnly.Store(false)
	call.request.asReader = false
	call.state.Disproved()                        // No attempt so far can have written.
	_, _, _ = call.Command.Prepare(&call.request) // It has passed its checks.
	c.retry(call, cause)
	return true
}
