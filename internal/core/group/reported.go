package group

// A lender's feed reports a borrowed key's change only at the Return. So the reply waits for that, or its client's next write could come first in the feed.
// The request is committed by then, so a lender that is slow or down delays the reply only for as long as any request gives way. See L21 of spec/lending.md.

// awaitsReport is for a request that is done. It reports whether its delivery has taken it over.
func (g *Group) awaitsReport(req *Request) bool {
	d := req.attempt.reported
	req.attempt.reported = nil
	if d == nil || g.reign == nil || g.reign.deliveryOf(d.Attempt) != d || !g.givesWay(req) {
		return false
	}
	d.request = req
	return true
}

// answerReported ends that wait, if it is over.
func (g *Group) answerReported(d *delivery) {
	if req := d.request; req != nil && (len(d.Returns) == 0 || g.reign == nil || !g.givesWay(req)) {
		d.request = nil
		g.answer(req, Done)
	}
}
