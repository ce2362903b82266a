package patience

// digestBytesMax has room for a command with the largest value. A write may wait for so much of the input behind it.
const digestBytesMax = 2 << 20

// A Digest is the checksum of the input behind a volley's first write. Two jobs may differ only far beyond followingBytesMax.
type Digest struct {
	Bytes uint32 `json:"bytes"`
	Sum   uint32 `json:"sum"`
}

func (d *Digest) add(more []byte) {
	more = more[:min(len(more), digestBytesMax-int(d.Bytes))]
	*d = Digest{d.Bytes + uint32(len(more)), extend(d.Sum, more)}
}

// fit says nothing about a short volley, whose bytes are compared in other ways.
func (d Digest) fit(following []byte) fit {
	switch {
	case d.Bytes <= followingBytesMax:
	case len(following) < int(d.Bytes):
		return mayFit
	case extend(0, following[:d.Bytes]) != d.Sum:
		return differs
	}
	return fits
}

// fitOfDigest is only for a volley's first write, or each write of a long pipeline could cost such a sum.
func (c *Conn) fitOfDigest(m *mark, e *Event) fit {
	if c.volley.first != 0 {
		return fits
	}
	return m.digest.fit(e.Bytes)
}
