package front

import (
	"bytes"
	"cmp"
	"crypto/rand"

	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

func init() {
	register(
		row{Row: named("hello", -1), role: security.Nobody, local: hello},
		row{Row: named("auth", -2), role: security.Nobody, local: auth},
		row{Row: named("quit", -1), role: security.Nobody, local: quit},
		row{Row: named("readonly", 1), role: security.ReadOnly, local: agree},
		row{Row: named("readwrite", 1), role: security.ReadOnly, local: agree},
		row{Row: named("client", -2), role: security.ReadOnly, local: clientCommand},
	)
}

// redisVersion is what clients are told. From 8 on, rueidis would ask for
// CLUSTER SHARDS and others would expect commands that we lack.
const redisVersion = "7.2.0"

const clientNameBytesMax = 256

// errNoPassword has Redis's words, by which ioredis knows to carry on.
const errNoPassword resp.ServerError = "ERR AUTH <password> called without any password configured for the default user. " +
	"Are you sure your configuration is correct?"

func hello(c *conn, args [][]byte, b []byte) []byte {
	version := c.version
	if args = args[1:]; len(args) > 0 {
		n, _ := resp.ParseInt(args[0])
		if n != 2 && n != 3 {
			return resp.AppendError(b, "NOPROTO unsupported protocol version")
		}
		version, args = resp.Version(n), args[1:]
	}
	for len(args) > 0 {
		var w command.Word
		var err error
		switch option := w.Of(args[0]); {
		case string(option) == "auth" && len(args) >= 3:
			err, args = c.logIn(args[1], args[2]), args[3:]
		case string(option) == "setname" && len(args) >= 2:
			err, args = c.setName(args[1]), args[2:]
		default:
			err = command.ErrSyntax
		}
		if err != nil {
			return resp.AppendError(b, err.Error())
		}
	}
	if c.rights.Role == security.Nobody {
		return resp.AppendError(b, errNoAuth)
	}
	c.version = version
	return appendFields(b, version, "server", "redis", "version", redisVersion, "proto", int(version), "id", int(c.session),
		"mode", c.server.mode(), "role", "master", "modules", encoded(resp.AppendArray(nil, 0)))
}

func auth(c *conn, args [][]byte, b []byte) []byte {
	var err error = command.ErrSyntax
	switch {
	case len(args) == 1:
		err = command.ErrArity("auth")
	case len(args) == 2:
		err = c.logIn(nil, args[1])
	case len(args) == 3:
		err = c.logIn(args[1], args[2])
	}
	return appendResult(b, err)
}

func (c *conn) logIn(name, password []byte) error {
	server := c.server
	id, secret := clusterid.Split(string(password))
	if id != "" && !c.nameCluster(id) {
		return resp.ServerError(errOtherCluster) // on WRONGPASS, a client would give up instead of trying its other seeds
	}
	login, rights := security.NewLogin(string(name), secret), security.Rights{}
	switch {
	case server.config.Users != nil:
		rights = server.config.Users().RightsOf(login)
	case id != "" || string(name) == "default": // Redis without users has this one, who takes any password
		return nil
	case name == nil:
		return errNoPassword
	}
	if rights.Role == security.Nobody && c.loginUnchecked != nil {
		return resp.ServerError("CLUSTERDOWN no node could be asked about this login; try again")
	}
	if server.config.Users != nil {
		c.recordLogin(login, rights)
	}
	if rights.Role == security.Nobody {
		server.loginsFailed.Add(1)
		return resp.ServerError("WRONGPASS invalid username-password pair or user is disabled.")
	}
	if !c.mayHearAs(rights) {
		return resp.ServerError("NOPERM this user may not have all that the connection has subscribed to; unsubscribe first")
	}
	c.login, c.user, c.credentials = login, nil, server.credentialsOf(Credentials{Username: string(name), Secret: secret})
	c.setRights(rights)
	return nil
}

// credentialsOf lets a pool's connections share one copy, which then stays in the cache.
func (s *Server) credentialsOf(given Credentials) *Credentials {
	if latest := s.latestLogin.Load(); latest != nil && *latest == given {
		return latest
	}
	s.latestLogin.Store(&given)
	return &given
}

func (c *conn) setName(name []byte) error {
	if len(name) > clientNameBytesMax || bytes.ContainsFunc(name, unfitForName) {
		return resp.ServerError("ERR a client's name may be at most 256 printable characters, with no spaces")
	}
	c.name, c.ownLabel = string(name), ""
	return nil
}

func unfitForName(r rune) bool { return r < '!' || r > '~' }

func clientCommand(c *conn, args [][]byte, b []byte) []byte {
	var w command.Word
	switch sub := string(w.Of(args[1])); {
	case sub == "setinfo" && len(args) == 4:
		return appendResult(b, c.setInfo(args[2], args[3]))
	case sub == "setname" && len(args) == 3:
		return appendResult(b, c.setName(args[2]))
	case sub == "getname" && c.name == "":
		return c.version.AppendNull(b)
	case sub == "getname":
		return resp.AppendBulk(b, c.name)
	case sub == "id":
		return resp.AppendInt(b, int64(c.session))
	case sub == "ticket":
		c.ticket = cmp.Or(c.ticket, rand.Text()+resp.OpenTicket)
		return resp.AppendBulk(b, c.ticket)
	case sub == "unordered":
		c.unordered = true
		return append(b, ok...)
	case sub == "greeting":
		return c.appendGreeting(b)
	case sub == "no-touch" && len(args) == 3: // Nothing is evicted, so no use of a key is noted either way.
		return appendResult(b, checkSwitch(args[2]))
	case sub == "tracking":
		return appendResult(b, track(args[2:]))
	case sub == "caching":
		c.caching = true
		return appendResult(b, errCaching)
	}
	return appendUnknownSubcommand(b, args, "GETNAME, GREETING, ID, INFO, KILL, LIST, NO-TOUCH, SETINFO, SETNAME and TICKET")
}

func checkSwitch(arg []byte) error {
	if !bytes.EqualFold(arg, []byte("on")) && !bytes.EqualFold(arg, []byte("off")) {
		return command.ErrSyntax
	}
	return nil
}

// admitFirst lets a marked attempt in once: on one connection, and there only if its token is the newest. See also resp.OpenTicket.
func (c *conn) admitFirst(p *command.Parsed) bool {
	order, own := bytes.CutPrefix(p.Ticket, []byte(c.ticket))
	if len(order) == 0 {
		order = p.Token[:]
	}
	if c.ticket == "" || !own || len(order) != len(c.first) || bytes.Compare(order, c.first[:]) <= 0 {
		return false
	}
	copy(c.first[:], order)
	return true
}

func agree(_ *conn, _ [][]byte, b []byte) []byte { return append(b, ok...) }

func quit(c *conn, _ [][]byte, b []byte) []byte {
	c.end(sentAway)
	return append(b, ok...)
}

func appendResult(b []byte, err error) []byte {
	if err != nil {
		return resp.AppendError(b, err.Error())
	}
	return append(b, ok...)
}

// encoded is RESP already.
type encoded []byte

// appendFields appends a map of strings, ints and encoded values.
func appendFields(b []byte, version resp.Version, namesAndValues ...any) []byte {
	b = version.AppendMap(b, len(namesAndValues)/2)
	for _, item := range namesAndValues {
		switch item := item.(type) {
		case string:
			b = resp.AppendBulk(b, item)
		case int:
			b = resp.AppendInt(b, int64(item))
		case encoded:
			b = append(b, item...)
		}
	}
	return b
}

// connLogin is who a connection has shown itself to be, and which cluster it wants.
type connLogin struct {
	login security.Login
	standing
	checkedAgainst  *security.Users
	credentials     *Credentials // They are for forwarding.
	askedAboutLogin bool         // The cluster was asked about the login in the next command.
	loginUnchecked  error        // It is why that had no answer.

	cluster        string // The id that its password names, if any.
	clusterChecked bool   // The node's cluster has been found to be one that may serve it.
}
