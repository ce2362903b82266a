package forward

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/harrowgate/tappet/client"
	"github.com/harrowgate/tappet/internal/base/pause"
	"github.com/harrowgate/tappet/internal/dispatch"
	"github.com/harrowgate/tappet/internal/front"
	"github.com/harrowgate/tappet/internal/net/clusterid"
	"github.com/harrowgate/tappet/internal/net/security"
	"github.com/harrowgate/tappet/internal/resp"
)

const (
	// A leader shares its time among connections. So up to this many clients of one user each get their own two to it. See stream.connectionFor.
	clientsApart = 32
	// A step of a SCAN holds up its connection, so such steps have one more to themselves.
	surveyor = 2*clientsApart + 1
	// recheckEvery is how soon a change to the cluster's users is noticed.
	recheckEvery = time.Second
	// redialAfter is for a client that would rather wait than get an error.
	redialAfter = 100 * time.Millisecond
	// lastRepliesTime lets the requests of a user who has been removed end by themselves. Their replies may hold items.
	lastRepliesTime = 5 * time.Second
)

// Logins holds a client of the cluster for each user, so that a request reaches its leader under its sender's own identity.
// It keeps only those that the cluster admits, which bounds their number.
type Logins struct {
	options func() client.Options
	owner   dispatch.Owner
	clients sync.Map // It maps front.Credentials to *dispatch.Client.
	dialing singleflight.Group
	clock   clock

	ctx      context.Context
	stop     context.CancelFunc
	mu       sync.Mutex // It orders changes to users, and new watchers before Close.
	watchers sync.WaitGroup
	users    atomic.Pointer[security.Users] // These are the rights that the cluster last gave.
	addrs    atomic.Pointer[[]string]       // These are the nodes that some client last knew of.

	// These are for files.go.
	server        atomic.Pointer[front.Server]
	dialed, apart atomic.Int64

	errandBytes atomic.Int64 // See give_back.go.
}

// NewLogins takes a function that says how to reach the cluster now. Of its password, only the cluster's name is used.
func NewLogins(options func() client.Options) *Logins {
	l := &Logins{options: options, owner: dispatch.Node}
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.users.Store(new(security.Users))
	l.apart.Store(clientsApart)
	l.addrs.Store(new([]string))
	return l
}

// Close closes every client, once the items that are being given back have had their time.
func (l *Logins) Close() {
	l.awaitErrands()
	l.mu.Lock()
	l.stop()
	l.mu.Unlock()
	l.watchers.Wait()
	l.awaitErrands() // Those that are left now fail, and log their items.
}

// start is dispatch.GoAll for the given user. It never blocks.
func (l *Logins) start(who front.Credentials, calls ...*dispatch.Call) {
	if c, ok := l.clients.Load(who); ok {
		for _, call := range calls {
			l.narrow(call)
		}
		c.(*dispatch.Client).GoAll(calls)
		return
	}
	for _, call := range calls {
		go l.startOnceAdmitted(who, call)
	}
}

// call is start for one call, and waits for its result.
func (l *Logins) call(who front.Credentials, call *dispatch.Call) *dispatch.Result {
	done := make(chan struct{})
	call.Finished = func(*dispatch.Call) { close(done) }
	l.start(who, call)
	<-done
	return &call.Result
}

// forward sends a batch that belongs to no stream, and waits for its reply.
func (l *Logins) forward(who front.Credentials, batch *resp.Batch, deadline time.Time) error {
	if result := l.call(who, &dispatch.Call{Batch: batch, Caller: surveyor, Deadline: deadline}); result.Outcome != dispatch.Done {
		why, _ := explain(result)
		return resp.ServerError(why)
	}
	return errorIn(&batch.Reply)
}

func (l *Logins) startOnceAdmitted(who front.Credentials, call *dispatch.Call) {
	c, err := l.await(who, call.Deadline)
	for w := call.Batch.Waiting; err != nil && w.OutTrouble && w.Sender.StaysPatient() && !w.Sender.IsAbandoned(time.Now()); {
		if errors.Is(err, dispatch.ErrDenied) || !pause.For(l.ctx, redialAfter) {
			break
		}
		c, err = l.await(who, time.Now().Add(patience))
	}
	if err != nil {
		call.Result = dispatch.Result{Outcome: dispatch.NotDone, Err: err}
		call.Finished(call)
		return
	}
	l.narrow(call)
	c.Go(call)
}

// await returns a user's client, and makes it if there is none.
func (l *Logins) await(who front.Credentials, deadline time.Time) (*dispatch.Client, error) {
	select {
	case dialed := <-l.dialing.DoChan(fmt.Sprintf("%q", who), func() (any, error) { return l.dial(who) }):
		return dialed.Val.(*dispatch.Client), dialed.Err
	case <-time.After(time.Until(deadline)):
		return nil, context.DeadlineExceeded
	}
}

func (l *Logins) dial(who front.Credentials) (*dispatch.Client, error) {
	if c, ok := l.clients.Load(who); ok {
		return c.(*dispatch.Client), nil
	}
	options := l.options()
	id, _ := clusterid.Split(options.Password)
	options.Username, options.Password = who.Username, clusterid.Password(id, who.Secret)
	options.ConnsPerNode, options.ClusterTime = surveyor, true
	c, err := dispatch.Dial(l.ctx, dispatch.Options(options), l.owner)
	if err != nil {
		return nil, err
	}
	if server := l.server.Load(); server != nil {
		c.CountLinksIn(server)
	}
	if who != (front.Credentials{}) { // Otherwise the cluster has no users.
		err = l.greet(who, c)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if err := errors.Join(err, l.ctx.Err()); err != nil {
		c.Close()
		return nil, err
	}
	l.dialed.Add(1)
	l.shareLinks(len(c.Addrs()))
	l.clients.Store(who, c)
	l.watchers.Go(func() { l.watch(who, c) })
	return c, nil
}

// watch keeps the time and a user's rights up to date, and closes its client once the cluster denies it access.
func (l *Logins) watch(who front.Credentials, c *dispatch.Client) {
	defer l.dialed.Add(-1)
	defer c.Close()
	for pause.For(l.ctx, recheckEvery) {
		addrs := c.Addrs()
		l.addrs.Store(&addrs)
		l.shareLinks(len(addrs))
		if errors.Is(l.greet(who, c), dispatch.ErrDenied) {
			l.setRights(who, security.Rights{})
			l.clients.Delete(who)
			pause.For(l.ctx, lastRepliesTime)
			return
		}
	}
}

// greet learns the cluster's time, and the user's rights.
func (l *Logins) greet(who front.Credentials, c *dispatch.Client) error {
	ctx, cancel := context.WithTimeout(l.ctx, patience)
	defer cancel()
	greeting, err := l.clock.ask(ctx, c)
	if err != nil || who == (front.Credentials{}) {
		return err
	}
	rights, err := security.ParseRights(greeting.Role)
	rights.Patience = greeting.Patience
	l.setRights(who, rights)
	return err
}

func (l *Logins) setRights(who front.Credentials, rights security.Rights) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.users.Store(l.users.Load().With(security.NewLogin(who.Username, who.Secret), rights))
}
