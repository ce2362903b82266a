package group

// A repeat whose retry record is committed rests on no other entry, so it is confirmed as a read is. If it waited for
// the entries before it, slow disks could make every repeat run out of time, until the record had expired.

// repeatsCommitted reports whether the request is such a repeat, and follows nothing in its stream that waits for an entry.
func (g *Group) repeatsCommitted(req *Request) bool {
	return req.HasToken() && !req.First && !req.followsDecided() && g.replica.Current() && g.reign.overlay.HasCommitted(req.RestsOn())
}
