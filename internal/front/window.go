package front

import "github.com/harrowgate/tappet/internal/front/resp"

// Past the loop lie the links and the logs, which serve in order of arrival. The window bounds
// the weight of unanswered calls, and so that queue. It must be wide enough to fill a slow network.
const (
	windowBytes   = resp.PipelineDepthMax * callWeightMin
	callWeightMin = 128
	largeBytesMin = 1 << 10
	surveyWeight  = 64 << 10 // of a command that reads from every group
)

// A pool is room for calls. Anyone may take from it until it is full, and after that whoever holds less than an even
// part. So a connection only ever waits for calls of its own, and those that others have stuck cannot stop it.
type pool struct{ bytes, holders int }

func (p *pool) admits(held, limit int) bool { return p.bytes < limit || held*p.holders < limit }

func (p *pool) add(held *int, bytes int) {
	p.holders += min(1, *held+bytes) - min(1, *held)
	p.bytes += bytes
	*held += bytes
}

// weigh is for a command of so many bytes, which is nil if it is unknown.
func (cmd *row) weigh(bytes int) int {
	switch {
	case cmd == nil:
		return 0
	case cmd.translate == nil:
		return cmd.weight
	}
	return max(bytes, callWeightMin)
}

// isLarge reports whether one command is more than an even part of the window. One of those from
// each connection would be too much, so they take turns, in a window of their own.
func (l *loop) isLarge(weight int) bool {
	return weight > largeBytesMin && weight*(l.window.holders+1) > windowBytes
}

func (c *conn) enterWindow(k *call, weight int) {
	l := c.loop
	if k.weight = weight; l.isLarge(weight) {
		k.largeBytes = weight
	}
	l.largeBytes += k.largeBytes
	l.window.add(&c.weight, weight)
	l.chargeBytes(max(weight, k.bytes))
}

func (c *conn) leaveWindow(k *call) {
	c.loop.largeBytes -= k.largeBytes
	c.loop.window.add(&c.weight, -k.weight)
}
