package place

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

// resumesMax is how often in a row a download may break without having brought a byte.
const resumesMax = 3

// A download goes on from where it has broken. The library tries again only until the headers have come.
type download struct {
	*bucket
	ctx     context.Context
	object  string
	info    minio.ObjectInfo // as it was when the download began
	body    io.ReadCloser
	offset  int64
	resumes int
	err     error // Once it has failed for good, it says so to every Read. An early end would pass for damage.
}

func (b *bucket) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.explain("get", name, err)
	}
	return &download{bucket: b, ctx: ctx, object: name, info: info, body: body}, nil
}

func (d *download) Read(p []byte) (int, error) {
	for d.err == nil {
		n, err := d.body.Read(p)
		if d.offset += int64(n); n > 0 || err == nil { // An error comes again with the next Read.
			d.resumes = 0
			return n, nil
		}
		if d.offset == d.info.Size || err == io.EOF && d.info.Size < 0 {
			return 0, io.EOF
		}
		d.err = d.explain("get", d.object, d.resume(err))
	}
	return 0, d.err
}

func (d *download) resume(broken error) error {
	if d.resumes++; d.resumes > resumesMax || d.ctx.Err() != nil {
		return fmt.Errorf("the download broke off after %d bytes: %v", d.offset, broken) // It is not wrapped, since parsers take an EOF for their own.
	}
	d.body.Close()
	var rest minio.GetObjectOptions
	rest.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	body, info, header, err := d.client.GetObject(d.ctx, d.name, d.prefix+d.object, rest)
	if err != nil {
		return err
	}
	if d.body = body; info.ETag != d.info.ETag || !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", d.offset)) {
		return errors.New("the download broke off, and the service did not send the rest of the same object")
	}
	return nil
}

func (d *download) Close() error { return d.body.Close() }

// An impatientConn fails once nothing has passed either way for so long. That ends a stall in any upload, download or listing.
type impatientConn struct {
	net.Conn
	silenceMax time.Duration
}

func (c impatientConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silenceMax)) // If the connection is closed, the read says so.
	return c.Conn.Read(p)
}

func (c impatientConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.silenceMax)) // The read that awaits the answer has already begun.
	return c.Conn.Write(p)
}
