package command

import "time"

// Timeout returns how long the batch asks to wait. That is 0 if it cannot block, or if its timeout is malformed.
func (b *Batch) Timeout() (timeout time.Duration) {
	if !b.MayBlock() {
		return 0
	}
	c := Call{Batch: b}
	for row, args := range b.Commands(new([][]byte)) {
		switch row.Name {
		case "xread", "xreadgroup":
			timeout = c.parseRead(args, ">").timeout
		case "blmpop", "bzmpop":
			timeout = c.seconds(args[1])
		default:
			timeout = c.seconds(args[len(args)-1])
		}
	}
	if c.failed() {
		return 0
	}
	return timeout
}
