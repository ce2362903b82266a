package controller

import (
	"bytes"
	"errors"
	"slices"

	"github.com/harrowgate/tappet/internal/cluster/gossip/news"
	"github.com/harrowgate/tappet/internal/core/command"
	"github.com/harrowgate/tappet/internal/core/group"
	"github.com/harrowgate/tappet/internal/core/placement"
	"github.com/harrowgate/tappet/internal/core/reply"
)

// The map is one value in the meta group. Changing it only by compare-and-set
// makes the versions one line, even if two nodes both believe that they lead.
// Version 1 is never stored: it is what no value means.
var mapKey = []byte(placement.MetaKey)

var (
	errNoLeader = errors.New("group 0, which holds the map, has no settled leader")
	errForming  = errors.New("the cluster is still being founded")
)

// A Refusal is an error that asking again at once would not change.
type Refusal struct{ error }

// Refuse returns the Refusal that another node has put into words.
func Refuse(reason string) error { return Refusal{errors.New(reason)} }

// An Update reads the map, edits it, writes it back unless someone else has
// meanwhile, and spreads the result. It may be abandoned at any step.
type Update struct {
	// These are set once Next has returned nil.
	Map     *placement.Map // one that is committed, and needs the edit no more
	Changed bool
	Err     error

	controller *Controller
	edit       func(next *placement.Map) error
	request    *group.Request // the latest
	next       *placement.Map // being written
	encoded    []byte
}

// Edit returns an update that applies edit to a copy of the latest map.
func (c *Controller) Edit(edit func(next *placement.Map) error) *Update {
	return &Update{controller: c, edit: edit}
}

// Next returns a request that the caller gives a Caller and submits, or nil if
// the update is over. The request before it must have been answered.
func (u *Update) Next() *group.Request {
	switch last := u.request; {
	case last == nil:
		return u.ask(metaRequest("get", mapKey))
	case last.Outcome != group.Done || last.Reply.Err != command.OK:
		return u.fail(errNoLeader)
	case u.next == nil:
		stored := last.Reply.First()
		return u.revise(stored.Bytes, stored.Kind != reply.Null)
	case last.Reply.First().Kind != reply.Status:
		return u.fail(errNoLeader)
	}
	u.controller.spread(u.next, u.encoded)
	u.Map, u.Changed = u.next, true
	return nil
}

func (u *Update) revise(stored []byte, present bool) *group.Request {
	c := u.controller
	if present && !bytes.Equal(stored, c.stored) {
		m, err := placement.Decode(stored)
		if err != nil {
			return u.fail(err)
		}
		c.spread(m, stored) // its writer may have died before telling anyone
	}
	latest := c.host.News()
	unclaimed := func(l news.Lead) bool { return l.Node == 0 }
	if latest.Map.Version == 1 && slices.ContainsFunc(latest.Leads(), unclaimed) {
		return u.fail(errForming) // a founder that heard of version 2 first would not create its replicas
	}
	next := latest.Map.Next()
	if err := u.edit(next); err != nil {
		return u.fail(Refusal{err})
	}
	if next.SamePlaces(latest.Map) && latest.Map.Version > 1 && !c.storedIsOld { // version 2 records that the founding is over
		u.Map = latest.Map
		return nil
	}
	u.next, u.encoded = next, next.Encode()
	return u.ask(Swap(mapKey, stored, present, u.encoded))
}

func (u *Update) ask(req *group.Request) *group.Request {
	u.request = req
	return req
}

func metaRequest(name string, args ...[]byte) *group.Request {
	return &group.Request{Group: placement.Meta, Batch: command.New(name, args...)}
}

// Swap returns a request that sets a key of the meta group, unless that has changed since it was read.
func Swap(key, stored []byte, present bool, value []byte) *group.Request {
	if present {
		return metaRequest("set", key, value, []byte("ifeq"), stored)
	}
	return metaRequest("set", key, value, []byte("nx"))
}

func (u *Update) fail(err error) *group.Request {
	u.Err = err
	return nil
}

func (c *Controller) spread(m *placement.Map, encoded []byte) {
	c.host.Offer(m)
	c.stored, c.storedIsOld = encoded, m.Raised
}
