package forward

import "github.com/harrowgate/tappet/internal/dispatch"

// Clients that are kept apart have two links each to every node. Those take files here, and places at the nodes, which have the other forwarders' too.
// So they get only one part in so many of the connections that this address allows.
const linkParts = 8

// shareLinks decides how many of a user's clients are kept apart, now that the cluster has so many nodes. The rest share their links.
func (l *Logins) shareLinks(nodes int) {
	if server := l.server.Load(); server != nil {
		apart := server.ConnectionsMax() / linkParts / max(1, 2*nodes*int(l.dialed.Load()))
		l.apart.Store(int64(min(max(apart, 1), clientsApart)))
	}
}

// narrow moves a call to one of the links that its user may have, of the same kind.
func (l *Logins) narrow(call *dispatch.Call) {
	if apart := int(l.apart.Load()); apart < clientsApart && call.Caller > 0 && call.Caller < surveyor {
		client := (call.Caller - 1) % clientsApart
		call.Caller += client%apart - client
	}
}
