package front

import (
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/placement"
)

func init() {
	commands["select"].local = selectDatabase
}

// Only a plain address has databases beside 0, as only a standalone Redis does.

const errSelectInCluster command.Failure = "ERR SELECT is not allowed in cluster mode"

func (s *Server) databases() int {
	if s.isPlain() {
		return placement.Databases
	}
	return 1
}

func selectDatabase(c *conn, args [][]byte, b []byte) []byte {
	named, err := command.ParseDatabase(args[1])
	switch {
	case err != nil:
	case int(named) >= c.server.databases():
		err = errSelectInCluster
	default:
		c.database = named
	}
	return appendResult(b, err)
}

// leavesDatabase reports whether the command is a SELECT of another database. If that only failed inside its
// transaction, the commands after it would run in the wrong one.
func (c *conn) leavesDatabase(p *command.Parsed) bool {
	if p.Row.Name != "select" {
		return false
	}
	named, err := command.ParseDatabase(p.Args[1])
	return err == nil && named != c.database && c.server.isPlain()
}

// in returns the row that the command has in a database.
func (r *row) in(database placement.Database) *row {
	if database != 0 && r != nil && r.inDatabase != nil {
		return r.inDatabase
	}
	return r
}
