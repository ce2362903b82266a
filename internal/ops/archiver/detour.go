package archiver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http/httputil"
	"strings"
	"time"

	"github.com/harrowgate/tappet/internal/cluster/gossip"
	"github.com/harrowgate/tappet/internal/core/archive"
	"github.com/harrowgate/tappet/internal/ops/place"
)

const (
	// errandsMax bounds the calls that a node makes for others at once, each of which may hold a piece or a part of a base.
	errandsMax = 16
	// outcomeBytesMax allows for the manifest after a long outage of a large cluster.
	outcomeBytesMax = 256 << 20
)

// A verb is a method of place.Place.
type verb string

const (
	verbPut              verb = "put"
	verbStream           verb = "stream" // This is a Put of unknown length.
	verbCreate           verb = "create"
	verbGet              verb = "get"
	verbFolders          verb = "folders"
	verbList             verb = "list"
	verbPage             verb = "page"
	verbDelete           verb = "delete"
	verbDeleteUnfinished verb = "delete-unfinished"
)

// An errand asks a node to make one call to the place of a history. It has a connection to itself, on which its data follows it in HTTP's chunks.
type errand struct {
	History archive.History `json:"history"`
	Verb    verb            `json:"verb"`
	Name    string          `json:"name"`
	After   string          `json:"after,omitempty"`
}

// An outcome answers an errand.
type outcome struct {
	Data    []byte         `json:"data,omitempty"`
	Objects []place.Object `json:"objects,omitempty"`
	Page    place.Page     `json:"page,omitzero"`
	Error   string         `json:"error,omitempty"`
	Known   string         `json:"known,omitempty"` // This names one of objectErrors.
}

// A detour is the place as another node reaches it. What is written there has been sealed and signed here.
type detour struct {
	where   string
	history archive.History
	dial    gossip.Dial
}

func (d detour) String() string { return d.where }

func (d detour) send(ctx context.Context, e errand, data io.Reader) (o outcome, _ error) {
	if e.History = d.history; !e.writes() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, findTimeout)
		defer cancel()
	}
	conn, err := d.dial(ctx)
	if err != nil {
		return o, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err = gossip.WriteFrame(conn, question{Errand: &e}); err == nil && e.writes() {
		chunks := httputil.NewChunkedWriter(conn)
		if _, err = io.Copy(chunks, data); err == nil {
			err = chunks.Close()
		}
	}
	if err == nil {
		err = gossip.ReadFrame(conn, &o, outcomeBytesMax)
	}
	switch {
	case err != nil:
	case objectErrors[o.Known] != nil:
		err = objectErrors[o.Known]
	case o.Error != "":
		err = errors.New(o.Error)
	default:
		return o, nil
	}
	return o, &fs.PathError{Op: string(e.Verb) + " through another node", Path: place.Path(d, e.Name), Err: err}
}

func (e errand) writes() bool {
	return e.Verb == verbPut || e.Verb == verbStream || e.Verb == verbCreate
}

func (d detour) Put(ctx context.Context, name string, r io.Reader) error {
	e := errand{Verb: verbStream, Name: name}
	if _, known := r.(*bytes.Reader); known {
		e.Verb = verbPut
	}
	_, err := d.send(ctx, e, r)
	return err
}

func (d detour) Create(ctx context.Context, name string, data []byte) error {
	_, err := d.send(ctx, errand{Verb: verbCreate, Name: name}, bytes.NewReader(data))
	return err
}

func (d detour) Get(ctx context.Context, name string) (io.ReadCloser, error) {
	o, err := d.send(ctx, errand{Verb: verbGet, Name: name}, nil)
	return io.NopCloser(bytes.NewReader(o.Data)), err
}

func (d detour) Folders(ctx context.Context, folder string) ([]string, error) {
	o, err := d.send(ctx, errand{Verb: verbFolders, Name: folder}, nil)
	return o.Page.Names, err
}

func (d detour) List(ctx context.Context, prefix string) ([]place.Object, error) {
	o, err := d.send(ctx, errand{Verb: verbList, Name: prefix}, nil)
	return o.Objects, err
}

func (d detour) Page(ctx context.Context, prefix, after string) (place.Page, error) {
	o, err := d.send(ctx, errand{Verb: verbPage, Name: prefix, After: after}, nil)
	return o.Page, err
}

func (d detour) Delete(ctx context.Context, name string) error {
	_, err := d.send(ctx, errand{Verb: verbDelete, Name: name}, nil)
	return err
}

func (d detour) DeleteUnfinished(ctx context.Context, folder string) error {
	_, err := d.send(ctx, errand{Verb: verbDeleteUnfinished, Name: folder}, nil)
	return err
}

// serveErrand is the other end of a detour.
func (a *Archiver) serveErrand(ctx context.Context, conn net.Conn, e *errand) {
	var o outcome
	err := errors.New("the node is busy, or does not write that history")
	defer a.errands.Add(-1)
	if s := a.shipping.Load(); a.errands.Add(1) <= errandsMax && s != nil && s.history == e.History {
		o, err = s.ways.run(ctx, e, conn)
	}
	if err != nil {
		o = outcome{Error: err.Error(), Known: objectErrorIn(err)}
	}
	_ = conn.SetDeadline(time.Now().Add(idleTimeout))
	_ = gossip.WriteFrame(conn, o) // The asker notices if that fails.
}

// run makes another node's call, by this node's own way alone.
func (w *ways) run(ctx context.Context, e *errand, conn net.Conn) (o outcome, err error) {
	if trouble := w.trouble.text(); trouble != "" {
		return o, errors.New(trouble)
	} else if e.Name != "" && !fs.ValidPath(strings.TrimSuffix(e.Name, "/")) {
		return o, fmt.Errorf("%q is not a name in the place", e.Name)
	} else if err := w.checkOwn(ctx); err != nil {
		return o, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer stalled.Stop()
	_ = conn.SetDeadline(time.Time{})
	receive := func(to io.Writer) error {
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		chunks := httputil.NewChunkedReader(conn)
		_, err := io.Copy(to, readerFunc(func(b []byte) (int, error) {
			stalled.Reset(stallTimeout)
			_ = conn.SetDeadline(time.Now().Add(stallTimeout / 2))
			n, err := chunks.Read(b)
			if err != nil && err != io.EOF { // That is no fault of the place.
				cancel(nil)
			}
			return n, err
		}))
		return err
	}
	var data bytes.Buffer
	switch p := w.own.place; e.Verb {
	case verbStream:
		err = place.Write(ctx, p, e.Name, receive)
	case verbPut:
		if err = receive(&data); err == nil {
			err = p.Put(ctx, e.Name, bytes.NewReader(data.Bytes()))
		}
	case verbCreate:
		if err = receive(&data); err == nil {
			err = p.Create(ctx, e.Name, data.Bytes())
		}
	case verbGet:
		o.Data, err = place.Read(ctx, p, e.Name)
	case verbFolders:
		o.Page.Names, err = p.Folders(ctx, e.Name)
	case verbList:
		o.Objects, err = p.List(ctx, e.Name)
	case verbPage:
		o.Page, err = p.Page(ctx, e.Name, e.After)
	case verbDelete:
		err = p.Delete(ctx, e.Name)
	case verbDeleteUnfinished:
		err = p.DeleteUnfinished(ctx, e.Name)
	default:
		err = fmt.Errorf("the node knows no call %q", e.Verb)
	}
	return o, err
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }
