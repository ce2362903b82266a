package command

// A write is answered only once a majority has synced it, and replies come in order. So these commands
// have nothing left to wait for, and only say how many copies that makes certain.
func init() {
	register(
		Row{Name: "wait", Arity: 3, Flags: Read, Run: wait},
		Row{Name: "waitaof", Arity: 4, Flags: Read, Run: waitaof},
	)
}

// CountVotersWith tells the runner how to learn the size of its group. Until then, it takes the leader to be alone.
func (x *Runner) CountVotersWith(voters func() int) { x.call.voters = voters }

func wait(c *Call, args [][]byte) error {
	c.integer(args[1])
	c.require(c.integer(args[2]) >= 0, "ERR timeout is negative")
	followers := 0
	if c.voters != nil {
		// The client's writes may have gone to any group, which may have shrunk to three voters before this node has heard.
		followers = min(c.voters()/2, 1)
	}
	c.Reply.Count(followers)
	return nil
}

// waitaof counts the leader's own copy first.
func waitaof(c *Call, args [][]byte) error {
	c.integer(args[1])
	c.Reply.Array(2)
	c.Reply.Count(1)
	return wait(c, args[1:])
}
