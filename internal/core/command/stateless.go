package command

import "strconv"

// These commands look at no data. They are here so that transactions and scripts can have them.
func init() {
	register(
		Row{Name: "ping", Arity: -1, Run: ping},
		Row{Name: "echo", Arity: 2, Run: ping},
		Row{Name: "time", Arity: 1, Flags: Dated, Run: tellTime},
	)
}

func ping(c *Call, args [][]byte) error {
	switch len(args) {
	case 1:
		c.Reply.Status("PONG")
	case 2:
		c.Reply.Bulk(args[1])
	default:
		return ErrArity("ping")
	}
	return nil
}

func tellTime(c *Call, _ [][]byte) error {
	micros := c.tell()
	c.Reply.Array(2)
	c.Reply.Bulk(strconv.AppendInt(nil, micros/1e6, 10))
	c.Reply.Bulk(strconv.AppendInt(nil, micros%1e6, 10))
	return nil
}
