package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/harrowgate/tappet/internal/ops/place"
)

const (
	// findTimeout limits a call that reads, lists or deletes.
	findTimeout = time.Minute
	// stuckMax bounds the calls that have been given up and have yet to return. In a file system each has a thread.
	stuckMax = 16
	// s3Tries is so few that a refusal is reported as such, well within callTimeout. The archiver tries again by itself.
	s3Tries = 4
)

// direct is a place as this node reaches it by itself. Every call ends with its context, even in a file system that heeds none.
type direct struct {
	where string
	place place.Place
	err   error // This is why there is no place. Every call then fails with it.
	stuck atomic.Int32
	// failed is told of each failure that another node might not meet.
	failed func(error)
}

func openDirect(where string, failed func(error)) *direct {
	d, service := &direct{where: where, failed: failed}, place.S3FromEnvironment()
	service.Tries = s3Tries
	d.place, d.err = place.OpenWith(where, service)
	return d
}

func (d *direct) String() string { return d.where }

func call[T any](ctx context.Context, d *direct, do func() (T, error)) (none T, _ error) {
	if d.err != nil {
		return none, d.err
	} else if d.stuck.Load() >= stuckMax {
		return none, fmt.Errorf("%s has left %d calls unanswered", d.where, stuckMax)
	}
	var result T
	ended := make(chan error, 1)
	go func() {
		var err error
		result, err = do()
		ended <- err
	}()
	select {
	case err := <-ended:
		return result, err
	case <-ctx.Done():
		d.stuck.Add(1)
		go func() {
			<-ended
			d.stuck.Add(-1)
		}()
		return none, fmt.Errorf("%s has not answered in time: %w", d.where, context.Cause(ctx))
	}
}

// objectErrors are those that are about an object, and that every node would get. An outcome gives them by name.
var objectErrors = map[string]error{"missing": fs.ErrNotExist, "exists": fs.ErrExist, "cold": place.ErrCold}

func objectErrorIn(err error) string {
	for name, known := range objectErrors {
		if errors.Is(err, known) {
			return name
		}
	}
	return ""
}

// judge passes on how a call has ended.
func (d *direct) judge(ctx context.Context, err error) error {
	if err != nil && objectErrorIn(err) == "" && context.Cause(ctx) != context.Canceled {
		d.failed(err)
	}
	return err
}

func (d *direct) do(ctx context.Context, do func() error) error {
	_, err := call(ctx, d, func() (struct{}, error) { return struct{}{}, do() })
	return err
}

func find[T any](ctx context.Context, d *direct, do func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	found, err := call(ctx, d, func() (T, error) { return do(ctx) })
	return found, d.judge(ctx, err)
}

func (d *direct) Put(ctx context.Context, name string, r io.Reader) error {
	return d.judge(ctx, d.do(ctx, func() error { return d.place.Put(ctx, name, r) }))
}

func (d *direct) Create(ctx context.Context, name string, data []byte) error {
	return d.judge(ctx, d.do(ctx, func() error { return d.place.Create(ctx, name, data) }))
}

// Get reads all of the object, since the archiver reads only labels and manifests.
func (d *direct) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	data, err := find(ctx, d, func(ctx context.Context) ([]byte, error) { return place.Read(ctx, d.place, name) })
	return io.NopCloser(bytes.NewReader(data)), err
}

func (d *direct) Folders(ctx context.Context, folder string) ([]string, error) {
	return find(ctx, d, func(ctx context.Context) ([]string, error) { return d.place.Folders(ctx, folder) })
}

func (d *direct) List(ctx context.Context, prefix string) ([]place.Object, error) {
	return find(ctx, d, func(ctx context.Context) ([]place.Object, error) { return d.place.List(ctx, prefix) })
}

func (d *direct) Page(ctx context.Context, prefix, after string) (place.Page, error) {
	return find(ctx, d, func(ctx context.Context) (place.Page, error) { return d.place.Page(ctx, prefix, after) })
}

func (d *direct) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	return d.do(ctx, func() error { return d.place.Delete(ctx, name) })
}

func (d *direct) DeleteUnfinished(ctx context.Context, folder string) error {
	ctx, cancel := context.WithTimeout(ctx, findTimeout)
	defer cancel()
	return d.do(ctx, func() error { return d.place.DeleteUnfinished(ctx, folder) })
}
