package command

// LogMark has a group commit the batch's Mark, unless it has committed that or a higher one. So an idle group reaches a cut too.
const LogMark = "group-mark"

func init() {
	register(Row{Name: LogMark, Arity: 1, Flags: Write | Internal | AnySlot | HandsOff, Run: func(c *Call, _ [][]byte) error {
		c.draft.LogMark()
		c.Reply.OK()
		return nil
	}})
}
